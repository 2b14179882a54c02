# An old signer dropped lines, and an old desk published that

**How it showed.** A signer of 4.0.0 drops every line that it does not know, and says that nothing changes. This release's `publish` refused that for the two web lines, but a desk of 4.0.0 did not, and no other new line was covered.

**Fix.** It has three parts, and none names a line (`roster/settings.go`).

- While its last roster has a line that 4.0.0 lacks, the signer keeps a file in its log that 4.0.0 takes for the newest roster. That release then stops with the advice to upgrade, as its real program showed. The signer takes the file away again with the last such line.
- `publish` refuses a roster that drops any kind of line which came after 4.0.0, whether it knows that line or not. `--drop-lines` takes the place of `--end-web`.
- A signer that meets a line of a later release shows that it drops it, and warns. It still signs, since a burn cannot wait.

**Not chosen.** Carrying unknown lines over needs their places: the release that knows a line refuses a roster in which it stands elsewhere.

**What is left.** A folder from before the first such line, brought up to date with the `catch-up` of 4.0.0, signs without them, and a desk of 4.0.0 publishes that. No code of this release takes part.

**Tests.** `TestAnOldSignerCannotOpenAFolderWhoseLinesItWouldDrop`, `TestALineOfALaterReleaseIsNotDroppedUnsaid`, `web.txtar`.
