# Thin phones of a retired cell missed the minute, or never connected again

**Who found it.** An independent run of 40,000 devices. A script then showed it with 400 phones at 2 kbit/s, which are kept from rosters for 100 s while a cell is retired: 34 misses, and 4 phones that never got the roster.

**Cause.** Every relay claimed a roster, and no piece came. Three things followed.

- The search kept all 57 claims, each for three rounds. That is 500 s of the link, and the device's other bytes were dropped behind it.
- The relays had a second roster by then. Each piece that came belonged to another update than its claim, and was thrown away.
- A relay whose roster had not come was shunned as a liar, for 48 s, then 192 s, and up to six hours.

**Fix.** A claim is given up after 40 s in which no relay has brought a piece. A piece of another update has the claims like it asked again. Only a roster that was false has its relay shunned.
One that did not come is asked for again in each minute, [within a fifth of the link](../a-thin-links-own-bytes.md). The script passes.

The same devices on quick links kept a guest for every relay that claimed the roster. Beyond four, those are now closed once they have had time for a lost packet. The mean fell from 10.7 links to 5.1.

**Tests.** `internal/endpoint/steady_link_test.go`, and `TestClaimsThatBringNothingAreFollowedUpWithinAShareOfTheLink`.
