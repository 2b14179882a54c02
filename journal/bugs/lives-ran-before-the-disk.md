# A disappearing message was erased before it was stored

Covers mail-timed-message-erased-before-it-is-stored and mail-timed-message-erased-after-a-kill-in-its-sync.

**Who found it.** An independent record of clients' requests under load, on a machine whose syncs took 10 s.

**How it showed.** The sender saw `delivered`, and the recipient's inbox never listed the message. A sender's own copy went from `queued` to expired.

**Cause.** A life began when the delivery was written, and nobody is shown that until it is synced. If the disk took longer than the life, the message and its removal were one commit.

**Fix.** An entry in the schedule is stored as not yet shown. Its life runs once that is on disk, or else from the next start. This holds at both ends, and for a life that a
file's arrival starts.

**Cost.** One more small write for each timed message, and a start reads the whole schedule. A power cut just after a message is shown gives it its whole life again.

**First attempt.** The wait for the disk was added to the life by a second write. A kill before that write lost it, and the same tester showed the message erased unseen again.

**Dropped.** Stopping the clock of lives while the disk is behind, which would keep older messages past their time.

**Test.** `TestALifeDoesNotRunWhileTheDiskHasYetToTakeTheDelivery` and `TestALifeThatWasNeverShownRunsFromTheNextStart` in `endpoint`.
