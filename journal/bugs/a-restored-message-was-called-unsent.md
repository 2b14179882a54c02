# A restored device called a sent message "Not sent"

**How it showed.** A backup held an unsent message, which its user then sent. After a restore it stood there as not sent, and "Try again" delivered it a second time.

**Cause.** The device cannot know what the lost folder did, but it spoke as if it did.

**Fix.** When a device finds that it was restored, copied or repaired, each unsent message gets the reason that it may have been sent already. Its user decides, as before.

**Test.** `TestARestoredDeviceSaysThatAnUnsentMessageMayHaveBeenSent` in `device`.
