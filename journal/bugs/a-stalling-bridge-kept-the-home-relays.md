# A bridge that stalled kept a phone from its home relays

**Found by** the simulation: `Random` 92002684, at 17cefac5. Saved mail had not arrived after two minutes, though two of the phone's three bridges were honest.

**Cause.** The seized bridge let the handshakes with the home relays through, and nothing more. When it failed its trial, those links stayed open for another 30 s. So the next bridge was not tried
for them, failed its own trial, and the seized one came first again. The first guess, a full mailbox, was wrong.

**Fix.** A way that fails its trial loses its home links that were never welcomed, as it already lost its guests. That holds for each of several ways that fail together, and not just the last.
Sparing links that were younger than a dial's grace left the seed failing. With this fix alone, it passes at 17cefac5.

**Test.** `TestABridgeThatStallsLosesItsLinksWithItsTrial`.
