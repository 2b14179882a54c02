# A cell was not safe 10 s after a cold burn (K34)

**Who found it.** `BenchmarkBurn`, case `cold`, in its only run for 3.0.0.

**How it showed.** With 4.5 million acks and two cellmates that had just started, the cell was not safe after 10 s. That repeated here.

**Cause.** It is no stall, and no verdict is wrong. The relays that wait are the two survivors. Since [a later fix](safe-burns-could-lose-acks.md) each must know that the other has its acks,
and one that has just started must hash them all to compare them. The benchmark's limit is older than that rule. Without the limit, on a busy machine, the cell was safe after 13.4 s, and the
replacement had every ack after 87 s. A run for 4.0.0, on four cores of a machine with a load of 180, gave 21.6 s and 152 s. The replacement then counted every ack, and no status waited over 0.2 s.

**Fix.** None. Calling the cell safe sooner would be a guess, and storing the digests would only save time. The benchmark is unchanged, and so still fails at that size on such a machine.
