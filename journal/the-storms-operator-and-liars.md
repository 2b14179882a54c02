# What the storm's operator knows of liars

After lost stores, the operator of `Harsh` republishes as the last desk when `status` says that no cell delivers. Commit d5511099 replaced that with a rule that read which relays are honest, which no operator can.

The rule from `status` is back, and decides every run in which some cell has two honest relays that know the ends. The storm's own knowledge is used only in the remaining runs (`everyCellHasTwoFaults`), and `Network.Republish` leaves out liars with effect only in those.

**Those runs are outside the promises.** In them every cell has, at the same time, two relays that lie or have an unfilled store. Promise 2 allows one in each cell.
With one cell that is within that, two honest relays vouch, every store fills, and nobody need republish.

**What really happens in them.** A liar and an honest relay both tell the desk that they know the ends, and the liar offers them to no relay. The desk then declines to vouch, since its ledger may be staler than that cell.
The relays deliver nothing, and `status` says so. By the desk's rules, burning either of the two lets `republish --last-desk` through. No test plays that.

**Why the storm goes on.** Ending such a run would check less. It gets the answer that the operator could not, and must then pass every check, as any other run does.
