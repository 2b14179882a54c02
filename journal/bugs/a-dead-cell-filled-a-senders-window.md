# A dead cell filled a sender's window

Found by an independent test of one device that deals with very many.

**How it showed.** With one of four cells down, an alert at 256 kbit/s was unsaved for 4,558 people of the other cells after 150 s, and the link stood idle.

**Cause.** All cells shared one window and one line of retries. A letter left the window only when it was tried again, and four were in each timeout.

**Fix.** A late letter counts against its own cell, and a cell that is behind gets no new ones. The cells' retries take turns. [The design](../lines-and-classes.md) has the cost.

**Test.** `TestACellThatIsDownHoldsUpNoMailToTheOthers`. Script: `v5-peak-one-cell-down-stalls-an-alert-to-the-others`.
