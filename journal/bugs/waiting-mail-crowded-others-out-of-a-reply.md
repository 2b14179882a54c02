# Waiting mail crowded other mail out of a reply

Rows WAY4 and WAY5. Found by an independent test of camps and bridges, in 3.0.0.

**How it showed.** Behind 1,024 large photos no later long text came by stick. Behind one sender's held letters no other sender's photo came.

**Cause.** The list of claims was cut before those that do not fit were left out. Letters took all the room but that of each sender's first file.

**Fix.** Only claims that fit are counted, each sender's first comes apart, and the rest are drawn by lot. Files, parts and letters each have room of
their own.

**Cost.** While files wait, letters get about half of a reply.

**Test.** `TestFilesThatWaitForALinkKeepNoTextFromAPouch`, `TestLettersBehindALongTextLeaveRoomForOtherSendersFiles`.
