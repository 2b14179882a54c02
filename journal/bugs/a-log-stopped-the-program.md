# A log that could not be written froze or ended a program (R1, R3)

Covers next-paused-terminal-stops-the-device and next-closed-log-ends-the-device.

**Cause.** The event loops wrote their logs straight to standard error, so Ctrl-S or a stalled pipe stopped all mail and rosters. A pipe without a reader ended the program by SIGPIPE.

**Fix.** Package `logqueue` lets 1 MiB of lines wait for a goroutine of their own, drops what does not fit, and says so at that place. `cli.BecomeDaemon` puts both outputs behind it
and ignores SIGPIPE, in `driftwood run`, `driftwood-relay run`, and the mirror, monitor, console and desk of `driftwood-ops`. That includes their links, the lines of package `net/http`,
and the last error, which would have kept a failed daemon from exiting. The library puts an app's `Options.Log` behind the same queue.

**Cost.** A crash can lose the last lines. A program that ends waits up to 2 s for each output.

**Left as it is.** A command that prints a listing or its progress still pauses with its terminal. It writes from its own goroutine, and never from a loop.

**Tests.** `logqueue_test.go`, `TestRunGoesOnWhenItsLogCannotBeWritten` in `cmd/driftwood`, and `TestAnAppsLogThatHangsStopsNoMail` in `device`.
