# In the simulation, a lost cell excused mail for ever

**Found by** an audit of the simulation's excuses. `mayBeLost` excused all mail whose mailbox was ever in a cell that had been lost, also mail that was written long after.

**Fix.** It excuses only mail that had left its sender when the cell was lost. `Harsh` seeds 6300001 to 6300400, and 6310001 to 6310600, pass so.

A stolen root's excuse is unchanged. It already ends with the succession, which is what mends that fault.
