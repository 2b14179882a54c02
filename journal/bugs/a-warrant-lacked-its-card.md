# A caller's new phone did not believe its own roll call

**Who found it.** `TestRollCalls`, on seeds 31000119, 31000270 and 32001120, at 1120191b.

**How it showed.** The table came back as `unconfirmed`. `remind` refused to add those who were missing, and a person's new phone was never asked.

**Cause.** The answering phone supplied the card of the [warrant](a-made-up-roll-call.md)'s signer. It had none if the caller had been replaced before the question came. It left the card out if it had not yet heard of the replacement.

**Fix.** The caller puts its card into the warrant, and each answer brings that back as it is.

**A failed attempt.** The signer's bare keys are shorter, but a new phone need not know the keys of the phones before it.

**Cost.** A card, of about 120 bytes, in each message of a roll call.

**Test.** `TestAWarrantCountsThoughItsSignerWasReplacedBeforeTheQuestionCame`.
