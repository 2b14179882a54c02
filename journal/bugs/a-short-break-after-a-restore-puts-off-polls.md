# A short break after a restore put off the polls for acks

**Who found it.** The simulation: `Harsh` 53001604, at `2e5276d1`.

**How it shows.** A restored sender is cut off for two seconds, just after its start. Three messages are saved, it loses its links again, and their acks find no way to it. It is connected from 93 s on, but sends no poll until 237 s. With a longer bound, all three show as delivered by 238.3 s, which is 146 s after the faults healed. The mail itself arrived in time. Only `delivered` is late, and nothing false is said.

**Cause.** After the break, the device takes its link for 250 bytes a second, the least that it reckons with. Two replies to its survey come at that moment, of 554 bytes each. `inbox/survey.go` charges them to the background share, a 32nd of the rate, so each costs 79 s. `pace.Account` keeps a debt as a time, and does not price it again when the rate recovers, as it does within six seconds. Polls for acks use the same share, so `servePolls` waits 144 s, even for those that a reconnection hurries. By the code, a larger reply would cost longer, and the survey's next pages and the prefetch of cards wait too. That was not measured.

It is not [the seized bridge's delay](a-seized-bridge-delays-word-of-delivery.md), in which polls leave and go to a liar. Here the bridges only cause the loss of the acks.

**Since when.** The charge, the account and the line for the share are all as they were at `e9c15817`. The seed passes there and at `3b067dbd`, but draws other faults, so that shows nothing. `4cd0d349` changed what a survey asks for. Whether it makes such a reply more likely was not checked.

**Fix.** The account keeps the rate at which its debt was priced, and prices it again once the link proves four times quicker. A smaller rise may be an error of the measure, and would let a thin link keep only its best readings.
Those who wait for the share look again every 10 s while that can happen.

**Test.** `TestADebtShrinksWhenTheLinkProvesQuick` in `endpoint/budget`. The seed no longer draws the bug.
