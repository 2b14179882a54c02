# A failed swap fills a courier's disk

**Who found it.** An independent test of a courier's room.

**How it shows.** A courier with 48 MiB swaps with a stick of 80 MiB. That fails, and leaves no byte free. Later swaps with a small stick fail too, also after a restart.

**Cause.** `Swap.End` in `endpoint/pouches/stick.go` keeps what a failed swap took. On a short disk, `makeRoom` lets those pouches make way only for a member.

**Script.** `cases/bug-input-failed-swap-fills-a-couriers-disk`.

**Fix.** A swap that finds no room drops every pouch that came from a stick. The sticks still have them.

**Cost.** Replies that the courier had fetched for those must be fetched again.

**Test.** `TestASwapThatFindsNoRoomLeavesRoomForTheNext`.
