# The page lost sight of a roll call's end, and of calls for help

P6, P14. Found by an independent test of the pages in a browser.

**How it showed.** An order that was closed without a word read as current until a reload (P6). Closing hid two calls for help with no warning, her own call went behind
"Show more", and a closed roll call pushed open ones out (P14).

**Cause.** A roll call's event redrew only the top of the page, where all rows competed for two places.

**Fix.** A change of state redraws the list and the conversation. Up to six calls for help have places of their own, with those of ended roll calls last. Closing and deleting say how many need help.

**Cost.** The rows can take more of a phone's screen.

**Tests.** `TestAnOrderSaysAtOnceThatItIsOver`, `TestACallForHelpStaysInSightAtBothEnds`.
