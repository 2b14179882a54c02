# A restored phone's fast clock reordered its mail (L10)

**Who found it.** An audit of the stated limits. `bug-known-fast-clock-reorders-mail-unmarked` shows it.

**How it showed.** "Do not cross" came before the order that it withdrew, and neither was marked. The order was sent by a restored phone with a fast clock, which reached one home relay.

**Cause.** Such a phone took the later of its own clock and that relay's, so either alone could mislead it.

**Fix.** If the two differ, it waits up to 20 s more for a relay of another cell, and goes by any two relays that agree. A letter that branches off and is still dated ahead when it arrives is marked.

**Cost.** That wait. Two lying relays of different cells can now agree to date such a phone's mail too low. The mail that it overtakes is then marked.

**Left.** A phone that reaches only one relay in all, or none, still takes the later clock. Asking the recipient's owners for the newest date would close that. It was not built: it
needs a question to each name after each restore, and one liar could push the dates up.

**Test.** `TestARestoredPhonesFastClockDoesNotPutItsMailBehindTheNextStores`.

**Open.** `TestKnownAFastClockAndOneRelayKeepARestoredPhonesOrder` shows what is left.
