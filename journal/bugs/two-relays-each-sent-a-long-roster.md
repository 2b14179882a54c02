# Two relays each sent a long roster

**Who found it.** `roster-long-roster-cut-off-in-transfer`, on the real programs of 5a5de8f3. Eight phones start, and need a roster of 17 kB from honest relays.

**Cause.** A start now shakes hands with two home relays side by side, so that waiting mail is shown sooner. Each then sends the roster. On a thin link they drop each other's packets, and the transfer outlasts the 20 s for which other dials wait. Those then fill the link too.

| Build | Seconds at 9.6 kbit/s | At 16 kbit/s | kB sent to a phone |
| --- | --- | --- | --- |
| 4.0.0 | 20 | 13 to 17 | 19 to 35 |
| 5a5de8f3, two runs | 30 to 99; 29 to 46 | 17 to 19 | 40 to 117 |
| The second link is closed once the first has brought 1,500 bytes of a roster, two runs | 41 to 42; 29 to 72 | 14 to 15 | 27 to 75 |
| **No second handshake at such a start,** two runs | 19 to 20 | 13 to 21 | 18 to 37 |

The machine's load was 60 to 280 in all of these.

**What failed.** Closing the second link comes too late. Its first ten packets have already filled the link's buffer, and the first relay's TCP backs off for up to 9 s. That was not kept.

**Fix.** A device shakes hands with one relay at a time if no relays have ever told it the time, or its roster has expired, in a network of over 26 relays. A smaller roster fits a packet. Those are the starts that usually need a whole roster. Their waiting mail is shown one handshake later, as in 4.0.0.

A first version applied to networks of any size, and gave one of the last row's runs. It changed what every simulation draws, and one test of overload then failed. That is [an open lead](../open-without-a-test.md), since nothing in it depends on a start.

**What remained.** A device with an unexpired roster still got two copies, if its relays had no difference for it. An independent test showed that as K43, with `v5-known-long-roster-comes-twice-and-late`:
at 9.6 kbit/s most phones took 36 to 54 s, and some over 100 s. Relays now only offer a long roster, and [the device asks one at a time](../one-source.md).

**Tests.** `TestAPhoneThatHasSleptPastItsRosterIsSentTheNextOnce`, and `internal/endpoint/longroster_source_test.go`.
