# An old backup's mail passed for whole, and in order

**Who found it.** An independent test that took real networks of 1.0.0 and 2.1.0 straight to this release, with mail under way, and then restored a sender's old backup.

**How it showed.** The backup had an order undelivered. Its lost store had seen that delivered, and had a correction saved.

| The recipient | What it showed |
| --- | --- |
| Restored from before the order | The correction, and then the order, marked only `may_repeat`. All old mail has that mark, so nothing told the two apart. |
| A new phone | The order, and no gap. The correction was saved for its predecessor, and is lost. |

**Cause.** Old mail that is sent again counted as being in its place. [Old acks](../old-programs.md) had hidden such a repeat, or made it `late`.
And a new phone reported no gap for a key that had written to it, on the ground that this key had sent everything again. A backup has not.

**Fix.** Old mail that is sent again, and shown, is marked `order_unknown`. A new phone reports one `unsure` gap for each key whose old mail was left for its predecessor. `HasHeardFrom` and its table are gone.

We first meant to do both only for a sender that knows of its restore. But a folder that is copied back by hand knows nothing, and that was the only backup that 1.0.0 had.

**Cost.** Mail that was still queued under 2.1.0 gets the second mark too, and the gap can be needless.

**Tests.** `TestOldMailThatABackupSendsBehindLaterMailIsMarkedForItsPlace` and `TestAReplacementIsWarnedOfOldMailThatItsSendersBackupLacks`.
`TestAReplacementIsWarnedOnlyOfOldMailThatIsNotSentAgain` required the silence. Its successor requires exactly one `unsure` gap, and `TestASenderWasHeardFromIfItsMailCameBeforeTheUpgrade` went with its subject.
