# A removed founder's farewell erased a restored member's list

Found by the random test of teams, on seed 862612.

**How it showed.** A folder that had been put back got the founder's farewell. It forgot the team, and then took another member's old list as a first one.

**Cause.** Only the founder had signed the backup's list, so her farewell passed for the withdrawal of a list that her new phone had set.

**Fix.** A name's first phone withdraws nothing. It costs nothing.

**A wrong guess.** We first spared lists that wait to be confirmed after a restore. This one was not waiting, and the seed still failed.

**Left.** If the team was founded on a later phone, the two messages are the same bytes, also from 3.0.0. That member then gets the list again as an invitation.

**Test.** `TestTheFarewellOfAFoundersFirstPhoneWithdrawsNoList`.
