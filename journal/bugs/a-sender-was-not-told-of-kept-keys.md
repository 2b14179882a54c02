# A sender showed protection while the recipient kept the keys

K20. Known from `a-floods-keys-stopped-all-mail.md`.

**How it showed.** A recipient with a nearly full disk stopped erasing one sender's keys. That sender still said "protected".

**Cause.** Nothing told it.

**Fix.** The recipient sends a warning, which is an ask with no key, and answers asks with one until it has room. The sender claims no protection until its next grant.

Dropping the grant was rejected, since a relay could then weaken mail by replaying a warning. A first try never asked again: the outbox asks only after mail that had no key.

**Cost.** At most one small letter a minute. Mail that is written before the warning arrives is still shown as protected at the sender, and 3.0.0 neither sends nor reads a warning.

**Test.** `TestASenderIsToldWhileItsKeysStayWithTheRecipient`.
