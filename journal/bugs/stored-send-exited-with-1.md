# A send exited with 1 though its messages went

Covers what was left of wrong-waiting-send-fails-though-its-message-goes.

**Who found it.** An independent test of the clients. It was a known issue.

**How it showed.** `run` stopped while `send --to-file` waited, the repeat lacked the passphrase or a file, and the command exited with 1. Its messages arrived.
So did those of any send beside a `run` of 2.0.0, and of one that was interrupted.

**Cause.** Status 1 stood for "failed" and for "not known". And a list was never told that it was stored, since an interim answer cannot follow its first results.

**Fix.** A list is told by a line of its answer. Once a send has been told, any error exits with 4, unless the message is cancelled or the device is wiped, or some of a list was refused.
A call that ends with no word either way exits with the new status 5, and prints the id under which a repeat sends nothing twice. That covers a daemon of 2.0.0, a list that
is half stored, a failing disk, and a kill between the commit and the answer.

**Cost.** One more exit status. Ctrl-C exits with 4 or 5, where it gave 1.

**Dropped.** Storing with one call and waiting with another: a list would store its files twice. Looking in the outbox after the failure: without the passphrase the command cannot.

**Tests.** `unsure_test.go` in `cmd/driftwood`, whose first test replaces the known bug's. `TestASendWhoseRepeatFailsSaysWhatIsKnownOfItsMessage` now expects 5 where it expected 1.
