# Open faults had no test, and fresh seeds failed

K68, K83 and T13. Found by an audit of the project's checks.

**How it showed.** The README listed seven open faults under a second heading, with no test, and left out others. Ten of 27,500 fresh seeds failed, most of them untraced.

**Cause.** A fault that only one seed showed was written down and left, since that seed stops showing it at the next commit.

**Fix.** The second heading is gone. A bug that stays open has a scripted test that is expected to fail, and a line under "Known issues". The seeds are traced here:

| Seeds | File |
| --- | --- |
| `Random` 92002684 | [A stalling bridge](a-stalling-bridge-kept-the-home-relays.md) |
| `Harsh` 91001473 | [A restored phone's fast clock](a-restored-phones-fast-clock-reordered-mail.md) |
| `Harsh` 91000654 and 1799480314 | [A restored phone that was cut off](a-restored-phone-was-cut-off-with-no-block.md) |
| `Harsh` 1799481428 | [Dates passed for proof](dates-passed-for-proof-of-order.md) |
| The five of `Fickle` | [Checks forbade true marks](checks-forbade-true-marks.md) |

**Left.** [Failures that could not be reproduced](../open-without-a-test.md) have no test. Some files in this folder end with what their fix leaves, and not all of those cases have a test.
