# A relay guessed which folder was its store (N1, N17, N28), and its merge went on after a failed sync (D5)

[Stores named by id](../stores-named-by-id.md) has the design.

| Id | How it showed | Fix | Test |
| --- | --- | --- | --- |
| N17 | A [broken-off copy](broken-off-copy-passed-for-whole.md) of a 2.0.0 store was taken back, and the second run of the copy overwrote its live log. | A store that comes back is only read. Once it changes, it waits for another merge. | `TestACopyThatBrokeOffCanBeRunAgain` |
| N28 | A relay of 1.0.0 [did not miss its store](first-release-store-not-missed.md) at the upgrade. | The first store is made before the roster is stored, so a roster without a store is a loss. The new store has another name. | `TestARelayMissesItsStoreAtItsFirstStartAfterAnUpgrade` |
| N1 | Mail that was saved on two new volumes went with them. | None can exist: no running machine has that mail. It is a limit of the threat model. The relays report it, and `merge` now brings the mail back and ends the loss. | `TestMailSavedOnNewDisksIsMissedUntilTheyAreMerged` |
| D5 | `cmp.Or` evaluates all its arguments, so a store was deleted, and attachments were moved, after a sync had failed. | Each step returns its error. A source goes only after the note names its copy. | `TestAnUpgradeThatStopsAtAnyStepLosesNothing` |

1.0.0 made no stamps, so nothing shows that a store of that release is the missing one. After such a merge the loss ends with a refill, or with the operator's write-off.
