# A liar added half a minute to every 16 messages for a new phone

**Who found it.** The simulation: `Random` 72000219 at a5855abf.

**How it showed.** A sender had 68 texts for a name whose phone had been replaced. Two minutes after all faults had healed, it had sealed none for the new phone.

**Cause.** One owner counted the old phone's acks, one did not, and the third lied. The sender asks about 16 messages at a time, and waited 30 s for the third owner each time.

**Fix.** Once that wait has run out, the same inquiry waits for only two retry timeouts.

**Cost.** If the third owner is only slow, more mail comes again. It is marked `may_repeat`.

**Test.** `TestAnInquiryWaitsForASilentThirdOwnerOnlyOnce`.
