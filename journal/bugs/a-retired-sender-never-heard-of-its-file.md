# A sender whose enroller was retired did not learn that its file had come

**Who found it.** The simulation: `Random` 51030329 at 3b067dbd.

**How it showed.** A message with files was saved, and its sender's enroller was then retired. The recipient took all of it, but the sender did not show it as `delivered`.

**Cause.** A sender that has missed a claim's ack learns of it by offering the claim again. The owners refused that offer, as they refuse any upload from such a sender, before they looked for the ack.

**Fix.** They show it the acks first, and still take nothing from it (`takeOffer` in `relay/claims`). The seed passes with that at its commit.

**Cost.** None.

**Test.** `TestASenderWhoseEnrollerIsRetiredLearnsThatItsFileHasCome`.
