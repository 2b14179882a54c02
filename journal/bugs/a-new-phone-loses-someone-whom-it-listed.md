# A founder's new phone loses someone whom it has listed

Open, in part.

**Who found it.** The author of the fix for [ended teams](a-team-command-did-less-than-it-was-asked.md) named it, and an independent test showed it in the simulation.

**How it shows.** A founder's new phone runs `team set`, which exits with 0. Someone whom her last phone had removed then shows her farewell, and is out again. Nothing says so, and the next post misses her.
If the team had ended and the command was given its id, that was everyone who had been in it.

**Cause.** A removal wins over a change that has not seen it, and the new phone has seen only what the members show it. Given an id, it asked nobody.

**The attempt, which ends most of it.** It now asks with an id too, and goes on after 10 s without all the answers. One answer is enough for a team that is open, and for all who were in a team when it ended.
The command then names those removals, and its repeat follows them. The cost is those 10 s, for 30 days after a restore or a new phone, if someone who is asked is away.

**What is left.** Only her own phone has the farewell of someone who was removed before the team ended. She must be among the six who are asked, and be connected. And if nobody answers, any removal can win.
`team list` then lacks her, and `team add` brings her back.

| Not built | Why not |
| --- | --- |
| Ask everyone who is listed | Each answer may be a whole list, so a team of 1,000 would bring hundreds of megabytes. And someone who is away still says nothing. |
| Add her again when her farewell comes | An old staff list would then bring back someone who was removed for a reason, and nobody would be told. |

**Tests.** `TestAFoundersNewPhoneThatGivesTheIDHearsOfRemovalsFirst`, `TestKnownAFoundersNewPhoneKeepsSomeoneWhoWasAwayWhenItSetAnEndedTeam`.
