# A second merge brought a loss back

**How it showed.** Two relays ran on blank volumes, got their own back, and merged the blank ones twice. All mail arrived, but both reported a lost store until it was written off.

**Cause.** The blank volume's store had noted a loss: it lacked the first. The first merge saw that the two together lacked nothing. The second took the later of the two stores' losses.

**Fix.** A store whose every stamp the relay already has brings no loss with it. That also covers a backup from a time when the relay was still being refilled.

**Also.** A merge of only attachments said that nothing was left to merge. It now names the folder.

**Tests.** `TestMailSavedOnNewDisksIsMissedUntilTheyAreMerged` and `TestAMergeNamesAFolderOfAttachmentsThatItHasTaken` in `internal/relay/daemon`.
