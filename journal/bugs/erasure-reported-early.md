# Erasure was reported before it had happened

Covers trust-wiped-is-said-before-anything-is-erased, trust-repeated-delete-says-done, trust-interrupted-repair-keeps-deleted-mail,
trust-team-with-a-composed-letter-reads-empty, trust-wipe-leaves-files, trust-wipe-beside-the-old-release and trust-wipe-leaves-an-open-app-reading.

**Who found it.** Independent tests of the library, the folder and the commands.

**How it showed.** Mail could be read after `Wiped()` was true, after a second `delete` exited 0, and from a repair's draft. `wipe` exited 0 beside a program that went on.

**Cause.** Each answer rested on an intention: a stopped host, an overlay in memory, a list of files. A team's name changed when it was tidied twice.

**Fix.**
- The keys are destroyed before the device stops. An open device checks for a wipe at each call, and one in the same program is stopped at once.
- `wipe` takes the lock and sweeps again, and fails while another program has the folder.
- A deletion always waits for a sync. A start and each erasure remove a repair's draft.
- A team's name is composed after lower-casing, and one that 2.0.0 stored otherwise is still found.
- Erasure waited for a backup, since that read the main file as it lay. Checkpoints now go on, and first move to memory each page that the backup has yet to read.

**Cost.** One look at the folder for each call. A backup holds up to 256 MiB of such pages, and fails if more change. Files that are deleted meanwhile can't be read,
but keep their room until it ends.

**Left.** An idle device in another program, with no local API, stops only at its next call or write; `wipe` says so.

**Tests.** `faults_test.go` and `team_spelling_test.go` in `device`, `sqlitekv/frozen_test.go`, `TestAWipeIsNotFinishedWhileAProgramHasTheFolder`, and `TestTheDraftOfARepairThatWasCutShortIsRemoved`.
