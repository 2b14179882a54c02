# A phone that comes late is not told of its predecessor's lost mail

**Who found it.** An independent check of the record, by reading how a gap is found.

**The promise.** BAK-7 and MSG-7. The threat model says of mail that only a lost phone could open: "The new phone is told of the gap."

**How it shows.** A text is saved for a phone, which is then revoked. Its sender is lost too. The name's next phone first connects after a roster's longest life, which is 30 days by default.
It has neither the text nor a gap, so nobody ever learns that saved mail was lost. A phone that comes sooner reports the gap.

**Cause.** The gap is not stored. `Store.Stranded` in `relay/mailbox/stranded.go` infers it from the letters that are still there, and `purge` in `placement.go` deletes those. Its row in `PurgedTable` names no senders.
A file that the lost phone still awaited goes the same way.

**Script.** `cases/bug-record-late-replacement-is-told-of-no-gap`.

**Fix.** Before the purge, an owner notes each sender of that mail (`relay/mailbox/notes.go`), and `Stranded` lists those too. A note goes to each new owner in `StrandedNotes`,
and is believed from two relays of one cell. It ends when the message is sent again and taken, or a roster's longest life after a phone first asked.

**Tests.** `TestAPhoneThatComesAfterThePurgeIsToldOfStrandedMail`, with moves and burns, `TestPurgedMailIsNoGapIfItsSenderSendsItAgain` and `TestOneLiarsNoteOfStrandedMailIsNotBelieved`.

**Cost.** About 200 bytes for each such sender, for as long as the name has no phone. Relays thus know for longer who wrote to a lost phone. A noted file is reported as a possible gap even if its sender brings it again.

**Left.** What 3.0.0 has already purged left no trace.
