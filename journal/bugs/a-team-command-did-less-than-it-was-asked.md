# A team command did less than it was asked, and exited with 0

Found by a stress test of 4.0.0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After `team end`, `team set` left out everyone who had been in the team. | An ended team counted as one whose list the user had never seen. | She has seen it. |
| A command left out someone whom another manager had just removed, or kept someone who had just been added. It also undid a new display name. | `Sparing` fitted the request to the changes that the command had fetched, and at most remarked on that. | The command names each such change, does nothing, and fails with `team_changed`. Repeated, it does all that was asked. |
| A founder's new phone set a team that had ended, and had no members ten seconds later. | The members said that they knew of no such team. Their farewells then won over a list that had not seen them. | It asks for their farewells too, which phones of 4.0.0 also give. It names those removals, and the repeated command follows them. If another manager signed them, it refuses. |

**Why nothing is done in part.** Doing the rest would get a leaver out one command sooner. But every interface would need a result that is both a change and an error, and a script could not tell what state it had left.
A refusal needs no new code in any of them, and removes the fitting.

**What is left.** A removal that the device has not heard of still wins afterwards, as between any two managers. A founder's new phone [then asks its user](a-new-phone-loses-someone-whom-it-listed.md).

**It refused too much at first.** A running device judges a removal about 300 ms after acknowledging it, and `team list` waits for that. A command in that moment took the removal for unseen.
It now goes by what `team list` would show, unless the device was started for that command (`TestARemovalThatWasDeliveredBeforeAnUpdateCountsAsSeen`).

**Tests.** `internal/endpoint/team_asked_test.go`. The random tests now compare each change's result with what was asked, and one of them ends teams and sets them again.
