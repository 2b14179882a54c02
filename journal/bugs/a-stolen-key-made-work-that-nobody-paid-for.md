# A stolen key made work that was charged to nobody

**Fixed.** An independent test of the relays found three forms.

| Form | Before | Cause | Fix | After |
| --- | --- | --- | --- | --- |
| A burned relay sends manifests of old letters | Colleagues' texts took 5 to 10 s | Each entry reads every day's answers, and a chore that has waited is charged to no link. | A link rests after a dear chore: nine times as long as it took, or as long for a cellmate (`Contact.Charge`). The work is counted in rows, so the simulation has it too. | 0.03 s |
| A phone writes to 65,000 made-up keys of a name | 10 to 13 s | A name's mailboxes were a list with no bound. | They are indexed by address. Past 32, an upload needs a key that a card bears. | 0.02 s |
| A phone uploads 30,000 false signatures | A burn took 461 s | A queue was cleared of one fault at a time. | A pass takes all that were found before it began. | 10 s |

The figures are single runs of the scripts on a busy machine. The last burn was later halved again, by checking a sender's letters before more are handed on. It then took 3 s, against 1 s with true signatures, so it is not yet within twice its calm time.

**Cost.** Handing off letters that are weeks old is slower. Made-up keys can delay the first letter to a new key at an owner, until that has the card.

**Tests.** `TestManifestsThatSearchAMonthOfAnswersGetAnOutsiderATenthOfTheLoop`, `TestMadeUpKeysGiveANameOnlySoManyMailboxes`, `TestManyFalseSignaturesInOneQueueGoInAFewPasses`, `TestABurnHandsOnFewOfAStolenPhonesFalseSignatures`.
Scripts: `v5-core-a-burned-relay-can-still-stall-any-cell`, `v5-core-made-up-keys-of-one-name-freeze-a-cell`, `v5-core-false-signatures-hold-up-a-burn`.
