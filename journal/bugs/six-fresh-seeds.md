# Six fresh seeds of 62,000 failed

**Who found it.** `Random` and `Harsh`, seeds 73000001 to 73015000, at 6594221, and 78000001 to 78016000, at 883911d. None shows lost mail. Two were bugs of the product. Four were judged
to be the simulation's own, and a second reading of their stories, at 3d86c02, agreed.

| Seed | How it showed | Cause | Change |
| --- | --- | --- | --- |
| `Harsh` 78009450 | A saved message came after a later one | [A bug of the owners](branches-before-an-unsaved-body.md) | Fixed |
| `Harsh` 73007170 | Saved mail took 139 s | [A bug of the recipient](fast-clock-made-holds-add-up.md) | Fixed |
| `Harsh` 73006555 | Saved mail was not delivered | The only cell lost all three stores, and a second was added before anyone ran `republish`. No relay could know who is revoked, and `status` said so. The simulated operator listened only in a network of one cell. | None, so the seed still fails. With a `republish` when `status` names every cell, the mail comes within a second. |
| `Harsh` 78011503 | The same | The only cell had a liar and a relay that found itself copied, before a new cell had caught up. That left one honest witness. | The same |
| `Random` 73012329 | A timed message lost an hour of its life | The device rebooted, its clock moved an hour, and it restarted, all on a full disk. It could store nothing, so this is [a boot with a wrong clock](timers-erase-mail-early.md), which the check has always excused. | A start counts as its boot's first if the disk had no room at the true first, and the stored clock is from an earlier boot. |
| `Random` 78013883 | A timed message's life began 16 s late | The device was paused 1 ms after it had shown the message, and killed 16 s later. The disk had the life as not begun, so it [ran from the next start](lives-ran-before-the-disk.md). | The 15 s that are allowed for that commit end when the program last ran, not when it was killed. |

**Taken back.** For a while the simulated operator did run that `republish`. A second reader saw that it would hide a bug by which every cell forgot its records.

**Wrong guesses.** The first three pass at 3a71ab5, and two fail from the commit that made polls take turns. That commit only changed what the seeds draw.
The restore in 73012329 had brought the backup's full disk along, but a disk that fills by itself would do the same.

**A seventh**, `Harsh` 81002623, failed among about 8,000 runs from seed 81000000, at aa2f7a3 and after. A cell was called safe to burn while only one of its three new relays had a saved body. That had been saved on two relays:
one lied, and the other's files could not be read. The cell was then replaced whole. The verdict takes a lost store for the cell's one fault, and so believed the liar that it had handed over. That is two faults in
one cell, beyond the promise, and the simulation's `failFiles` does not allow for a liar. The other two new relays were fetching the body. Neither the product nor the check was changed.

**Two more**, among 8,000 runs from seed 81040000, at 456cef3. `Harsh` 81040752 looks like 78011503: the only cell had a liar and two copied relays, and a cell was added. `Harsh` 81041498 was [a bug of the device](more-than-a-life-was-left.md). Nothing was erased early.

**Later runs.** 40,000 from seed 84000001 passed at b13cf82. Of 30,000 from 85000001, at a4eea1a, one failed: `Random` 85014935, with the same bug of the device. Of 6,000 from 87000001, at 8200692, `Harsh` 87002434 failed:
the only cell was replaced while its three volumes were away, and a cell that was added later held saved mail back. Like 73006555, it passes if the operator runs the `republish` that `status` asks for. Why `status` asks was not traced.
