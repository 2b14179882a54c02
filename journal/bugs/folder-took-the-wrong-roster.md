# The operator's folder remembered the wrong roster, or none

Covers `trust-desk-forgets-the-roster-it-was-given`, `trust-thiefs-renewal-blocks-the-override`, `trust-write-off-of-a-discarded-roster-blocks-revoke`, `trust-accept-takes-an-unpublished-roster`,
`wrong-publish-fails-though-the-mirror-published`, `jam-redeem-stays-with-a-seized-cell`, and the leads on a discarded roster in the ledger and a mirror's slow look-up.

**Who found it.** Independent tests of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `revoke` with an old file went to a seized cell, and exited 0. | Only `publish` and `status` remembered a roster, and no desk asked a mirror. | Every command of a desk remembers a file that the relays bear out, and asks the mirrors. |
| `publish --override` refused the roster that ended a thief's. | `status` took his renewal, or the `live.roster` that `publish` had left, for the operator's own. | A renewal is hers only with her lineage, and that file never is. The refusal names the way back. |
| `publish` refused a right burn. | `--accept` took an unpublished twin, and could not replace it. | It needs two relays of a cell, and replaces a rival. |
| A desk dialled none of a healthy cell. | A write-off was stored under a roster that was then discarded. | It needs a published roster, and ends when `publish` seats the relay. |
| Relays could be shown a discarded roster. | The ledger kept any roster that a command began under. | It keeps one that two owners hold, or that the live one follows. |
| `publish` failed, and the roster was out. | A mirror's answer was ignored. | It says so, and remembers the roster. |
| `redeem` ran, and nobody could join. | It heard of rosters only from its relays. | It also polls its folder and the mirrors. |
| `publish` gave up on a mirror behind a dead name server. | The look-up used up the patience. | A look-up has 12 s of its own, for relays too. |

**Cost.** A mirror that is silent delays each command of a desk by the patience, 5 s. `redeem` fetches each mirror every 20 s.

**Tests.** `given.txtar`, `thief.txtar`, `accept.txtar`, `discarded.txtar`, `redeem-seized.txtar`, `ops/mirrored_test.go`, `TestALookUpTakesNothingFromAMirrorsTime`, `TestTheLedgerKeepsNoRosterThatRelaysHaveNotShown`.

## Two faults in these fixes

An independent test of the desk found both.

- trust-refused-publish-sends-revoke-to-the-seized-cell. After a refused `publish`, the live roster was not taken for the operator's own, and no search started from it
  either. `revoke` then went to the seized relays of an older one. The search now starts from the given file, and the command fails until `status --accept`. `left-roster.txtar` shows it.
- trust-republish-at-2.0-relays-revives-a-phone-in-silence. Relays of 2.0.0 deliver after the first desk's refill, and the warning of that was gone. It is back. Only the
  finder's script shows it, since it needs those relays.

The same test found two dead ends, of which at first only the messages were mended.

- jam-revoke-asks-for-an-accept-that-status-refuses. `revoke` follows a mirror past a seized cell, and `status` does not. It was [fixed later](status-stayed-with-a-seized-cell.md).
- wrong-every-desk-republished-and-nothing-is-delivered. Relays keep the desks' offers in memory, so a restart between two desks forgets the first. It was [fixed later](a-desk-took-itself-for-the-last.md).
