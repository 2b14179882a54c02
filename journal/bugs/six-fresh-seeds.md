# Six fresh seeds of 62,000 fail (two are open)

**Who found it.** `Random` and `Harsh`, seeds 73000001 to 73015000, at 6594221, and 78000001 to 78016000, at 883911d. None shows lost mail. The checks were not changed.

| Seed | How it showed | Cause |
| --- | --- | --- |
| `Harsh` 73007170 (**open**) | Five saved messages came 139 s after the faults ended, where 120 s are allowed | Two devices were restored 45 times in a minute, beside a lying owner. Each restore begins a chain, and the mail of those chains was still arriving, some at a time. Which wait adds up was not traced, and no fix was tried. |
| `Harsh` 73006555 | Saved mail was not delivered | The only cell lost all three stores, and a second cell was added before anyone ran `republish`. `status` asks for that, but the simulated operator does it only in a network of one cell. With it the mail came in 7 s. |
| `Random` 73012329 | A timed message lost an hour of its life | The device rebooted, its clock then moved an hour, and it restarted, all on a disk that took no write. That cannot be told from an hour switched off. The simulated restore had brought the backup's full disk along. |
| `Harsh` 78009450 (**open**) | A saved message came 1.2 s after one that its name had sent later | The sender was restored five times in five seconds, and a cell was retired. Why the later one was not held is not known, and no fix was tried. |
| `Harsh` 78011503 | Saved mail was not delivered | As 73006555, after a copied relay, a liar and a replaced cell. It passes if the operator runs `republish` when `status` asks for it. |
| `Random` 78013883 | A timed message's life began 16 s late | The device was paused just after it had shown the message, for longer than the check's 15 s, and then killed. By reading, the commit that starts the life was never made, so it ran from the next start. |

**A wrong guess.** The first three pass at 3a71ab5, and two fail from the commit that made polls take turns. That commit only changed what the seeds draw.

**Tests.** `internal/testkit/sim/known_restores_test.go`.
