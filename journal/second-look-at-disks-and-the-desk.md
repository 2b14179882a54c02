# A second look at the fixes for disks and for the desk

An independent test of the changes since 4.0.0 to relays' storage, verdicts, flags, staff lists, `publish`, `bridges retire` and `doctor`.
Each fix below has a test that was seen to fail without it.

## Found and fixed

| What happened | Fix |
| --- | --- |
| A relay that lost `data/trust/` while it was stopped began again on its first roster, and was ready beside a relay that had been burned since. That code was the same in 4.0.0. | `start.roster` follows the newest roster within a second, and at a stop. An older vault is brought up to it. Noting the version in the store would not cover the loss of all of `data/`. |
| A relay with no room for a new store deleted the one that it had set aside. That may be the last copy, and a relay that does not run cannot ask. | It keeps it, complains, and waits for room. The old store's ballast is freed first, so the deletion helped only while another program took every byte. |
| A running relay deleted it for room once both cellmates had "lost nothing". A replacement says that too, while the burned relay has the other copy. | Not while a removed relay is awaited. |
| `rollcall start --to-file`, `send --to-file` and `team set --from` left out marked leavers in silence. Someone whose contract's date was only stale was not asked. | They name each. `team set --all` also names a team that has only leavers, which it leaves alone. `names` and `bridges deal` give the count. |
| Leavers passed for staff under `Termination Date (dd/mm/yyyy)`, `Actual Termination Date`, `Relieving Date`, `Departure Date`, `EMPL_STATUS` and others, and with a Hijri date. | The clear headings are read, and the doubtful ones stop the command. |
| Staff passed for leavers: `Disabled: Yes`, a resignation whose last day is ahead, and the date `12/31/99`. | Someone on notice stays. The others stop the command. |
| A history with an active and a terminated row for one person kept her phone, unsaid. | The desk names her. It does not stop, since a transfer or a return looks the same. |
| `leavers --revoke --yes --count 0` revoked up to 20 people. | A count of none is a count. |
| A command whose name may be left out, as in `camp --qr a --qr b` or `bridges --dir a --dir b`, still kept the last value, and took empty ones. | The check follows default commands. |
| `leavers --yes` and `inbox --into` did nothing without their main flag. `inbox --body` ignored `--cursor`, `outbox --body` its filters, and `team set` `--column`. | Refused. `publish --timeout` without `--wait` is still allowed, since an older script uses it. |
| JSON with a key twice kept the last, in alerts, roll calls, teams, deals and lending. A second object after a change of passphrase was ignored. | Refused (`localapi/repeats.go`). A decoder's tokens would have copied a large body, and the library that checks this itself is experimental. |
| `publish` said that a new root's roster "only renews the live one", and asked nothing. | It is shown as a change. |
| `bridges retire` exited with 0 and said nothing when it left a gate with no bridge. That gate is not told, and a restored desk could believe it. | It names the gate and the remedy. Calling it would show the desk to a gate that may be seized, so the gap remains until it is shut or stopped. |
| When a lender had just gone, `doctor` said that no relay answers, having tried "0 of 0". | It probes once the device has lost that way. |
| `doctor` called a freeze a missing proxy, though the shell's proxy reached only the home relays too. | It says `freeze`. |

## What held

- **A restart on a full disk,** on real programs, beside today's relays and beside those of 4.0.0. The relay alone delivered 10 of 10 texts, and none to a phone that was revoked while it was down.
  It gave no receipt and no `delivered`, confirmed no revocation, and kept its cell from settling. It took a renewal, since the vault is overwritten in place.
- **The same in the simulation:** 900 seeds of 40 random steps each, with restarts on failing disks, renewals, a burn and a revocation, under all its checks.
- **Power cuts:** 26 of a whole cell on ext4, and 26 on XFS, by shutting the file systems down unsynced, under load and as soon as 30 ms after a start. All 3,079 and 3,370 texts came in order, with their sender off, and nothing was set aside.
- A running relay that loses `data/trust/` keeps its version. Another network's roster is refused, also if `start.roster` is gone too.
- `doctor` on a bridge and over a lender called no dead link healthy. The signer's list of earlier changes was only read, and skips discarded rosters.

## Left as it is

- **A text of several MiB that arrived on a disk without inodes cannot be erased while the disk has no bytes either.** That is no loss: it is hidden, the deletion fails and says so, and it is done once there is room.
  Refusing such a text would hold up all later mail. The threat model states it.
- A relay whose store takes no writes gives no status, so `status` says that it "does not answer". Only its `/health` and its log name the disk.
- A relay on a read-only file system does not start, as in 4.0.0.
- A relay that has lost both `data/trust/` and `start.roster`, and is given another network's roster, stops but keeps that roster. Both must be deleted again.
- `doctor` needs a running 4.0.0 on a bridge to be restarted, and says so.

## The checks that had changed

| Check | Judgement |
| --- | --- |
| `haste_test.go`, `burns_in_a_row_test.go`, `move_verdicts_test.go` | As strict: they now assert the excuse where they asserted the verdict. The first two fail with the old rule put back. |
| `TestAnUnnoticedRollbackMakesNoSilentRelaySafeToDestroy` | `Lossy` turns off only the audit that the stated limit breaks. It still demands the message, and fails with the old rule. |
| `TestAnOldCopyIsFoundOutThoughItLacksOnlyTheLastMomentsMail` | Its own assertion had become empty, since no silent relay is safe to destroy, and only the audit was left. It now also demands that the burned relay is waited for. |
| The copy-on-write test | It replaces a demand that cannot be met, and checks the error and the later erasure across a cut. |
| `noted_test.go` | Sound, but every test passed with the check taken out of the command. `bridges-half.txtar` now covers that with real gates. |
| `known_silence_test.go` | Two expected failures became a stated limit, with a proof. Nothing measures any longer how often a break shows a bridge. |
| `operate.txtar` | As strict, and fails without the list of earlier changes. |

The tests of interim answers, the socket's fallback, attachments' inodes, an unsupported file system and a file that was not kept each failed with their fix taken out.
