# One answered claim made a shared file look lost

`Harsh`, seed 3035502. Three messages named one file. A lost copy of the recipient's store had declined it for the first, so it was rightly shown as `lost`.
The second message then came with a claim of its own, and showed the file as `lost` too. That also started the message's timer.

**Cause.** The wait for a file is kept for its blob, and a new message joined a wait that had ended.

**Fix.** Each message that names a file begins that wait again.

**Test.** `TestALostStoresAnswerToOneClaimDoesNotLoseTheFileOfTheNextMessage`.
