# A courier's slower stick brings nothing

**Who found it.** An independent test of camps, with `cases/bug-ways-couriers-slower-stick-brings-nothing`.

**The promise.** Mail to a camp arrives after one trip, also through a courier that stays there and swaps for all (POU-1, POU-2).

**How it showed.** Such a courier sent two sticks, and the first to leave came back last. It had replies with newer mail for a member. She got none of that, and no warning. The mail stays at the relays for a later trip.

**Cause.** `log.settle` keeps one stub for each carrier, and to the member both sticks are one courier. So the quicker stick's replies erased the key to the slower one's.
[The earlier fix](the-slower-stick-brought-nothing.md) covers only a member who swaps for herself.

**Fix.** Beside each carrier's last stub, a device keeps those of up to 64 earlier pouches that a courier took and that have had no replies.

**Cost.** Their reply keys stay on the phone until no carrier can have those pouches any more.

**Test.** `TestTheSlowerOfACouriersTwoSticksBringsItsMail`, which fails if no earlier stub is kept.
