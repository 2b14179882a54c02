# A fast clock let a liar make holds add up

Covers `Harsh` 73007170.

**Who found it.** Fresh seeds of the simulation.

**How it showed.** Five saved messages came 139 s after the faults had ended, where 120 s are allowed.

**Cause.** One owner always said that it had earlier mail, so each message after a restore waited until its hold ran out. Once one of a name's holds has, the next letters count their age, and wait
for 3 s. The age came from the sender's clock. One message was written with that clock an hour ahead, so it seemed new and waited 55 s more. Each such restore would have added as much.

**Fix.** The age is the distance between the two clocks, in either direction (`startClock` in `endpoint/receive/holdclock.go`). That seed's mail now comes in 80 s.

**Cost.** For 55 s after one of its holds has run out, a sender whose clock is ahead is treated as one whose clock is behind: a new message waits 3 s, not 55, for earlier mail that does not move.

**What is left.** Beside a liar, each restore still adds 3 to 5 s after the first 55. That is the time in which honest owners can push what they hold.

**Wrong guess.** That the number of restores was the cause.

**Test.** `TestALiarCannotMakeASendersHoldsAddUp` in `internal/endpoint`, with a clock ahead.
