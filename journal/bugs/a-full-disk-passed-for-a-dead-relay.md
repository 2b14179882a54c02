# A full disk passed for a dead relay

**How it showed.** `status` and the console said that a relay whose store takes no writes "does not answer".

**Cause.** A status waits for the relay's disk, since the desk takes it as proof that all it has sent is stored.

**Fix.** A greeting does not wait. So a relay that greets and gives no status is now said to run, with the advice to check its disk. It still counts as down.

**Not chosen.** A frame that names the cause would be exact, but would not help with a relay of 4.0.0, nor with a disk that only hangs.

**Test.** `TestARelayThatGivesNoStatusIsToldFromOneThatIsDown`.
