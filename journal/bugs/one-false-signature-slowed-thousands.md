# One false signature slowed thousands

**Who found it.** A review of [the refill's joined batches](../relay-speed.md#the-second-pass). No release had batches of that size.

**Cause.** Owners take a letter on its tag, so any device can have them store a false signature. A batch that fails was checked singly, and a batch had grown from 236 letters to about 1,900.
So about a thousand such letters, spread over the mailboxes, could have a refill of two million checked singly.

**Fix.** A large batch that fails is checked again in parts of 128, and only a part that fails is checked singly.

| µs a signature, in a batch of 1,888; two runs of `BenchmarkVerifyEach` on a busy machine | All true | 1 false | 8 false | 32 false |
| --- | ---: | ---: | ---: | ---: |
| Before | 11 to 12 | 81 to 93 | 89 to 97 | 105 to 110 |
| Now | 12 to 14 | 36 to 45 | 77 to 88 | 109 to 121 |

**Limit.** A false letter in every part still has all checked singly, and the parts' batches are then wasted. That costs time, and no verdict changes.

**Test.** `TestABatchOfAnySizeFindsOneFalseSignature` now checks each verdict of the large batches too.
