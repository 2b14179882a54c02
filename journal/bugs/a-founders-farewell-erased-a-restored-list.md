# A removed founder's farewell erased a restored member's list

Found by the random test of teams, on seed 862612.

**How it showed.** A folder that had been put back got the founder's farewell. It forgot the team, and then took another member's old list as a first one.

**Cause.** Only the founder had signed the backup's list, so her farewell passed for the withdrawal of a list that her new phone had set.

**Fix.** A name's first phone withdraws nothing. It costs nothing.

**A wrong guess.** We first spared lists that wait to be confirmed after a restore. This one was not waiting, and the seed still failed.

**The second fix.** If the team was founded on a later phone, the two messages were the same bytes. A withdrawal is now a signed change that names each change to forget.
A bare farewell erases nothing. Posts then wait, and the device asks some members for a newer list.

**Cost.** A founder on 3.0.0 withdraws nothing. Someone who had only her false list keeps it, and his posts wait.

**Tests.** `TestTheFarewellOfAFoundersFirstPhoneWithdrawsNoList`, `TestAFoundersFarewellErasesNoListThatHerLaterPhoneFounded`.
