# A repair in place had no bound on its memory (D10)

**Who found it.** A review of the code.

**How it would show.** A small machine with a large store and a full disk would be killed each time that it met a bad page.

**Cause.** The repair drafts the whole store in memory, which takes three times its size.

**Fix.** It first asks Linux what the machine and its control groups have free. With too little, it changes nothing, and says how much room a repair on disk needs.
A fixed bound would have left large stores unrepaired on machines that can repair them.

**Cost.** Other systems, and limits of the first version of control groups, are not asked. The test uses made-up system files, and no real kill was tried.

**Test.** `TestARepairThatLacksBothRoomAndMemoryAsksForRoom`.
