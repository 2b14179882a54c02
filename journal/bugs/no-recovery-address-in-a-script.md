# A script can start a network without a recovery address (N20)

Covers K40.

**Who found it.** It was a stated limit.

**How it shows.** Away from a terminal, `driftwood-root init` without `--recovery` warns and goes on. A thief of that root can sign a roster with only its own relays and mirrors, and a device that takes it never hears of the succession.

**Why there is no safe default.** A device needs one place to look that no roster can take away, and that the operator still controls after the theft.

| Default | Why not |
| --- | --- |
| An address of the project's | There is none, and it would see every device of every network poll. |
| The first roster's mirrors or relays | `init` comes before any roster, and its record is the network's fingerprint. Pinned later, a seized one would be called by every device for good, and burning would not end that. |
| Each device keeps the addresses of earlier rosters | The same: the thief's roster and an honest burn look alike to it. |
| Refusing at the first `sign` | It stops the same scripts, and later, when the keys are already made. |

**Fix.** `init` refuses without `--recovery` or `--no-recovery`, in a script as at a terminal. That stops scripts which start a network without an address, and so it waited for a major release.

**Test.** `e2e/recovery_linux_test.go`.
