# A replacement, or a refill, succeeded while the old phone worked

Covers two known issues, `wrong-republish-with-an-empty-ledger-says-done`, the lead that `enrol --replace` went by a thief's relays, and a second attempt at K15 and K40.

**Who found it.** Independent tests of the desk.

**How it showed.** `enrol --replace` exited 0 while a home relay that was cut off served the old phone, or when only a thief's relays had heard of it. After the only cell was lost, the first desk's
`republish` let in a phone that another desk had revoked. With an empty ledger it exited 0 having refilled nothing.

**Cause.** Only `revoke` asked who had confirmed. A relay took one desk's records for all that there are, and the desk did not look at what came of its refill.

**Fix.**
- `enrol --replace` and `adopt` have the rule of `revoke`. The pass is written, and the exit status is 1. `redeem` says that the old device may still work, and replaces none on the word of unknown relays.
- A relay that has no witness waits for the desk of every enroller, or for the operator's word (`republish --last-desk`), which travels in the `Complete` flag that a desk had left unset.
  A retired desk's `republish` repeats all its ends. The desk then checks that some cell has caught up.

**Cost.** A replacement waits one more patience for a silent owner. A network that has lost every record delivers nothing until each desk has written the old relays off and republished, and all but the last wait 30 s and warn.
A relay that restarts meanwhile must hear from them again. Relays of 2.0.0 still go by the first desk. The model of revocation was not run: this only adds to what a relay waits for.

**Tried, and taken back.** Each of these was written, and changed an exit status on which existing scripts rely.
- K15: failing for any owner that has not confirmed. Every `revoke` then fails while one home relay is merely stopped, which breaks `hole-revoked-while-relay-down`. Nothing that the desk sees tells that from a firewall. It was [made later](refused-was-taken-for-stopped.md).
- Asking for `--last-desk` at every refill, which also covers copies of one desk. Every network with one desk then needs the flag to get its mail going. It was [made later](a-desk-took-itself-for-the-last.md).

K40, a refusal of `init` without `--recovery` in scripts too, was weighed and not made, since it stops every script that starts a network without one. It warns there.

**Tests.** `desk/doubt_test.go`, `given.txtar`, and the `Office` sequences, which now take a replacement's exit of 0 as final.
