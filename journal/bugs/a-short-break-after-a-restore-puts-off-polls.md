# A short break after a restore puts off the polls for acks

Open.

**Who found it.** The simulation: `Harsh` 53001604, at `2e5276d1`.

**How it shows.** A restored sender is cut off for two seconds, just after its start. Three messages are saved, it loses its links again, and their acks find no way to it. It is connected from 93 s on, but sends no poll until 237 s. With a longer bound, all three show as delivered by 238.3 s, which is 146 s after the faults healed. The mail itself arrived in time. Only `delivered` is late, and nothing false is said.

**Cause.** After the break, the device takes its link for 250 bytes a second, the least that it reckons with. Two replies to its survey come at that moment, of 554 bytes each. `inbox/survey.go` charges them to the background share, a 32nd of the rate, so each costs 79 s. `pace.Account` keeps a debt as a time, and does not price it again when the rate recovers, as it does within six seconds. Polls for acks use the same share, so `servePolls` waits 144 s, even for those that a reconnection hurries. By the code, a larger reply would cost longer, and the survey's next pages and the prefetch of cards wait too. That was not measured.

It is not [the seized bridge's delay](a-seized-bridge-delays-word-of-delivery.md), in which polls leave and go to a liar. Here the bridges only cause the loss of the acks.

**Since when.** The charge, the account and the line for the share are all as they were at `e9c15817`. The seed passes there and at `3b067dbd`, but draws other faults, so that shows nothing. `4cd0d349` changed what a survey asks for. Whether it makes such a reply more likely was not checked.

**Not tried.** No fix was built. The debt could be kept in bytes, or priced again when the rate rises.

**Test.** `TestKnownADebtShrinksWhenTheLinkProvesQuick` in `endpoint/budget` scripts the cause. The test used to play the seed, which later changes moved off the bug.
