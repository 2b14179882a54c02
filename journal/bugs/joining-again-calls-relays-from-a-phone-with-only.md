# Joining again calls relays from a phone that has `--only`

**Who found it.** An independent test of bridges.

**The promise.** A device that was dealt with `--only` sends no packet towards a relay, and a copy of its deal "survives any damage to its store" (`bridges.md`).
The stated limit on invitations is for a phone that does not know of its `--only`, and this one does.

**How it shows.** A phone that joined by invitation loses `mail.db`, and is told to join again. `join --invite` then calls the relays directly. Afterwards `status` says that it never does.

**Cause.** `JoinByInvitationWith` in `device/join.go` takes its routes from `--bridge` alone, and does not read the folder's `deal`.

**Script.** `cases/bug-ops-joining-again-calls-relays-from-a-phone-with-only`.

**Fix.** If the folder's `deal` forbids direct calls, an invitation goes only through its bridges and those of `--bridge`.

**Test.** `TestAnInvitationGoesOnlyByTheBridgesThatAFolderIsHeldTo`.

**Left.** If both copies of `deal` are deleted by hand while `mail.db` still has `--only`, an invitation without `--bridge` calls relays directly. The next start writes those files again.
