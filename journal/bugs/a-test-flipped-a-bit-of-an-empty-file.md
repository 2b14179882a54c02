# A test flipped a bit of an empty file

**Who found it.** A full run of the checks.

**How it showed.** `TestAFlippedBitCostsNothingAndIsReported` panicked in 5 runs of 24.

**Cause.** It takes the fourth of some files whose names are random. One of those is the empty mark that a crash leaves beside a bulk file.

**Fix.** It and `FuzzDamage` choose among the files that have data. It then passed 24 runs of 24.
