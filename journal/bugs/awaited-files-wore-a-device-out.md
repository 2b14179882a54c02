# Files that never came wore a device out (IN4)

**Who found it.** An independent test of large input, with `bug-input-files-that-never-come-wear-a-device-out`, and its reading of three more places.

**How it showed.** 4,000 texts, each naming 16 files that were never uploaded, kept a processor busy for minutes. While they were deleted, other mail waited 40 s.

**Cause and fix.** Adding or removing one awaited file walked all the others, and nothing limited how many were asked for.

| Place | Now |
| --- | --- |
| Each start and stop sorted all downloads. | 48 run, and the rest stand in a heap. Parked ones are in linked lists. A change of paths visits only those with open transfers. |
| Every file was asked for, at every start. | 1,024 of one sender's at a time. One that an owner has, or that the user asks for, passes the rest. |
| One row listed all the messages that name a file. | If there are several, each has a row, and they are told 32 at a turn. |
| A new limit, a look for room and each long text walked all files. | The first two go in steps of 512. Bodies are listed by sender. |
| A restored device asked about all claims at once. | It asks in steps, at an eighth of its link's pace. |

**Cost.** One more row for each message that shares an awaited attachment. Older rows are converted at the start.

**Left.** A start still reads every awaited file's row once, and memory grows in step with them.

**Tests.** `manyfiles_test.go` in `internal/endpoint/inbox`, at n and 10 n.

**The first fix was not enough.** The script's texts still cost 38 s of processor time, against its limit of 30. A message was described again for each of its 16 files, and each file wrote four rows
to four pages of the index. A file's first state is now told with its message, and a lone waiter is in its file's own row. Run side by side on a busy machine, that took 20 s.
