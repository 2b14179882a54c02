# A thief's deal outlasted his key

**Who found it.** An independent test of the operator's tools: `v5-ops-a-thief-of-the-root-keeps-every-device-with-one-deal` and `v5-ops-a-thiefs-bridges-stay-after-a-succession`.

**How it showed.** After one `bridges deal --only` by the root's thief, no phone ever saw the new root, and none warned. Without `--only`, his bridges stayed after the succession, while the true desk said "delivered".
By reading, he could also end a watched phone's `--only`, and his void notes of `--only` still bound every desk.

**Cause.** A device held one deal, and took it whole from any listed enroller. A desk never sent again what it had once delivered.

**Fix.** [Only an enroller that the device knows changes its mode, and a deal is on probation.](../who-may-close-a-way.md) She can end `--only` herself. A desk deals to everyone again under a new root,
and fails if a device has refused a mode.

**Cost.** After a change of enrollers that brings other bridges, `--only` and `--direct` need one link for each person. From such an enroller, a change of mode on a device of 5.0.0 is never confirmed, so `--wait` exits with 4.
A probation can cost three more connections, with 300 bytes each in 30 s. The row of the deal has more fields at its end, and there are rows for the dealers and the replies.

**Tests.** `internal/endpoint/bridges_thief_test.go`, `TestEveryDealIsMadeAgainOnceAfterANewRoot`, `TestAModeThatADeviceHasRefusedIsDealtAgain`, `TestOnlyATrueFormerEnrollersWordForBridgesOutlastsIt`.
