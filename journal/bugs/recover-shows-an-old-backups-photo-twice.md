# `recover` shows an old backup's photo twice

**Who found it.** An independent test of backups of earlier releases.

**The promise.** Each message comes once.

**How it shows.** A backup of 2.0.0 or 2.1.0 has a text whose photo had yet to come. After the switch its sender encrypts it anew, and is then lost, as the phone is. One `recover` puts the message into the inbox twice, under two ids. The second is behind its correction, marked `late` and `may_repeat`.

**Cause.** `Awaited.id` in `internal/endpoint/inbox/awaited.go` pads the old id, and the new letter has another. So `Knows` does not match them.

**Script.** `cases/bug-ops-recover-shows-an-old-backups-photo-twice`.

**Fix.** A message of release 2 that has files is also known by a hash of its old id, time, text and files (`inbox/oldfiles.go`). The same fault showed if its sender was still there, and sent it to the new phone before or after the recovery.

**Cost.** One more stored id for each such message.

**Test.** `TestARecoveryAndItsSenderBringAnOldMessageOnce` has all three.
