# Short wakes never showed mail as saved (T12)

**Found by** an audit of loosened checks: 35a3fcc7 had lengthened a test's wakes from 28 s to 58 s.

**How it showed.** With wakes of 28 s, nothing ever showed as `saved` beside a silent mirror, or beside a silent relay at 4 kbit/s. With wakes of 10 s, one dead relay was enough on any link.

**Cause.** Each wake gave the silent their whole time afresh. That was the guard against [saving on burned relays](short-wakes-saved-on-burned-relays.md), where a mirror's earlier silence had shortened the wait of later mail.

**Fix.** The wait now belongs to the message (`endpoint/fresh/tally.go`). The store keeps a tally of the time spent searching on a link that worked, and a message notes it once it has all its receipts. It shows as saved when:

- the tally has grown by 40 s, under the same roster and with the same letter,
- the present wake has tried every relay and mirror, and a proof has then shown that its link works, and
- that wake has waited nearly as long as the last one could.

**A wrong guess.** The first draft lacked the third rule. The simulation's check caught it showing `saved` after 6 s of a long wake, while a mirror with a burn needed 24 s.

**What cannot be had.** A message cannot be saved beside a silent mirror within the short wake that sends it. `TestAWakeWaitsForAMirrorThatHasComeBackSlow` has a mirror answer after 24 s, with a burn, and on a thin link a poll
cannot leave before about 5 s. So at 28 s a device has heard just the same from that mirror as from a silent one. The test that was expected to fail asked for just that, and its successor asks for a stated number of wakes.
For the same reason, a server that is slower than all of a phone's wakes counts as no path.

**Cost.** A row is written each second while mail waits for a silent server, and once more for each such message. A new roster begins the wait again, unless one wake completes it.

**Also mended.** On a thin link the dial to a silent relay leaves at once, and the proof is asked for after 3 s of it. A phone that was frozen no longer pauses its visits once the roll is answered.

**Tests.** `TestShortWakesAddUpToSavedBesideTheSilent` and `TestShortWakesOnAThinLinkShowSavedBesideASilentRelay`. `TestAnEarlierMessagesWaitDoesNotShortenThatOfALaterOne` and
`TestAMessageWhoseWaitIsNearlyOverStillNeedsItsWakesSearch` hold the other side. The simulation counts the 40 s by its own clock.

**T12's other test** is left as it is. `TestMailCrossesSoonAfterALinkReturns` allows 4 slow returns of 32, where it allowed 1 of 8. That is the same share under the same limit, and the sharper test:
if a quarter of all returns were slow, the old one would pass 37% of the time, and this one 7%. If a twentieth were, they would fail 6% and 2% of the time.
