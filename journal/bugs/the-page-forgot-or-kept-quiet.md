# The page forgot a choice, or said too little

P28, P32, P33, P34. Found by an independent test of the pages.

| Row | How it showed, and why | Fix | Tests |
| --- | --- | --- | --- |
| P28 | The language was kept for one port, and so lost at each start. | A cookie keeps it. | `TestTheLanguageOutlastsARestart` |
| P32 | A quote had only a text, and otherwise read "Message". | It has its first file and whether it is a place. | `TestAPlaceThatIsAttachedAgainCompletesItsDraftAndIsQuotedAsOne` |
| P33 | No new member was looked up, no right to post was checked before an offer, and "Who has it" read only the team's names. | Each is. | `TestAMistypedMemberIsPointedOut`, `TestSomeoneWhoCannotPostIsOfferedNoReplyOrRollCall` |
| P34 | Only the device knew the limits on files. A row took the focus, and two buttons gave no sign. | The composer checks first, the field gets the focus, and both answer. | `TestFilesPastTheLimitsAreRefusedBeforeTheSend`, `TestATableFindsDisplayNamesAndSaysWhatItHasDone`, `TestCopyingACampsCodeGivesASign` |

**Cost.** Other servers on loopback are sent the language's cookie.
