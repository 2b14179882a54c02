# A stand-down missed a call for help

**Who found it.** CI: `TestAStandDownTellsOfACallForHelpThatWaitedAtTheRelays` failed under the race detector. It looked like a flaky test, and was a wrong answer.

**How it showed.** With no `driftwood run` going, `rollcall close` exited with 0 and said nothing of a call for help that was saved at the relays.
It did so in 1 of 5 runs on a busy machine, and in 5 of 5 when the call waited behind eight long texts.

**Cause.** The command read its table as soon as its own letters were saved or delivered. That says nothing of the mail that comes the other way, which may wait
for a second owner's greeting, or behind earlier mail. The question at a terminal had the same fault: it took a device that was connected for one that had its mail.

**Fix.** `Device.CatchUp` waits until the owners have answered a check with no letter before it, and no letter waits for its turn. `close` uses it after its wait,
and before its question. If the time runs out, the device is cut off, its cell is down, or `--wait` is `queued`, it warns that a call may still wait.

**Not chosen.** Exit status 4 in those cases: the status speaks of the stand-down, and a close in a camp would then always fail. `Receiving` as it was: it waits for photos, and not for held letters.

**Cost.** A close with no daemon takes a second longer, since a lead's word counts only once its link is that old.

**Later.** At first this was the lead's word alone: see [the next fault](one-relay-said-that-no-mail-waits.md).

**Test.** That one, unchanged, and `TestAStandDownTellsOfACallForHelpThatWaitedBehindLongTexts`.
