# Two more ways in which a disappearing message went early

Covers mail-saved-file-given-up-while-mailbox-moves.

| Who found it | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| An independent test of the core | A saved file that had been put off for four days was `lost` six seconds after its cell moved, and its message was erased. | The 72 hours ran from the text, and owners that were still being filled counted as lacking it. | They start again when the device first asks other owners in vain. | `TestNewOwnersThatLackASavedFileDoNotMakeItLost` |
| `Harsh` seed 933167, at 0b333fa | A reboot with a clock 50 years ahead erased all timed mail. | A thief's roster was dated 70 years ahead. A clock that is behind the roster was trusted unless it had gone back. | Nor is it trusted if it has leapt by over 31 days. | `TestAClockThatLeapsTowardsAFutureRostersDateErasesNothing` |

**Dropped.** Counting from the first answer that the file is lacking. That answer usually comes while the file is being uploaded, so it says nothing
about a later move. Never letting `lost` start a life would keep such a message for ever.

**Cost.** A file that really is lost shows as pending for up to 72 hours more after a burn.
