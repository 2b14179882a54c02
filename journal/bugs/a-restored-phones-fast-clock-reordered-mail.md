# A restored phone's fast clock reordered its mail (L10)

**Who found it.** An audit of the stated limits. `bug-known-fast-clock-reorders-mail-unmarked` shows it.

**How it showed.** "Do not cross" came before the order that it withdrew, and neither was marked. The order was sent by a restored phone with a fast clock, which reached one home relay.

**Cause.** Such a phone took the later of its own clock and that relay's, so either alone could mislead it.

**Fix.** If the two differ, it waits up to 20 s more for a relay of another cell, and goes by any two relays that agree. A letter that branches off and is still dated ahead when it arrives is marked.

**Cost.** That wait. Two lying relays of different cells can now agree to date such a phone's mail too low. The mail that it overtakes is then marked.

**A second fix.** A phone that reached one relay in all still took the later clock, and that mail became `saved`. `Harsh` 91001473 at 17cefac5 had the same cause: a date from a root thief's relays
was saved before the sender had heard the true time. Now no guessed date is saved until two clocks show that it is not too high (`hasSoundDates`). The phone asks a second relay through a tunnel.
A letter also says that its date is a guess, so its recipient [marks it](../order.md) where only that date would order it.

**Its cost.** A restored phone's first mail waits up to 3 s for a second home relay. If its clock differs from that of its only relay, which carries no tunnel, it shows nothing as `saved`, though its mail leaves.

**Also weighed.** A first version took only relays' clocks, and an ordinary phone with one relay then saved nothing (`TestOneFastClockCannotPutSavedMailBehindTheNextStores`). So a fast phone and a relay that agrees with it
can still misorder mail, which is marked. Asking the recipient's owners for the newest date needs a question to each name, and lets one false date push all later ones up. Owners could refuse a date that is ahead, but two slow relays would then stop all mail.

**The check (T8).** The simulation no longer excuses unmarked disorder for wrong clocks, however many.

**Tests.** `TestARestoredPhonesFastClockDoesNotPutItsMailBehindTheNextStores`, `TestAFastClockAndOneRelayKeepARestoredPhonesOrder` and `TestAGuessedDateIsSavedOnlyOnceASecondRelayBearsItOut`.
