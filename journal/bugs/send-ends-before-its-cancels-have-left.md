# `send` ends before its cancels have left

**Who found it.** An independent test of the core.

**Promise.** A restored device does not send what was cancelled, if the lost one connected after the cancel (`docs/devices.md`, Backups).

**How it shows.** Out of reach, 40 messages are queued, backed up and cancelled. The phone then connects with one `send`, whose text is delivered. After a restore, 24 of the 40 arrive behind that text.

**Cause.** `unreported.send` in `endpoint/inbox` gives the relays 16 marks at a time, at the pace of retries. The command does not wait for the rest.

**Script.** `cases/bug-order-send-ends-before-its-cancels-have-left`.

**Fix.** A command that has connected, and the library's `SyncUntil`, stay until the home relays have every mark, or have stored none for 20 s.
A first version waited only while a home relay was linked. A text can be delivered through another cell before that, so it did not wait at all then.
A second raised no event when the wait ended, so `send` could hang. `TestCancelTakesBackOnlyWhatHasNotLeft` caught that.

**Test.** `TestADeviceSaysThatItIsBusyUntilItsRelaysHaveEveryCancel`.

**Cost.** After a cancel, a `send` without `driftwood run` stays up to 20 s longer while its home cell is out of reach. It prints its result first.
