# Only a name's home was asked for its card

**Who found it.** An independent test of networks with six cells, before any release had keepers.

**Cause.** Three cells store a first card, but a relay elsewhere asked only the first of them. While that cell was down,
people who had nothing to do with it were held up:

- A team's newcomer asks about everybody who has signed its list. With the founder's cell down she got no answer, and dropped
  the list, though its sender had been told that it was delivered.
- After a change of enrollers, saved mail waited for its sender's cell, if the recipient's had missed the new card.

**Fix.** A relay that waits for a card asks all three keepers. It begins to wait as soon as a device repeats a look-up, so an
ordinary one still goes to one cell. Only owners can deny a name, as before.

**Tests.** `TestATeamTakesANewcomerWhileItsFoundersCellIsDown` and `TestAnAdoptedSendersMailDoesNotWaitForHerOwnCell`.
The simulation's `Reissue` raises the serial, which sends a card to every relay. A desk's `adopt` does not, so the second test signs its own.
