# A grant was dropped before the next came

`TestMailStaysProtectedAfterARosterFromTheFuture` found it, when a change to acks moved its timing. On 3.0.0 it fails with 6 seeds of 14.

**How it showed.** After a roster that was dated far ahead had been put right, a message left without forward secrecy.

**Cause.** The sender dropped the grant that had run ahead as soon as it planned to ask for another, which takes 10 s at least.

**Fix.** It uses the old grant until the new one comes. Its row has one more field.

**Test.** `TestAGrantThatRanAheadIsUsedUntilTheNextComes`.
