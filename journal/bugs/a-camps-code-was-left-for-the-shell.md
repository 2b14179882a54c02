# A pasted code was left for the shell (R10)

**Who found it.** An independent test that replayed other projects' bug reports.

**How it showed.** `camp join` refused a code with words above it, and the shell then ran the code.

**Cause.** At a terminal it read one line.

**Fix.** It reads until it has a whole code. Lines after the code are still the shell's.

**Cost.** A mistyped code is asked for again, where the command used to end.

**Test.** `TestACampsCodeIsReadFromATerminalToItsEnd`.
