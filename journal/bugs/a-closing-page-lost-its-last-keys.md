# A page that closed lost the last keys of its draft

**How it showed.** On a busy machine, a reload brought back "Half a thought, finishe".

**Cause.** Writes of a draft go one at a time. The write at `pagehide` waited for the answer to an earlier one, and the page was gone before that came.

**Fix.** A closing page writes at once. The earlier write may or may not have landed, so this one names both drafts that it may replace: the known one by its tag, and the
unanswered one by its id. If the earlier write comes second, the device refuses it.

**Test.** `TestAReloadKeepsWhatWasTypedDuringAWrite` in `internal/app/chat`.
