# A quota blocked a move, and mail waited

**Who found it.** A sweep of the simulation: `Random` 53000713 at 486c5939. `Harsh` 42002625 had [shown it before](waits-for-earlier-mail-added-up.md), but it had no test of its own.

**How it showed.** Two minutes after all faults had healed, a new phone and a restored one each lacked a saved message that all three owners held.
With a longer bound the seed passes. Both messages come four minutes after they were saved. A later one, written after a restart, waits four minutes more. Nothing is lost, and no liar is needed.

**Cause.** The seed draws a sender's quota of 200 bytes, so a hand-off may bring 1,600.

1. A cell is retired while it holds a lost phone's letter to its own key, which nobody will take.
2. The new owners already charge 1,956 bytes to that sender, and refuse the letter. A key that is not enrolled has no reserve (`roomFor`). The retired relays keep it, and go on saying that they owe letters.
3. So the new owners answer "not yet" about other mailboxes of that cell too, for up to an hour (`takeoverOf`).
4. A letter that follows a break, or that a lost store may have had, waits for their word until `LongestLag` ends the wait (`awaitsTakeover`).

The full quota that the living sender reports is an effect: its first letter waits, and so the next has no room.

**Not a regression.** The seed passes at e9c15817, where it tells another story. The test below waits the same four minutes there.

The programs have no setting for the quota, which is 1 GiB, so they would need 8 GiB of one sender's letters at a new owner. It was never shown on them.

**Fix.** An owner knows what it has refused. If for 55 s a relay has brought nothing but letters to ended keys that a quota turns away, the owner treats it as it does a silent one (`isBlocked`).
It then says "unknown" in place of "not yet", and mail goes on, with whatever mark that earns. The test's text comes after 56 s, and no longer after four minutes. The move itself still does not settle, and `status` shows that.

**Not chosen.** A shorter wait would give up order during a move that is only slow. A relay could leave letters to ended keys out of what it says that it owes, but a new phone's report of stranded mail relies on that word.

**Tests.** `TestSavedMailPassesAMoveThatAQuotaHoldsUp`, whose limit is now 70 s. In `TestSavedMailPassesStrandedMailThatHasMoved`, with the default quota, the same text comes within a second.

**A seed that looks the same.** In `Harsh` 53010398, on the code of 4.0.0, senders report full quotas, and three removed relays each still have four items queued for the new owners.
With a longer bound it passes. Seven saved messages come four to six minutes after the faults have healed, and the last unsaved one after 16 minutes. Nothing is lost.
Which letters the owners refuse was not traced. The seed passes at e9c15817, where it tells another story.
