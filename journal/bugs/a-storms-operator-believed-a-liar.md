# A storm's operator believed a liar, and did not republish

**Who found it.** `Harsh` 32000145 at 1120191b.

**How it showed.** Two minutes after all faults had healed, a cell still refused mail, since it did not know who is revoked.

**Cause.** Both cells had a liar, and three of the four honest relays had run twice. So no cell could vouch, and the relays rightly waited for a desk. `status` warned of that for one cell.
In the other, the liar claimed to know, and the simulated operator republished only on a warning for every cell. The fault was the test's.

**Fix.** She republishes on any such warning, unless two honest relays of some cell know. The seed then passes at that commit.

**Not checked.** By reading, a real desk believes that liar too, so `republish --last-desk` helps only once it is burned. In this seed `status` shows it, on an old roster.
