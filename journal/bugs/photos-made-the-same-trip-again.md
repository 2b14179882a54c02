# Photos made the same trip again

**How it showed.** In the independent test of camps, before any release. Eight photos for a recipient who was away took eight trips, where four would do.

**Cause.** Blobs were drawn by lot, whether or not the relays had them already. A claim went only with its blob, so its ack needed the same luck.

**Fix.** A device notes which blobs were in the pouches that had replies. The others go first, and then the one that went longest ago. Claims of the former always go.

**Test.** `TestPouchesTakePhotosInTurnWhileTheirRecipientIsAway`.
