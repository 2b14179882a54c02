# A stale copy showed `safe`, and so did a seat that lacked a closed call

**Who found it.** A reading of the shared roll call. No release had the faults.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With the starting seat dead, a copy kept her `safe` though she had answered `help`, and `--not-safe-in` skipped her. | Only the copy's heading said that it was stale. | A stale copy shows nobody as `safe`. Those rows have the doubt `not_receiving`. |
| That copy ceased to be stale when the roll call expired. | Only an open one had an age. | It must be whole to within three minutes of its expiry. The starting seat sends a last batch to show that. |
| 25 hours after a call for help was closed, her older `safe` or report counted again. | The seat erased the call. | It keeps her device's name and the call's times, but no text or place, until the tables of that time are deleted. |
| A seat that was added after the close showed her older `safe`. | Each seat applied only the calls that it had itself. | The starting seat applies its own to the rows that it sends. |

**Not chosen.** Having each copy check for revoked phones. That doubles the look-ups, and still misses a `help` that goes only to the starting seat.

**The cost.** When the starting seat has been silent for three minutes, `--not-safe-in` asks everyone again.

**What it left open** is [fixed since](tables-that-lacked-a-call-for-help.md).

**Test.** `internal/app/rollcall/copies_test.go`. `Musters` fails if a stale copy shows anyone as `safe`.
