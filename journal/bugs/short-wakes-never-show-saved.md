# Wakes of half a minute may never show mail as saved

**Open.** Id: T12. **Found by** an audit of loosened checks: 35a3fcc7 had lengthened a test's wakes from 28 s to 58 s.

**How it shows.** With wakes of 28 s, nothing shows as `saved` beside a silent mirror at 4 or 8 kbit/s, or beside a silent relay at 4. Beside a silent relay at 8 kbit/s, some wakes miss it with 7 seeds of 10.

**Cause.** Each wake gives the silent their whole time, and waits no longer add up over wakes. That is the guard against [saving on burned relays](short-wakes-saved-on-burned-relays.md), which is the worse fault, so we left it.

**Mended beside a relay.** On a thin link the dial waited for datagrams and for other handshakes, and the proof between the two tries waited for the dial's end. The dial now leaves at once, and the proof is
asked for after 3 s of it. At 8 kbit/s all of 60 seeds pass. At 4 kbit/s the welcome takes 7 s, and two dials 14 more, so most wakes still end a few seconds too soon.

**Beside a mirror, both cannot hold.** `TestAWakeWaitsForAMirrorThatHasComeBackSlow` has a mirror that was silent in earlier wakes answer after 24 s, with a burn. On these links a poll cannot leave before about 5 s.
So at 28 s a device has heard just the same from that mirror as from a silent one, and any rule that shows `saved` for one shows it for the other.

**Tests.** `TestKnownShortWakesShowSavedBesideTheSilent`, and `TestShortWakesOnAThinLinkShowSavedBesideASilentRelay` for what holds.

**T12's other test** is left as it is. `TestMailCrossesSoonAfterALinkReturns` allows 4 slow returns of 32, where it allowed 1 of 8. That is the same share under the same limit, and the sharper test:
if a quarter of all returns were slow, the old one would pass 37% of the time, and this one 7%. If a twentieth were, they would fail 6% and 2% of the time.
