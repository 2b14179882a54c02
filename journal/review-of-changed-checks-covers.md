# The checks that changed with the loads under all faults

An excuse had once hidden a real loss, so each of these was held against the manual by someone who had not written it. The review was by reading; no fault was planted for it.

| Check | Verdict |
| --- | --- |
| `went_with_a_restore`, and `fell_in_a_gap` for orders | Taken back, since [the loss is fixed](bugs/a-restore-gave-up-a-saved-file.md). They now hold only for a text that was taken during an upgrade from 4.0.0. |
| `is_erased_with_its_post` | Kept. `delete` fails only if a text has to stay, and a copy for a name without a device is blanked at once. Another rule still fails if its text can be read. |
| `had_file` | Kept. `complete` is the phone's word that the file is on its disk, and every file that is read is compared. |
| `may_hold_a_void_card` | Kept. It allows only that a sender does not say `protected`, until it has written again. |
| A cancelled text that comes `late` | Kept. It needs the same cause as one in its turn: a cancel that had no time to leave. |
| `is_file_of_given_up_text`, for an erased text | Kept. It requires that the message was never `saved`, and that both ends say so. |
| `TestHouseholds`: marked mail from before a card may be out of order | Kept, as the manual has it. It does not ask that the owners were down. `TestANewDeviceGetsHundredsOfUntakenMessagesInOrder` holds the order when they are up. |
| `TestAStandbyThatReadsItsCellmatesLateSendsFewNotices` | Kept. It leaves out only the second copy of a key's mark, which no notice causes. |
| `TestAMessageThatComesAgainForItsFileIsLateBehindRecoveredMail` | Kept. Its owners now act as those of 4.0.0, and it asserts the same. |
| A mender is not waited for if two sure owners lack the body | Kept. To be wrong it takes a liar and a second owner's failing disk, which is two faults in a cell. |

## Changed with that fix

These [have since been reviewed](review-of-changed-checks-5.0.0.md#from-eea79241-to-5a5de8f3).

| Check | Change |
| --- | --- |
| `came_for_files`, and `cameForFiles` in the simulation | A folder that went back may show a message again, outside its sender's order. It needs both marks, a gap, and a file that was still open. |
| `name_textless`, and `showsText` in the simulation | Such a message, or a recovered one, may lack its long text. |
| `had_no_cell` | A repeat at a new phone needs no mark if the whole cell was down from when the old one took it until that ended (seed 1020104). The threat model says so, and no relay could know. |
| `TestARestoredRecipientSaysWhichPhotoItMissed` | It required the loss. `TestARestoredPhoneGivesUpAFileWhoseLetterIsGone` asserts the same of owners that have no cover. |
| Two tests of dead copies in `internal/relay` | The living copy must now fetch the file, within the time in which it had to give it up. |
