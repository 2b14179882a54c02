# A restored desk brings back a withdrawn display name

Open. `cases/bug-ops-restored-desk-brings-back-a-withdrawn-name` shows it.

**Who found it.** An independent test of the desk.

**How it shows.** A display name is withdrawn, and the desk is then restored from an earlier backup. `enrol --replace`
there signs the old display name for the new phone, without a word, and colleagues see it as the desk's.

**Cause.** `command.enrol` in `operator/desk/enrol.go` signs `entry.displayName` even if the relays show a nameplate
that is newer than `entry.namedAt`.
