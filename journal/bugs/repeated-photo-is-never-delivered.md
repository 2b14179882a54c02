# A repeated photo was never delivered

**Who found it.** An independent test of the clients. [The fix of REC2](a-repeat-on-the-standby-arrived-twice.md) caused it, so no release had it.

**How it showed.** A standby repeated a photo that its recipient had fetched. It stayed `saved`.

**Cause.** The recipient's fetch limit put off the second copy, which no user could see.

**Fix.** If the first copy is whole and has the right hash, the second is not fetched, and its sender hears that it came.

**Tests.** `TestARepeatOfAPhotoThatHasComeIsNotFetched` and `cases/bug-client-repeated-photo-is-never-delivered`.
