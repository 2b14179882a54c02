# A new text waits for the receipts of a backlog that pouches have posted

Fixed. Release 3.0.0 does not have it.

**Who found it.** An independent test of [receipts for each letter](receipts-for-later-letters-saved-an-earlier-one.md).

**How it shows.** Pouches have posted 600 texts to someone who is away, and their sender then gets a link of 16 kbit/s. Her next text reaches its owners, but stays `queued`
for 70 to 90 s, so `send --timeout 60s` exits with 4. The link carries 285 kB. With 3.0.0 it takes 5 s, and 41 kB.

**Cause.** `askForReceipts` sends one offer for each earlier letter, and `confirm` passes letters only in order.

**Fix.** A letter with two receipts of its own is saved at once, unless a large body before it is not. The send now takes 9 s. The backlog's receipts still cost their bytes.

**Test.** `TestSavedTakesTwoOwnersReceiptsForEachLetter`.

**Script.** `cases/bug-ways-text-waits-for-a-posted-backlogs-receipts`.
