# The simulation demanded `delivered` after a copy's answer was lost with its cell

**Who found it.** `Harsh` 52720235, near a2bbdefe.

**How it showed.** A running copy took three messages and their files. Its whole cell was destroyed with its answers, and later the copy was too. The messages stayed `saved`, and the check wanted them `delivered` in two minutes.

**Cause.** The check was wrong. For a day the other device cannot tell that copy from one that sleeps, so it [must not give up those files](a-standby-gave-up-the-first-laptops-file.md).
`leavesFileToCopy` allowed that if the copy's answer had reached no disk, but not if a lost cell had taken it.

**Fix.** It allows both. The product is unchanged.

**Test.** `TestAMessageStaysSavedIfACopysAnswerForItsFileWasLostWithTheCell`.
