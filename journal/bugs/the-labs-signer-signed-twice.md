# The lab's signer signed twice

**Who found it.** CI: `TestSharesMakeOneRunThoughTheirMachinesLosePower` failed by chance.

**How it showed.** A run whose signer's machine lost power went on with "the signer signed version 4 where the plan has 3".

**Cause.** The power went after the signer had logged a roster, and before the lab had it. The repeated job signed the next.

**Fix.** The job names its version, and gives out the logged roster if that has it. A cut during a succession is not covered.

**Test.** `TestASignersJobThatIsRepeatedSignsNothingNew`.

**Cost.** None.
