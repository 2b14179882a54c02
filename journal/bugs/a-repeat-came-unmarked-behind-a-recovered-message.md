# A repeat passed for in order behind a recovered message

**Who found it.** The simulation: `Random` 51010434 at 34373b38.

**How it showed.** A new phone recovered a message from its predecessor's backup, since its file had yet to come. The sender then gave an earlier message again.
That came second, marked `may_repeat`, but neither `late` nor `order_unknown`.

**Cause.** A message from a backup has no letter, so it did not move its name's tip. The next letter passed for the name's first, whose place needs no proof.

**Fix.** The name's tip moves to the backup's (`moveTipToBackup`). A letter is then in order only if it names that tip, or if relays timed it later.
An earlier one is `late` if the recovered message was the backup's last, and otherwise `order_unknown`.

**Cost.** If no relay timed the backup's last message, recovered mail that does not name it is marked `order_unknown`.

**Test.** `TestARepeatIsLateBehindAMessageFromAFormerPhonesBackup`.

## Two faults of the checks, from the same sweep

| Seed | What happened | Change to the check | Test |
| --- | --- | --- | --- |
| `Harsh` 51010051 | A lost phone took a message after its backup, and its file was never acknowledged. The new phone recovered the next message. The sender then gave the first again, which was marked `late` and `may_repeat`. | Both marks are true, and a recovery cannot wait for a sender that may be gone. `read` allowed such a repeat only from a restored sender. It now also allows it behind a recovered message, with both marks. | `TestAMessageThatComesAgainForItsFileIsLateBehindRecoveredMail` |
| `Fickle` 51010457 | A garbled letter gave a true gap. A liar had first pushed it under another sender's name, and the check had noted it under that name. | The check now counts only the letter itself, by its hash. | `TestAGarbledTextLeavesAGapThoughALiarFirstRenamesItsSender` |

With these changes and the fix, all three seeds pass at that commit. `Journeys` 51010610 is [a bug of its own](a-text-given-up-is-overtaken-in-a-camp.md).
