# A seized cell acknowledged mail with a key of its own

**Promise.** MAIL-4: not even a whole cell can fake `delivered`, unless its holder also has a former phone of the recipient.

**Who found it.** A check of the promises that had become weaker against the code. It was shown in the cores' tests, and not on real processes.

**How it showed.** Once a recipient's phone was replaced, two of her relays could answer a sender's inquiry with an ack by any key at all. The sender showed `delivered`, and
erased its copy. They could likewise make her new phone hide a message as a repeat, and acknowledge it.

**Cause.** `letter.CountedAcks` checked each ack against a card from the same reply, and never checked the card. That was meant to let acks outlive their enroller.

**Fix.** The key must be one that the sender sealed to, one that the name's records list, or one with a true card for that name.

**Tests.** `TestAWholeCellCannotDeliverMailWithAKeyThatTheRecipientNeverHad`, and "a made-up key" in `TestAFormerPhonesAckNeedsTwoOwnersAndTheAcksOfItsFiles`.

**Cost.** One more signature is checked for each unknown card in a reply.
