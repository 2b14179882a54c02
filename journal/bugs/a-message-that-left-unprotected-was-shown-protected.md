# A message that had left without a key was shown as protected

**Found** by reading, before any release.

**Cause.** A message without a key took one whenever it was sealed again, if a grant had come meanwhile. The recipient got the second letter, and a relay could have recorded the first.

**Fix.** A message that has left for a phone takes no key for it later. Only a stale key is replaced.

**Test.** `TestAMessageThatOnceLeftUnprotectedIsNeverShownAsProtected`.
