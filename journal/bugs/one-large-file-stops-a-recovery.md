# One large file stops a recovery

**Who found it.** An independent test of `recover`.

**How it shows.** A phone has put off a file of 20 MB when it is backed up, and is then lost. Its replacement has 14 MiB free. `recover` exits with 1 and takes nothing, not even a short saved text from another sender who is gone.

**Cause.** `TakeAwaited` in `endpoint/inbox/awaited.go` fetches the file as a body, whatever the fetch limit is. If it does not fit, `takeAwaited` in `endpoint/recovery` ends the run before any letter has had its turn.

**Script.** `cases/bug-mail-one-large-file-stops-a-recovery`.

**Fix.** The recovery passes over that message, takes the rest, and then says that it lacks room.

**Test.** `TestAnAwaitedFileThatDoesNotFitKeepsNoTextFromARecovery`.
