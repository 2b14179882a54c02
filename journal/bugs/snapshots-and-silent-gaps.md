# A snapshot went unnoticed, and lost mail unreported

Covers K3, K6, K45 and the rest of M9: `mail-snapshot-of-running-device-reuses-positions` and `mail-second-restore-taken-for-a-copy`.

**Who found it.** Independent tests of the two ends and of the folder. K3, K6 and K45 were stated limits.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A running folder's snapshot gave positions again. | It had the run's latest stamp. | Each commit of new mail makes a stamp, which goes in its ack. |
| A backup that was restored twice was called a copy, and gave positions again. | The first restore named the backup's start, as a copy would. A copy never leapt. | A restore forgets earlier rivals, and a copy leaps once in each start. |
| A gap was reported only if its sender wrote again. | Nothing else asked the owners. | A restored device has them list its senders. |
| A replacement never heard of saved mail whose sender was gone. | Nobody told it. | Owners list such senders, and it reports an `unsure` gap. |

**What can't be mended.** The mail of K45 is gone, since an ack deletes every other copy. That of K3 is sealed to the lost phone's key alone. The sender erases the
segment's secret, and the text and the sealing key go with its folder. Any third party that could open it could read all mail.

**Cost.** A signature and about 110 bytes for each commit of mail, and a signature's check and a row at each owner. Up to three more stamps every 26 s.
A replacement asks once in each start and each hour.

**Failed attempts.** Skipping positions after every crash would break their promise to be consecutive. Stamps in frames of their own, passed on one by one, made the
flooded cell's test miss its limit. They now ride in the ack, and a busy relay passes them on together.

**What is left.** A snapshot still goes unseen if the lost run's acks reached no honest owner. A sender that is only away is reported after a day. [Two other holes](stranded-mail-went-unreported.md) were closed later.

**Tests.** `internal/endpoint/snapshots_test.go`. The simulation's excuse B4 is gone, and its check for repeats covers restores that nobody announces (B7), once the
device has found them out. That check still ends after the 10 s for which a device awaits a silent owner.
