# A post that was stopped went up to 40 s later

Covers mail-interrupted-post-is-sent-later and trust-short-timeout-posts-to-a-removed-member.

**Who found it.** An independent test of the clients.

**How it showed.** On a restored phone, `send --team` hung. After Ctrl-C the outbox listed nothing, so the user sent it again, and all got it twice.

**Cause.** The local API stored a post even if its caller had gone. That was harmless until a post began to wait for the team's list, with
no caller and no deadline.

**Fix.** The waits end with the caller, and then nothing is stored.

**Taken back.** At first they also ended at the call's `timeout`. An independent test of that fix then posted to a removed member, from a folder that was put back,
with `--timeout 3s` on a slow link. So a post can still take up to 40 s longer than its timeout.

**Test.** `TestAPostWhoseCallerHasGoneIsNotStoredLater` and `TestAShortTimeoutDoesNotSpareAPostTheWaitForItsRelays`.

**Cost.** A script that hangs up before the first line of the answer may have posted nothing, as with any other send.
