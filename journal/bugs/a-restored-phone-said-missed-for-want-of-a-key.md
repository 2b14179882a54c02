# A restored phone said "missed" of a file whose key it only lacked

It broke promise 2. Rows K4 and K12, and the scripts `v5-files-key-mark-costs-a-restored-phone-its-file`, `-restored-phone-gives-up-a-resent-file`,
`-restored-phone-gives-up-files-that-wait-for-room` and `-disowning-and-a-restore-cost-a-saved-file`.

**Who found it.** `Random` 83000068, and an independent test of saved attachments.

**How it showed.** A phone was restored to before a text with a file. It answered "missed", and the owners deleted the file. Its sender, still connected, showed `delivered` and `lost`.

**Cause.** Four paths took "I cannot open it now" for "it can never be had":

| The phone | Now |
| --- | --- |
| Hid a message because the owners had its key mark, and gave up the files of whatever it hid. | A message with a file is shown, marked `may_repeat`. |
| Counted two notices without a cover as proof, though owners that have no room for a claim send such notices. | It waits for a cover. |
| Took a cover whose card it could not check yet for a false one. | It asks again at the next notice, and an owner gives none until an enroller vouches for the sender. |
| Gave up when its backup lacked the letter's key. | It refuses the cover, and the sender seals another. |

**Fix.** [A phone that lacks a key leaves the claim open](../a-missing-key-leaves-the-claim-open.md). That entry has the cost.

K12 had three saved files that were never fetched, whose records are gone. The first two paths would look just so. The simulation now fails any "missed" of a file that was not declined, and demands every saved file of a restored phone.

**Tests.** `TestAKeyMarkDoesNotHideAMessageWithAFile`, `TestARestoredPhoneKeepsAFileOpenUntilItsOwnersHaveTheLetter`, `TestASenderSealsAMessageAgainForARestoredPhoneThatLacksItsKey`
and `TestBothEndsAreToldOfAFileWhoseErasedMessageARestoredPhoneCannotOpen`. They replace two tests that required the phone to give up.
