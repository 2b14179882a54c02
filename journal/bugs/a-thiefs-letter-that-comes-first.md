# A thief's letter that comes first takes a saved file's key away

**Open.** It breaks promise 2, and is what remains of K8. A review of [an earlier fix](a-thief-replaced-a-saved-files-letter.md) found it.

**How it shows.** A sender's relay holds back her letter and its claim, and shows them to a thief of her key. He offers the claim to all three owners with a rival letter of the same id and date.
Her own letter then comes, and the message is `saved`. The recipient takes the text and puts the file off, and no owner keeps the letter with the file's key. If the sender is gone, a phone that is restored from before the text can never open the file.
This was shown only in the simulation.

**Cause.** An owner keeps the letter that came first as the file's cover, and cannot tell which one opens. An ack names only an id and a date, which both letters have.

| Try | Result |
| --- | --- |
| The first letter stays | Built. It stops a thief who comes second. |
| [The claim's date decides, and a refused cover gives way](a-file-was-saved-without-its-key.md) | Built. It stops a rival with another date, and mends this case if the sender is still there. |
| Keep every letter with that id | Not built. No quota counts covers, and a claim is handed on with one. |
| Keep a few, and give no receipt past those | Not built. It passes the test, but a lying relay can show the true letter to one owner alone. The others then have only the thief's, and the text's ack. |
| The claim's receipt names the cover | Not built. The sender must go on taking plain receipts from owners of 5.0.0, and a lying entry relay can ask any owner for one. |
| The claim names the letter | Not possible beside 5.0.0, whose owners refuse a claim with any further signed field. |
| The recipient keeps the letter, and gives it back to an owner that has another | Not built. It leaves the seconds between her ack and the owner's notice, and puts every such letter on her disk. |
| The ack names the letter | Not built. It needs a new form of answer. |

The thief has all that the sender has, so only the recipient can say which letter is true, or else the sender must be shown which one is kept. Both need a signed text that 5.0.0 would refuse.
So the fix is a claim that names its letter's digest, which owners hold only beside that very letter. A roster line can turn it on once every relay is upgraded, as for letters to many. Until then the restored phone names a gap.

**Test.** `TestKnownAThiefWhoComesFirstCannotReplaceASavedFilesLetter`. It passes without the thief's offer.
