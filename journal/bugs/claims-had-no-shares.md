# Claims lacked the shares that letters have, and uploads were wasted

Covers, of J5, `jam-long-alerts-to-the-absent-lock-the-sender-out`, `jam-replayed-claims-use-up-a-senders-quota`, `jam-many-photos-are-uploaded-many-times`,
`jam-busy-gateway-stores-alert-many-times` and `jam-boasting-relay-throttles-a-phones-downloads`; and the lead about a liar that alternates `Staged.Have`.

**Who found it.** Independent tests of attachments, of a busy gateway, and with a lying relay.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After nine long alerts to the absent, no file reached anyone | A full quota refused every pair | Past it, each enrolled pair has an equal share of bytes and of claims | `TestFilesForTheAbsentDoNotLockTheirSenderOut` |
| Eleven replayed offers shut a sender out for 72 hours | Claims without a letter were charged like any other | A claim whose letter is there pushes out those that have neither letter nor growing blob. Acks are now handed on too | `TestReplayedClaimsGiveWayToTheirSendersNewMail` |
| 150 photos were uploaded six to ten times | The 33rd pushed out a stage that owners were fetching | Relays stage 1,024, and the device begins none that would push one out | `TestManyPhotosForASlowCellGoUpOnce`, `TestNoUploadBeginsThatWouldPushOutAnother` |
| One alert was stored seven times | Only the last long body was remembered | Each is, by a weak pointer, for 10 s | `TestALargeBodyIsStoredOnceWhateverIsSentBetweenItsCopies` |
| A boast cut other downloads to a fifth | Its grant filled the shared window | A source that sent nothing of what it claimed gets one run, outside the window | `TestARelayThatBoastsOfAnUnfinishedFileSlowsNoOther` |

An upload's answer now earns a relay credit only above the most that it has said. That has no test of its own.

**Cost.** Uploads may fill two quotas of claims. A large file may wait up to 90 s behind 200 MiB that is staged for a cell which is down, and up to ten minutes for one that is slow.

The gateway's script counts two copies in the sender's folder with or without its trigger: an undelivered blob now has a spare of each page. The relays have one.
