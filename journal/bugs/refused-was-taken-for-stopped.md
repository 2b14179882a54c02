# A refused connection was taken for a stopped relay

Covers K15, and the known issue "A rejecting firewall looks like a stopped relay".

**Who found it.** It was a stated limit. An independent test of the desk then showed it for a replacement too.

**How it showed.** One home relay ran behind a firewall that rejected the desk and its cellmates, and let the phone through. `revoke` and
`enrol --replace` exited 0, and that relay went on serving the phone.

**Cause.** The desk took a refused connection for proof that nothing listens. Nothing that it can see tells the two apart.

**Fix.** The exception is gone. A command that ends a key exits 0 only if all three home relays have shown the record. With two it still does all its
work: they cut the phone off, the pass is written, and the third copies the record when it can. It then exits 1 and names that relay.

**Cost.** While a home relay is merely stopped, `revoke`, `leavers --revoke` and `enrol --replace` exit 1, and so do `adopt` and `republish` if they
cut a device off. `revoke --json` prints no line for such a name. A script that must go on has to look for the pass.
Scripts that need exit 0 beside a stopped relay stop in their set-up: [the changed lines](../changed-scripts.md).

**Failed attempts.** The same fix was [taken back once](replaced-was-not-true.md) for their sake. Asking the cellmates does not help, since the firewall
refuses them too. A relay that stops delivering when it hears no cellmate would make exit 0 true, but one honest relay could then deliver nothing.

**Found by an independent test of the fix.**
- `wrong-revoke-counts-a-relay-that-is-not-yours`: the third confirmation could be a thief's relay's. It now needs the operator's own roster, as the first two did, so after another desk's burn `revoke`
  exits 1 until `status --accept`. `TestAnOwnerThatTheOperatorDoesNotKnowConfirmsNothing` shows it.
- `leavers --revoke` at another desk took a revocation that two owners had for done. It now fails while an owner does not show an earlier one, so also whenever a relay is down that is home to a past leaver.

**Tests.** `TestRevokeFailsForAnOwnerBehindAFirewallThatRejects`, `TestALostPhoneIsRevokedAndReplacedWhileAnOwnerIsStopped` and `leavers.txtar`.
In the `Office` sequences every relay that is out of reach now refuses. They still hold a revocation beside a relay that was truly stopped to the promise of exit 0.
