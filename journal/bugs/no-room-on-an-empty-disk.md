# A large file was refused for want of room on an empty disk

Covers wrong-no-room-on-an-empty-disk.

**Who found it.** CI on a loaded machine, where `TestAPageThatIsLostDuringADownloadIsFetchedAgain` failed once with 59 GB free.
An independent test of the clients met it too, in 3 of 3,800 sends.

**Cause.** The store counts its log's file towards the room that it holds for a promise. It read that length to size the reserve,
and again to judge the result. If the writer cut the log in between, the sum fell short. This came with the fix for full disks.

**Fix.** The length is read once. A log is only cut after the reserve has been topped up to what is promised.

**Test.** `TestALogThatIsCutDuringAHoldRefusesNoRoom`.

**Cost.** None.
