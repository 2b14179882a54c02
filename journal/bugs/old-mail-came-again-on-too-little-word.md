# Old mail came again on stale word, or on one relay's (L4, L5)

**Who found it.** An audit of the stated limits. `bug-known-restored-phone-repeats-mail-on-stale-replies` shows L4.

**How it showed.** A restored phone showed three texts again, seconds after two relays had their acks. And a liar could replay a letter, unmarked, while the honest relays were slow to answer.

**Cause.** Replies were renewed only for letters that were late. Nothing waited for a second relay at an ordinary start, and nothing said that one relay's word was all there had been.

**Fix.** Every letter that a lost store may have had needs fresh replies. If it is older than the restore, it waits while its owners say "not yet". If fewer than two can speak for it, it is marked `may_repeat`.
At any start, a relay's letters wait up to 5 s for a second owner to answer the greeting. Nearby mail does not.

**Cost.** The first mail of a run waits for the second handshake. The 5 s add up over runs, so a phone that only ever reaches one relay waits once. It then gets no such guard until it has met two again.

**The check.** `checkOnceAcrossRestore` looked only at the first 10 s. After those it now forbids an unmarked repeat whose ack two honest owners have.

**A second fix.** A folder that was put back by hand, and reached only a liar for over 5 s, still took a replay unmarked. It cannot know that it went back. So any device marks a relay's letter until two owners have
answered its greeting, unless the relays' time shows that the letter is of this run. A phone that reaches one home relay after a reboot thus marks all its mail. A replacement marks old mail for which two sure owners cannot speak.

**Tests.** `TestAReplayIsMarkedThoughOnlyALiarAnswersAtAStart`, and the four before it in `inbox/place_test.go`.

## A wait that was used up marked a whole backlog

**How it showed.** A load of roll calls on the real programs, with no folder lost, marked up to 27 messages `may_repeat` in some runs. So it did on 4.0.0.

**Cause.** The script ends all its cuts and then makes them again, so a phone that should be offline has its relays for some milliseconds. That is enough for one greeting and a letter, which is marked 5 s later. That mark is true.
But the 5 s were then used up. At the next start, all that the first relay brought was marked at once, though the second answered a moment later.

**Fix.** A letter that would be marked still waits for two retry timeouts, and a second at most, while another owner is being dialled (`awaitsGreetings`). One that is linked and silent is not waited for again.

**Left.** The true marks. With the fix, the script still found some in 6 of 12 runs, and in none of 12 when it changed its cuts in one step.

**Test.** `TestAWaitThatAnEarlierRunUsedUpMarksNoBacklog`.
