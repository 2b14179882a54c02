# An honest relay was banned for chunks that it had been asked for

**Found** by `Harsh` seed 3023923 at 971443d2, once in 72,000 runs.

**Cause.** When a download stopped, its source was forgiven only its last grant. Another relay's chunks had moved the
download on by twenty grants in 20 ms, so the source's answers to all of them were still on their way.

**Fix.** A path remembers the first chunk that it has been asked for and has not brought, and is forgiven from there.

**Test.** `TestASourceThatWasOvertakenMaySendEveryGrantThatItHadNotFilled`.
