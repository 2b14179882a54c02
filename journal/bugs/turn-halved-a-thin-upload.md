# A turn to another entry halved an upload on a thin link

**Who found it.** `TestALargeBodyOnAThinLinkHoldsUpNothingAndResumes`, when another change moved its timing. It then failed at 14 seeds of 80.

**How it showed.** After a turn to another entry, an upload at 30 kbit/s went on at under half of that, to its end.

**Cause.** Chunks that were sent again landed early, since the new entry had copied them from the old. Only the first answer was left untimed. The others gave the window too short a base,
and a window that is too small meets no queue that would put its base in doubt.

**Fix.** No chunk that went to an earlier entry is timed. All 80 seeds pass.

**Cost.** The window learns nothing for about one round after a turn.

**Test.** `TestATurnToAnotherEntryDoesNotHalveAThinUpload`.
