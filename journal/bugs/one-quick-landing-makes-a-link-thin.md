# One quick landing made a fast link thin

**Who found it.** A scripted test, when an unrelated change moved its draws.

**How it showed.** On a link of 8 Mbit/s and 700 ms, 600 letters of 3 kB went one to a round trip, and so took seven minutes.

**Cause.** The window took the quickest small letter for the link's round trip. One that another relay had already delivered lands at once.
Beside that, every long letter seemed to take many round trips, and only another small letter could correct it.

**Fix.** The round trip counts as a quarter of the retry timeout at least. It costs nothing that was measured.

**Test.** `TestOneLandingThatWasTooQuickMakesNoLinkThin`.
