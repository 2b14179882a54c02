# A repeated `enrol` spoils a restored desk's deal

**Who found it.** An independent test of the desk.

**The promise.** At a restored desk, `bridges deal --everyone` "gives each phone a new deal", and `retire` then reaches everyone who has the bridge (`bridges.md`).

**How it showed.** A restored desk enrols a folder of requests that still has that of a working phone. `deal --everyone --wait` then calls her deal delivered, and closes the gap.
Her phone has refused it, and keeps the bridges of a deal that the ledger lacks. Retiring one of those exits with 0, and the phone goes on using it.

**Cause.** `passDealer.deal` calls every card `Joining`, also one whose phone joined long ago. `Ledger.Deal` then replaces the doubted deal with one whose serial is only the last plus one, below the phone's. That one is not doubted, so `--everyone` sends it as it is.

**Fix.** A pass's deal is also above every serial that the gates say the ledger has missed. It still does not go by the clock.

**Cost.** None.

**Test.** `TestAPassesDealOutranksEveryDealThatTheLedgerHasMissed`.

**Script.** `cases/bug-ops-repeated-enrol-spoils-a-restored-desks-deal`.
