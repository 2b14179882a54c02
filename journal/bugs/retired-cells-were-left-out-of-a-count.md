# The desk and `status` did not count retired cells

Covers OP3 and OP10.

**Who found it.** An independent test of the operator's tools.

**How it showed.** Three cells were lost, and some of them retired. The other relays waited for their first cards for ever. `republish --last-desk` did nothing (OP3), and `status --check` passed (OP10).

**Cause.** Each worked out for itself whether the relays could fill each other, by counting the seated cells that were short. The relays count retired cells too.

**Fix.** Neither counts any more. `status` warns of any cell that says that it lacks first cards, and the desk refills one that still says so after 30 s. The count had also kept a stale ledger
from standing in for cells that were only cut off, so that guard is now the relay's: it takes a desk's word only once every other seated cell has offered. While any cell knows
who is revoked, the desk gives its word only to relays that know that too.

**Cost.** `status --check` fails for the few seconds in which a new cell copies its cards.

**Tests.** `TestTheLastDeskStandsInForLostKeepersThatAreRetired`, `TestTheLastDeskDoesNotStandInForKeepersThatAreOnlyCutOff`.
