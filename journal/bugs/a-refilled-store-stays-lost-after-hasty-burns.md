# A refilled store stays "lost" after hasty burns

Open. It errs on the safe side, and has no scripted test.

**Found by** the storm `Moving`, at seed 42000692 of commit 93be3169.

**How it shows.** A cell had a burn and settled. Then came a second burn, a lost disk and a third burn, with no wait between them. Both burned relays handed over, and no mail was lost. But the cell was never called safe to burn again, since one relay went on reporting its lost store.

**Cause.** That relay must know that the cell had settled after the first burn. Only a burned relay and one relay of another cell still knew it, and `mendedByLastWords` wants two of its own cell.

**Not changed.** Both of those could be liars. The operator can write the loss off.
