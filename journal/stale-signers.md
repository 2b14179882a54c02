# Telling that a roster was signed from an old one

## The problem

A signer restored from a backup renews, is refused as a fork, and renews again. That roster is the newest, so relays took
it: a burned relay had its seat back, a cell vanished, and 0 of 20 saved messages arrived. A succession from an old stick
does the same. After a succession the signer's log is gone too, so an old plan brought a disowned enroller back.

## Options

| Option | Why not, or why |
| --- | --- |
| Each roster names its parent's hash | Exact for one step only. Rosters that were signed and never published break the chain, and it adds 70 bytes to a burn's 230 on links of 2 kbit/s. |
| An unsigned list of ancestors after the signature | The file would differ from what mirrors serve. |
| The desk keeps every roster | A second desk, and a new signer, know nothing. |
| **Compare with the live roster, and have rosters list former keys** | Chosen. |

Relays already leave a trace in `removed`, so one that goes without it has vanished. Enrollers left none, and a deliberate
disowning looked the same as a signer that never knew the key. Now a roster lists the first four bytes of each key that it
has dropped: 25 bytes for an enroller, and 22 for a relay once it leaves `removed`. Earlier readers skip the lines. Four bytes
are what a card names its enroller by.

`TestARosterUndoesTheLiveOneJustIfItsSignerMissedAChange` runs the real signer on random changes, restores and successions.
A roster is refused exactly when its signer missed one. The first version did not mind a removed relay being forgotten, and
so missed a cell that came and went. A missed change of mirrors or addresses is not refused.

## Overriding a thief

A thief's roster is undone on purpose, and nothing in the two texts tells that from an old stick. Allowing any succession
over a roster that this desk has not seen was tempting, but a second officer's desk has not seen the first one's burn
either. So it takes `--override`, and even that brings back nothing that the desk's own last roster had dropped.

A refused signer was then stuck: `catch-up` said that it was not behind. It now sets the stray versions aside, and keeps
them spent.

## In the office sequences

Every roster of `sim.Office` now comes from the real signer, in a real folder, and must pass `ops.Compare`. The signer is put back
from backups, renewed until it is ahead, succeeded from old rosters and given old plans. The operator's folder is put back too, and
liars and burned relays show the first roster. No relay or enroller may come back or vanish.

That found one fault. `catch-up` set aside only the versions from the live one's on. A burn that the stale signer had signed under a
lower number stayed in its log, so it then refused the spare as used before. It now sets aside what was signed since the live roster
and does not lead to it. Going by the second condition alone would also discard true rosters of 1.0.0, which list no former keys.

The sequences always let something show the live roster: the folder, a relay or the mirror. If nothing does, no check can tell, so
`publish` warns when no cell has two relays that answer.

## A drill on the live relays

Both ends said "version 1", and the tools went on although the hashes differed. A relay shows its roster only to a peer that
is behind, so a session now claims version 0 when it must, and goes on only once it has seen the network's fingerprint.

## Details that `docs/operating.md` gave until 5.0.0

### When `publish` refuses or warns

| It refuses if | What to do |
| --- | --- |
| The relays hold a newer roster, or belong to another network. | Check that you have the right file. You also meet this if a test network's plan lists the real relays. |
| The relays hold a different roster under the same version. | If the signer was restored from a backup, run `catch-up` there. Otherwise the root key has been stolen. |
| The roster would undo a change that the live roster, or your own last one, has made. | The signer has missed that change. Run `catch-up` there, and sign again. |
| The roster is dated over an hour ahead, or has a wrong date that would drop a removed relay from its list too soon. | Set the signer's clock, and sign again. |
| Too few servers answer to show which roster is live. It needs a mirror, or two relays of one cell. While any mirror is silent, it needs two cells, and a roster that this folder remembers. | If you know that the signer is up to date, add `--unchecked`. |
| The relays' clocks are over an hour behind the roster's date. | If you know that the date is right, add `--unchecked`. |
| The roster replaces every enroller, and the one before it was never published. That one may have been meant only to retire them. | Publish the earlier roster first, or add `--unchecked`. |
| The roster overrides a thief's, and `publish` cannot check whether that drops an enroller. Either the thief changed the enrollers, or this folder lacks your last published roster. | Copy your last published roster into the folder's `rosters/`, or add `--unchecked`. |

When the signer is behind, `publish` leaves a copy of the live roster in the desk's folder. Carry that to the
signer for `catch-up`. Even with `--override`, `publish` undoes none of
your own changes. The signer does not know that a roster was refused, and bases the next one on it until you
discard it.

`publish` shows how the roster differs from the live one. At a terminal it asks you to confirm any change, unless you give `--yes`. It also warns if:

- A new relay does not answer with its key.
- A cell that loses a relay is not safe to burn.
- The roster no longer lists a removed relay that has yet to hand over its mail.
- The roster replaces every enroller, or expires sooner than the live one.

A roster with less than three days left needs `--short-lived`. The exception is one that was signed with so
short a life on purpose, within the last day. For that, `publish` asks at a terminal, and goes ahead with a
warning in a script.
