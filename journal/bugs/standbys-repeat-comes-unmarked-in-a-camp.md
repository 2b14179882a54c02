# A standby's repeat comes with no mark to a new or restored phone in a camp

**Who found it.** An independent test of the core, by reading.

**The promise.** B2 and MAIL-8: a restored recipient hides a standby's repeat of `send --id`, and a new phone marks it `may_repeat`.

**How it showed.** An order was delivered. Its recipient got a new phone or was restored, connected once, and lost its uplink. The sender's standby repeated the order.
By stick or over Wi-Fi it was shown as new, with no mark. By a link to the relays it was marked or hidden.

**Cause.** `mayBeResentToAnother` makes the device ask its owners about the key's mark, but nothing follows if none is asked.
`needsOwners` and `mayBeRepeat` in `endpoint/inbox` look only at the letter's own id, and `canTellIsNew` holds, since the repeat was written after the greeting.
`takeWordOf` also counts a reply to a pouch as an answer about all of a letter's ids, though the relay has not looked for the key's mark.

**Script.** `cases/bug-core-standbys-repeat-comes-unmarked-in-a-camp`, and the same with `WAY=nearby` and `PHONE=restored`.

**Fix.** A missing key mark counts only once two owners that have all the name's answers have been asked for it (`searchedBy`). Otherwise the message is marked `may_repeat`.

**Cost.** For 30 days after its restore or replacement, a phone that reaches fewer than two such owners marks all keyed mail from senders that have themselves been restored or replaced.
To wait for the owners instead would hold that mail, also from nearby, for a trip.

**Test.** `TestAStandbysRepeatIsMarkedInACampWhereNoOwnerIsAsked`.
