# A shorter manual

**Problem.** The manual (`cat README.md docs/*.md | wc -w`) had grown from 69,949 words at 4.0.0 to 82,268. Each bug fix had added a sentence about
its own corner, so the pages for users read as lists of exceptions, and `protocol.md` retold the code's tuning in words that only its authors knew.

| Option | Result |
| --- | --- |
| Squeeze each sentence | Not tried. The pages were already too dense to follow. |
| Move the developers' pages out of `docs/` | It would have met the count, and made nothing shorter. |
| Keep the rule, the limit and what to do, and cut how the code handles each corner | Chosen. It took out about 15,500 words. |

Most came from `protocol.md` (8,549 words before, about 4,400 after), `threat-model.md`, `devices.md`, `operating.md`, `relay.md` and `camps.md`.

**Not all of that text is gone.** Where a passage gave a reason or a detail that still held, it was copied to the entry of its decision, under
"Details that … gave until 5.0.0". Those copies have about 12,000 words, of which the manual still says a part more briefly. Nobody keeps them up to date.

**A wrong turn.** The first pass also cut limits and wire formats that only the manual had gathered, such as a relay's limits on tunnels and
hand-offs. The main ones were put back.

**The pilot's page** was checked once with the runbooks' rehearsal, on loopback: day one with its inventory, the web app's site, 50 people joining, a renewal, a roll call,
a burn, a lost phone and a second cell. 47 of the people joined by the library call that a browser makes. The page has no test of its own.

**Not checked.** No newcomer has yet worked from the shorter pages.
