# Repeats of one file froze a device

**Who found it.** An independent test of the clients. [The fix of REC2](a-repeat-on-the-standby-arrived-twice.md) caused it, so no release had it.

**How it showed.** A stolen phone sent 128 pairs of letters that each named one file of 100 MiB 16 times. Their recipient took no more mail, across restarts.

**Cause.** Each review hashed every whole stand-in in one turn of the loop, and a false one stayed to be hashed again.

**Fix.** Files are hashed 4 MiB at a time, each once, and a false stand-in goes. One of 100 MiB now takes its place about two seconds after it has come.

**Tests.** `TestAStandInIsReadInSeveralTurnsAndOutlastsARestart` and `cases/bug-input-repeats-of-one-file-freeze-a-device`.
