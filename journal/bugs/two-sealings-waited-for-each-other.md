# Two sealings of one backlog waited for each other (K27)

**Who found it.** `Harsh` 31005335.

**How it showed.** Saved mail did not arrive for two minutes, though the phone held it.

**Cause.** A letter waited for every held one with an earlier date. Some of those were older sealings of later messages, which waited for it. `hasEarlier` knew only the shortest such ring.

**Fix.** A letter waits for no sealing of any held message that follows its own (`waitingFor`).

**Cost.** Two more passes over the queue for a letter that has others before it.

**Test.** `TestTwoSealingsOfOneBacklogDoNotWaitForEachOther`. The seed no longer draws that story, and was not replayed with the fix.
