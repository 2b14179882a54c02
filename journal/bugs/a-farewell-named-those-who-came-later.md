# A farewell named people who had joined later

**Who found it.** An independent test of teams, by reading.

**How it showed.** After a restatement, a removed member's phone that asked for the list was told the names of all who had left the team, though some had joined only after him.

**Cause.** A restatement removes again all who are out, in one change. A farewell had every change that removed its recipient.

**Fix.** A farewell never has that change. If a cut has left no other, a manager's phone repeats that one person's removal by itself.

**Cost.** One small change to the team for each former member who asks after a cut. Only a manager can then tell him that he is out.

**Test.** `TestAFarewellAfterACutNamesNobodyWhoCameLater`.
