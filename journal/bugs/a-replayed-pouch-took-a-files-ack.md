# A replayed pouch took a file's ack from a live link

**How it showed.** A file stayed `saved` until its sender's next poll, which can be hours away for a recipient who was long absent.

**Cause.** A claim had one way back to its sender, and any offer replaced it. Letters had been guarded against this, and claims had not.

**Fix.** A claim keeps a pouch's way back apart from a link's, and its ack takes both. A pouch gets no receipt for a claim, which it never used.

**Test.** `TestPouchReplayedTakesNoAckOfAFileFromALiveLink`.
