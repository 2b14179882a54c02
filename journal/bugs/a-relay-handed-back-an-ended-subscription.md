# A relay handed back a push subscription that was turned off

**Who found it.** An independent test of `HandedWake`.

**How it showed.** A former owner was down during a move. She then turned waking off, and when it came back all three new owners posted to her
again. After a restore that is the former phone, which may be in other hands. Any seated or burned relay could do so on purpose, for 30 days.
A wish that a wrong clock had dated in the future could also displace her present one.

**Cause.** An owner kept nothing of a "stop", so any signed wish was news to it. And it believed a date that had not come yet.

**Fix.** A "stop" stays as a row with no address, for as long as a subscription would, and no handed wish replaces it. Nor does a wish from the future replace any.

**What is left.** A "stop" is not signed, so it is not handed on. An owner that has not met the app since then still takes a replayed wish,
until the app is next opened or the service says that the subscription has ended.

That gives a relay nothing, so we did not sign it. The app also ends the subscription in the browser (`unsubscribe` in `web/app/keeping.js`), so the first post is refused and the owner drops the wish.
A liar that has the wish could post by itself anyway. And a signed "stop" would give it something worse: an old one, handed to new owners, could turn waking off.

**Tests.** `TestAReplayedSubscriptionUndoesNothing` and `TestAFormerOwnerThatWasDownDoesNotTurnWakingOnAgain` in `relay`.
