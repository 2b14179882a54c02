# A liar could hide a new phone's warning of lost mail

**How it showed.** A replacement reports mail that only its predecessor could open, once two owners have listed it. One liar could prevent that, hour after hour.

| The liar | Cause | Now |
| --- | --- | --- |
| listed 4,096 invented senders | All owners shared the room for what only one had listed. | Each has its own, and a list that fills it is at its end. |
| listed nothing | Any two finished lists ended the survey. | Two end it only if they agree. |
| answered sooner than the others | Only the owner that was asked last could reply. | Each may reply to its own last question. |

A phone that learned that it was a replacement only after its owners' welcomes began no survey until a path changed. It now begins at once.

**Tests.** `survey_test.go` in `internal/endpoint/inbox`.
