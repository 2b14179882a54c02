# Two needless waits in a camp

**How it showed.** In the independent test of camps, before any release. Each nearby message from a restored phone took 55 s. And a swap took 15 s for a while after each start, where packets to the relays vanish.

**Cause.** Each letter after a break waited for the owners by itself, since a camp's letters are all marked `again`. A swap waited for dials that had neither failed nor succeeded, however old they were.

**Fix.** A nearby letter that has waited in vain stands in for the rest of its box: 64 letters, or until either end restarts. A swap does not wait once the device counts itself as cut off.

**Test.** `TestNearbyMailOfARestoredPhoneWaitsForRelaysOnlyOnce`, `TestPouchSwapDoesNotWaitAgainForRelaysThatStaySilent`.
