# The beginning of a sent message stayed as its conversation's draft

**Who found it.** The whole test suite on a loaded machine: `TestThePageAcrossAKillOfTheProgram` failed once.

**How it showed.** The program was killed while the user typed. After the restart the message went once, and its first words were still in the field.

**Cause.** The device had stored a draft, and died before its answer reached the page. The page named only the last draft that it had an answer for, so the send ended none.

**Fix.** A message also remembers the ids of the writes that got no answer, and ends the device's draft if it is one of them. There is no cost.

**A wrong guess.** The failure read as a hung browser. In fact the draft had stayed in the list until the test's own limit killed the program, which let that check pass and the next one fail.

**Test.** The scene "a draft that was stored without an answer ends with its message".
