# A post that was stopped went up to 40 s later

Covers mail-interrupted-post-is-sent-later.

**Who found it.** An independent test of the clients.

**How it showed.** On a restored phone, `send --team` hung. After Ctrl-C the outbox listed nothing, so the user sent it again, and all got it twice.

**Cause.** The local API stored a post even if its caller had gone. That was harmless until a post began to wait for the team's list, with
no caller and no deadline.

**Fix.** The waits end with the caller, and then nothing is stored. They also end at the call's `timeout`, and the post is then stored or refused as it would be after 20 s.

**Test.** `TestAPostWhoseCallerHasGoneIsNotStoredLater`.

**Cost.** A script that hangs up before the first line of the answer may have posted nothing, as with any other send.
