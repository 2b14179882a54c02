# The simulation excused more than the rules do

Covers `Harsh` seed 7353215 at dc75803, and the allowances for swapped volumes and for rot.

**Who found it.** A run of fresh seeds, and a reading of the checks.

**The seed.** A blob was saved on two owners while the third restarted. One of the two files rotted, and 57 ms later the cell was called safe to burn. That was the
check's mistake: a file can rot a moment after any verdict too, and it spends the cell's one fault. A real status lists the files first. The allowance that was added then was too wide.

| Allowance | It was | It is |
| --- | --- | --- |
| Volumes that are taken away | Any message on one of them, whoever else had it | Only what two of them have, and no other honest disk |
| A claim that is held on a rotten file | For ever | Until the relay has said that the file failed |
| A verdict that counts a removed file | For ever | For 20 s, which is two listings |

**Result.** 2,000 fresh seeds each of `Random` and `Harsh` met none of the narrower checks. A relay that was made to hold a short claim again without its file fails 2 of 150.
One that never lists its files passed 400, so the last row is seldom decisive.
