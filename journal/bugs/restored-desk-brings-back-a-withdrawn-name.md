# A restored desk brings back a withdrawn display name

`cases/bug-ops-restored-desk-brings-back-a-withdrawn-name` showed it.

**Who found it.** An independent test of the desk.

**How it showed.** A display name is withdrawn, and the desk is then restored from an earlier backup. `enrol --replace`
there signs the old display name for the new phone, without a word, and colleagues see it as the desk's.

**Cause.** `command.enrol` in `operator/desk/enrol.go` signs `entry.displayName` even if the relays show a nameplate
that is newer than `entry.namedAt`.

**Fix.** A desk dates each display name that it is given, and signs none for a new phone if the relays show a later nameplate. `enrol` warns of that.

**Cost.** That phone has no display name until `names` is run again. `redeem` leaves it out without a warning.

**Test.** `TestARestoredDeskBringsBackNoWithdrawnDisplayName`.
