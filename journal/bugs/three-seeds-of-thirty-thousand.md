# Three fresh seeds of 30,000 fail (one is open)

**Who found it.** `Random` and `Harsh`, seeds 73000001 to 73015000, at 6594221. None loses mail. The checks were not changed.

| Seed | How it showed | Cause |
| --- | --- | --- |
| `Harsh` 73007170 (**open**) | Five saved messages came 139 s after the faults ended, where 120 s are allowed | Two devices were restored 45 times in a minute, beside a lying owner. Each restore begins a chain, and the mail of those chains was still arriving, some at a time. Which wait adds up was not traced, and no fix was tried. |
| `Harsh` 73006555 | Saved mail was not delivered | The only cell lost all three stores, and a second cell was added before anyone ran `republish`. `status` asks for that, but the simulated operator does it only in a network of one cell. With it the mail came in 7 s. |
| `Random` 73012329 | A timed message lost an hour of its life | The device rebooted, its clock then moved an hour, and it restarted, all on a disk that took no write. That cannot be told from an hour switched off. The simulated restore had brought the backup's full disk along. |

**A wrong guess.** All three pass at 3a71ab5, and two fail from the commit that made polls take turns. That commit only changed what the seeds draw.

**Test.** `TestKnownMailComesSoonAfterDozensOfRestores`.
