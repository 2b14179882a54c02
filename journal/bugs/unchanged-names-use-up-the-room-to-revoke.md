# Unchanged display names use up the room for a revocation

`cases/bug-ops-unchanged-names-use-up-the-room-to-revoke` showed it.

**Who found it.** An independent test of the desk.

**How it showed.** Copies of one desk run `names` in turn with the same list, and each signs every name again. After
1,023 runs, `revoke` and `republish` fail for that name, and the phone goes on getting mail. The error blames a stolen
key. The case takes about a quarter of an hour while it fails, since each run unlocks the key.

**Cause.** `SetDisplayNames` in `operator/desk/nameplates.go` signs whenever the newest nameplate is not this folder's
own. `table.hasRoom` in `relay/cards` counts nameplates and revocations against one limit of 1,024 for a name and an
enroller.

**Fix.** A relay counts a name's cards and revocations apart from its notices and nameplates. The enroller's share of bytes had the same fault, so they may
pass that by an eighth. A desk now derives a nameplate's ephemeral key from its own key and the plate, so a copy can seal the plate again and see that it is the same.

**Cost.** An enroller may fill 288 MiB of a relay, and not 256. The first `names` after the upgrade signs every name once more. Desks with
different keys still cannot read each other's plates, and sign in turn; a key that both could derive would let relays guess names.

**Tests.** `TestDisplayNamesLeaveRoomForARevocation`, `TestCopiesOfADeskSignADisplayNameOnce`.
