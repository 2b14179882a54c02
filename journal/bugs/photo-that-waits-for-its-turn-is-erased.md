# A photo that waits for its turn in a pouch is erased

**Who found it.** An independent test of camps, with `cases/bug-ways-photo-that-waits-for-its-turn-is-erased`.

**The promise.** Files of up to 512 KiB that do not all fit in a pouch "take turns" (POU-4). A file shows as `lost` only if its sender is lost (ATT-8).

**How it showed.** A member sent three timed messages, each with a photo of 400 kB, and the stick went every five days. The first pouch took three texts and two photos. After 72 hours the recipient showed the
third photo as `lost`, and half a day later erased its message. The next pouch brought that photo in vain, and its sender saw `delivered`.

**Cause.** `packing.addMail` adds a fresh claim only if its blob fits too. The owners so have the letter and no claim, which the recipient takes for a lost sender.
[The earlier fix](a-file-that-waited-in-a-camp-was-given-up.md) covers only files that are too large for any pouch.

**Fix.** A new letter sets room aside for all its claims, and they go in ahead of any file. Each later pouch with room to spare offers them again, which keeps them for 30 more days.

**Cost.** A pouch that is full of letters with files holds fewer of them.

**Not chosen.** Putting every open claim first would let the claims of a few posts to large teams keep their own photos out for good.

**Test.** `TestAFileThatAwaitsItsTurnInAPouchIsNotGivenUp`.
