# A recovery shows a standby's repeat twice

Open. Release 3.0.0 has no `recover`.

**Who found it.** An independent test of backups.

**How it shows.** An order is sent under `--id`, and repeated on a standby. Its recipient is replaced, and runs `recover`. The order is in his inbox twice, and neither is marked `may_repeat`.
So it is if the repeat went to the new phone, and only the first is recovered.

**Cause.** `Leftover.Take` in `endpoint/inbox/leftovers.go` does not ask `absorbResend`, as `decide` does.

**Script.** `cases/bug-ops-recover-shows-a-standbys-repeat-twice`.
