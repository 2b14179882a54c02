# Unchanged display names use up the room for a revocation

Open. `cases/bug-ops-unchanged-names-use-up-the-room-to-revoke` shows it.

**Who found it.** An independent test of the desk.

**How it shows.** Copies of one desk run `names` in turn with the same list, and each signs every name again. After
1,023 runs, `revoke` and `republish` fail for that name, and the phone goes on getting mail. The error blames a stolen
key. The case takes about a quarter of an hour while it fails, since each run unlocks the key.

**Cause.** `SetDisplayNames` in `operator/desk/nameplates.go` signs whenever the newest nameplate is not this folder's
own. `table.hasRoom` in `relay/cards` counts nameplates and revocations against one limit of 1,024 for a name and an
enroller.
