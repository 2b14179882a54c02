# Desks went by a roster that was behind, skipped or a thief's

**Who found them.** An independent test of the operator's tools. Each row is its script.

| Script | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| `trust-revoke-misses-a-mirror-added-since` | `revoke` exited 0 at a seized cell, though a mirror had the burn. | Only the given file's mirrors were asked. | Commands go on until they have heard every mirror of the roster that they come to. | `TestADeskAsksAMirrorThatOnlyANewerRosterNames`. Only the script shows it for `status`. |
| `trust-skipped-retirement-disowns-in-silence` | Every phone stopped, with no word from `publish`. | One roster retired the enroller, and the next dropped it. Without the first, the second disowns it. | A disowning after an unpublished change is refused. Any other warns, and a terminal asks. | `skipped-retirement.txtar` |
| `trust-thiefs-roster-revives-a-withdrawn-invitation` | An intruder kept a name after the root was replaced. | A thief's roster dropped the desk that had withdrawn the invitation, and `redeem` went by it. A thief's relays could hide that too, since newcomers joined on their word. | `redeem` needs every enroller of the operator's own roster to be listed, and two owners that it seats. | `TestARosterThatDropsAnEnrollerRevivesNoInvitationThatItWithdrew`, `TestNobodyJoinsOnTheWordOfUnknownRelays` |
| `trust-invitation-from-a-thiefs-time-outlives-a-revocation` | An invitation worked after its name was revoked. | It counted from a serial that a thief's enroller had signed. Once that was void, no revocation passed it. | `invite` refuses a roster with an enroller that the operator's own lacks. | `invite-foreign.txtar` |
| `wrong-adopt-lists-a-stolen-phone-without-its-revocation` | `adopt` offered a stolen phone's key for `--trust`. | It listed only revocations of the backup's card. | It also lists those of each key that it shows. | `adopt-revoked.txtar` |

**Cost.** Other desks must run `status --accept` before they invite, after one has added an enroller. They must before anybody can join, after one has dropped an enroller, added the
name's cell or replaced two of its relays. Those devices are told nothing, and try again. An intended disowning after an unpublished change needs `--unchecked`.

**Weighed and not made.** Having a revocation pass void serials too: a thief can sign the highest that there is.

## What a test of those fixes found

| Script | Cause | Fix |
| --- | --- | --- |
| `trust-withdrawal-at-an-unaccepted-desk-is-lost-to-a-thief` | `redeem` compared only with the folder's own roster, which had never listed the dropped enroller | It compares with every later roster that the relays keep |
| `jam-redeem-refuses-after-one-burn-beside-a-slow-relay` (new with the fix) | An unknown relay's answer ended the wait for a known one | The known one is asked again |
| `wrong-redeem-counts-a-relay-that-is-not-yours`, `wrong-leavers-run-again-counts-a-relay-that-is-not-yours` | Two more counts took in unknown relays | They leave them out |
| `jam-override-at-a-second-desk-refused-as-a-disowning` (new with the fix) | With `--override`, what this folder had not seen was called unpublished | What the live roster follows is published |
| `roster-mirror-ignores-and-overwrites-its-good-copy` | The copy was read only if the first file was damaged | Both are always read |

**Cost.** After another desk's burn, `redeem` waits for both old relays of that cell until `status --accept`.

**Tests.** `desk/unaccepted_test.go`, `override-behind.txtar` and `mirror-copy.txtar`.
