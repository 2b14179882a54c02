# The desk took a person's name for one device's

**Who found it.** A review of the design, and independent tests of the operator's tools.

**How it showed.** `bridges deal --only` missed her laptop. `withdraw` left her laptop's invitation, and `leavers --revoke` her duty device. `republish` said "revoked" while a laptop
that another desk had added went on reading. A second `add-device --duty --for` gave one dispatcher's invitation to another. `invite --replace` said nothing of her other device.

**Cause.** Five commands had three ideas of which names are hers, and a failed revocation noted only the names that the ledger knew.

**Fix.** `Desk.People` gives all her slots, invitations and duty devices. `RevokePeople` notes the person with its first signature, and calls her revoked only when a read after its writes finds nothing.
`add-device` and `enrol --another` store their notice and then read her again. A seat's open invitation is one dispatcher's. [The design](../what-desks-share.md) has the options.

**Cost.** Two more reads for each revocation. `revoke NAME` now also ends her duty device. While a cell is down, it fails for those whose next slot is there, as it did.

**Tests.** `internal/operator/desk/people_test.go` and `races_test.go`, `people.txtar`, and the people of `TestOffice`.

**Scripts.** `v5-review-only-bridges-misses-her-laptop`, `v5-review-withdraw-leaves-her-laptops-invitation`, `v5-review-revoking-a-dispatcher-spares-his-desk`, `v5-review-a-leaver-keeps-his-dispatchers-device`,
`v5-ops-a-finished-revocation-leaves-her-laptop-working`, `v5-use-two-duty-invitations-swap-their-dispatchers`, `v5-use-replace-says-nothing-of-her-other-device`.
