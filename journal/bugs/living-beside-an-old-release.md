# Faults of living beside 2.0.0 (N14, N21)

**Cause.** Release 2.1.0 talked to 2.0.0, and let a folder go back to it. A sender that went back sealed its waiting letters
without guards, so they were held up beside a dead relay, or repeated (N14). Relays of 2.0.0 skipped the frame that hands
acks on, so a cell that was retired onto them repeated files (N21).

**Fix.** The wire is now version 3 and both stores have format 2. Old peers are refused, and no folder goes back. What a
sender that had gone back left at the relays still arrives: an old letter without its guard is a message of its own, and
its place tells a repeat.

**Tests.** `TestTheLettersOfASenderThatWentBackArrive` and `TestATextThatHadNoSaltDoesNotComeAgainOnceDeleted` in
`endpoint/legacy`, and `TestARetiredCellIsNotSettledBeforeItsOldAcksHaveMoved` in `relay/legacy`.
