# One dead relay stopped a recovery

**Found** by an independent test of [the new command](a-new-phone-could-not-open-saved-mail.md), before any release had it.

**How it showed.** With one home relay down, `recover` got nothing for three minutes and failed, once a roster had been published (`cases/bug-mail-one-dead-relay-stops-a-recovery`).

**Cause.** An owner gave a former phone's letters only once it had all answers. That needs both its cellmates afresh under each roster, and has no time limit.

**Fix.** It holds them back only while its takeover of letters is under way. If that has ended unproved, it gives what it has, and says that it is unsure. So does the command, which then exits with 1.

**Cost.** One flag in the frame.

**Tests.** `TestARecoveryNeedsNoWordFromADeadRelay`, `TestARecoveryIsUnsureWhileTheFormerOwnersAreDown`.
