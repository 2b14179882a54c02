# A device's own search and dials must fit its link

**Problem.** [Phones at 2 kbit/s](bugs/thin-phones-of-a-retired-cell.md) filled their links with requests for pieces that never came. In a long block, dials and knocks took twice what such a link carries.
Figures are from the simulation, with 60 relays.

## The rules

| What | Rule |
| --- | --- |
| A relay whose roster did not come | It is asked again every 48 s. Its claim gets its first piece asked for twice, within a fifth of the link. That share shrinks to 50 bytes a second as failures mount. |
| A long update by datagram | Three pieces are out, and more only as fast as they come. One that is overtaken is asked for again at once. Claims of one size share their pieces, until a mixture turns out false. |
| A redial on a thin link | It waits for the ledger of unanswered bytes and for the search, for 20 s at most. |
| A silence of over a minute | Dials end after three packets. They wait for the ledger as long as P3 allows, and knocks take what is left. |

| A device whose cell has gone | 5.0.0 | Now |
| --- | --- | --- |
| 2 kbit/s, and kept from two rosters until 25 s after the second (six devices) | 53 to 80 s | 8 to 25 s |
| Kept from one for ten minutes, with only datagrams passing | over 60 s on every link | 1 to 4 s |
| A roster of 13 kB at 10 kbit/s | 36 to 62 s | 21 to 45 s |
| The same at 5 kbit/s | 44 to 56 s | 47 to 60.2 s |
| The same at 4 kbit/s and a round trip of 2 s | not run | 48 to 75 s; half are late |

The last two rows miss the aim of a minute for any transfer that needs under 30 s of the link. The silence takes up to 27 s to show, and the other relays' questions go between the pieces.
Letting the pieces go first gave 44 to 53 s at 5 kbit/s, and one late run in eight at 4. But a liar's long claim would then keep the honest relay from being asked, so it was not kept.

**It costs** an idle device up to 110 bytes a second, for as long as all relays claim a roster and send none. A relay that has failed once waits its turn among those that withhold, which on a thin link can take minutes.

**Pieces are not in the ledger.** We put them there first (7994478c), and took them out again (01224465). The ledger reckons with the thinnest link, so pieces went one at a time, and 13 kB took 63 s and not 36.
Charged at the link's own rate, they kept the questions waiting for half a minute among liars: 10 of 24 runs were late, and not 4.

## A long silence

Whatever the link was, it may be the thinnest by now. P3 on a quick link that has lost UDP needs each relay dialled every 57 s, for 3 s, in which Linux sends three packets.

| | Bytes a second | Late, if it falls to 2 kbit/s | Slowest |
| --- | ---: | --- | ---: |
| 5.0.0 | about 530 | 22 of 24 | 316 s |
| Dials wait for the ledger without limit, and a knock leaves every 8 s | 250 | 0 of 24 | 35 s |
| **The same, but no dial is later than P3 allows** | about 270 | 5 of 80 | 86 s |

The second row (99792121, removed by cad43df1) let 62 s pass between two dials on LTE, and held up the home relays' own. That breaks P3 on a link that has not slowed.
The least for both is 60 × 180 ÷ 57 for the dials and 60 × 44 ÷ 50 for the datagrams, which is 242 of the link's 250 bytes a second, with no knock and no lost packet.

**It costs** a return one more round trip, since a visit now usually finds the network first: 0.2 s on LTE, and 2 s at a round trip of 1.4 s. If only the home relays come back, that shows within 8 s, and not 0.5.
A later dial has three tries against loss, and not five. If UDP has been blocked and the round trip has also grown to 2 s, it can be a second or two late, by arithmetic. In return a device that is dark for 90 s dials 92 times, and not 221. Rosters of over 64 relays are as they were.

## The misses that remain

| The one honest relay is sought | Delay | What was tried, or why it cannot fit |
| --- | --- | --- |
| At 2 kbit/s, among 59 forgers | over 10 minutes in 3 runs of 3; it was in 2 | Refuting 57 claims takes 76 s. Worse, a forging home relay sends 6 kB at a time, and each of its windows takes the link for a minute. No rule of the device's can recall those bytes. |
| At 2 kbit/s, without UDP | about 10 minutes | 57 handshakes are 66 kB, which is 262 s. No design whose links look like HTTPS beats that. |
| At 2 kbit/s, with three datagrams lost | 54 to 67 s | Keeping every question short gave 51 to 61 s (also 99792121). The keep-alive's 15 s, four passes' 42 s and the roster's 6 s are 63. |
| At 2 kbit/s, restarting every 12 s | over 60 s; not measured further | A first handshake takes 11 s. Handing the search to the next run [was tried, and held up mail](bugs/restarts-put-off-the-search.md). |
| On a link that fell just after a roll | 6 of 48 are late; 62 s | [Three rules were tried.](a-link-that-may-have-slowed.md#a-last-look-before-500) Counting pieces made it worse, as above. |
| Behind a long post on a fallen link | 20 of 100; 111 s | Three relays' copies and offers fill the downlink, which the device cannot stop. Repeating one datagram every 3 s into that queue gave 16 of 100, and 96 s (363c9ad3, removed by 54496e7c). |
| Through four neighbours whose links have fallen | 88 to 112 s; it was 104 to 162 | The second row above gave 55 to 75 s. |
| On a link that fell during a block | 5 of 80; 86 s | See above. |
