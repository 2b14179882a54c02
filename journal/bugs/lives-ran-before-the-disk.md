# A disappearing message was erased before it was stored

Covers mail-timed-message-erased-before-it-is-stored.

**Who found it.** An independent record of clients' requests under load, on a machine whose syncs took 10 s.

**How it showed.** The sender saw `delivered`, and the recipient's inbox never listed the message. A sender's own copy went from `queued` to expired.

**Cause.** A life began when the delivery was written, and nobody is shown that until it is synced. If the disk took longer than the life, the message and its removal were one commit.

**Fix.** Nothing expires before its entry in the schedule is on disk, and a wait of over 250 ms for that is added to the life. This holds at both ends, and for a life that a file's arrival starts.

**Cost.** One more small write for a timed message on a slow disk.

**Dropped.** Stopping the clock of lives while the disk is behind, which would keep older messages past their time.

**Left.** If the program dies between the two writes, the wait counts as part of the life, as the time for which a device is off does.

**Test.** `TestALifeDoesNotRunWhileTheDiskHasYetToTakeTheDelivery` in `endpoint`.
