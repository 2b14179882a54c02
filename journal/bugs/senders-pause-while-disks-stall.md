# Busy senders paused while a cell's disks stalled together

Fixed. It was a cost of [holding acks for the disk](an-ack-reached-its-sender-before-any-disk.md).

**Who found it.** `TestACellKeepsItsRateWhenAllItsSyncsGetSlow`, in which one sync in 32 took up to 3 s by chance.

**How it showed.** With all three disks taking 3 s, at 2,000 texts a second, the cell fell 14.8 s behind. The test allows 1 s.

**Cause.** A sender's window opened only for two receipts or an ack, and both wait for a disk. A larger window still left it 5.5 s behind.

**Fix.** An owner whose sync has taken 250 ms sends `Syncing` for each further letter, with a MAC. Once two owners have, the letter leaves the window, and is not tried again for up to 5 s.
That never counts as a receipt. The limit keeps an entry relay from using it to withhold receipts for long, so **senders still pause in a stall of over 5 s.** Letters of a bundle get no such word.

**Wrong guesses.**

- Only letters that wait got the word at first, and the cell fell 1.5 s behind. Most were already acknowledged, and their acks were waiting for the disk.
- A sender that no longer timed the late receipts went on sending a copy of every text. `TestSlowRelaysAreNotSentACopyOfEveryText` caught that.
- Inside a `Return`, an entry relay of 4.0.0 would have counted the frame as the owner's one answer, and dropped the receipt.

**Tests.** That test with two and with three stalled disks, `TestMailThatOnlyStalledDisksHadIsNotSavedAndGoesAgain` and `TestAnEntryRelayCannotHoldMailBackWithWordOfSlowDisks`.
