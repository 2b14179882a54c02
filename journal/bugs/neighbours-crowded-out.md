# A neighbour with the roster was never dialled

Covers `roster-neighbours-past-32-are-never-dialled` and `roster-other-networks-crowd-out-the-neighbour`.

**Who found it.** An independent test of the clients.

**Cause.** A device kept its first 32 neighbours and dropped the rest in silence. Discovery gave its 8 places to whoever answered first, which could be devices of another network.

**Fix.** Every neighbour that is named is dialled. Discovery remembers 128 devices and gives them the 8 places by turns, all within 32 s. Beyond 128 it drops one at random.

**Cost.** Among more than 8 devices each makes from one to four handshakes a second on the local network.

**Tests.** `TestEveryNeighbourThatIsNamedIsDialled` and `TestEveryoneInACrowdHasATurnWithinTheMinute`.
