# A file was called saved though the owners lacked its key

It broke promise 2. Rows K6 and K8, and the scripts `v5-files-bad-page-saves-a-file-without-its-key` and `-file-sent-again-to-a-new-cell-has-no-key`.

**Who found it.** `Fickle` 83000281, an independent test of saved attachments, and a reading of the journal's own "what remains".

**How it showed.** The owners held a saved file and no letter with its key. A restore of the recipient then lost it.

| Cause | Fix |
| --- | --- |
| A sender whose stored letter was damaged passed for one of 4.0.0, of whom owners ask no letter. | She never says that she has none. She seals the message again, and if she cannot, gets no receipt. |
| A sender offered the letter only until the file was first saved, so new owners got none. | She shows it to any owner that lacks it, until the claim is answered. |
| K6: a cellmate was handed a claim without its letter, which it had just deleted at the text's ack. | The letter goes with every offer of a claim that the peer has yet to admit. |
| K8: an ack with no date had an owner keep the letter with the latest date, which a thief of the sender's key can choose. | The claim's date decides. A thief's cover is refused by the restored phone, and the sender's or a cellmate's takes its place. |

**Cost.** A claim that waits for over 5 s takes its letter, of at most 4 KiB, to each cellmate until that has admitted it. Our first try sent it with every offer, and a refill of 1,024 small files then took 315 s. It now takes 153 s, and took 150 s before.
An offer takes one more byte. A saved file's offers carry the letter only when an owner asks.

**What remains of K8** is [open](a-thiefs-letter-that-comes-first.md). A thief who gets a rival with the same date to all three owners before the true letter and its claim must have a relay's help too, since only a relay sees the id that early.
If the sender is then gone as well, the restored phone has a gap and no file. An owner cannot tell which letter opens, and the ack's signed text cannot name it without a new form of answer.

**Tests.** `TestAFileIsSavedOnlyWithItsKeyThoughItsSendersDiskHasLostTheLetter`, `TestASavedFileThatGoesUpAgainToNewOwnersTakesItsKeyAlong`,
`TestACellmateThatIsHandedAClaimGetsItsKeyThoughItHasDeletedTheLetter` and `TestAnAckWithoutADateLeavesTheLetterThatTheClaimNames`.
