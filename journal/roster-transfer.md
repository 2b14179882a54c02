# Rosters travel as differences

**Problem.** All three of a device's relays push a new roster at once, ahead of mail, and the
thinnest links carry 30 kbit/s. So a burn holds up mail on such a link for three transfers.

Bytes in one transfer, from `go test ./roster -run TestBurnTakesAFewHundredBytes -v`. The test's
addresses are short and alike, so real whole rosters are somewhat larger.

| relays | change | text | whole, compressed | difference |
| --- | --- | --- | --- | --- |
| 60 | renewal | 6,174 | 3,026 | 142 |
| 60 | burn | 6,297 | 3,091 | 233 |
| 60 | succession | 7,056 | 3,639 | 784 |
| 300 | renewal | 27,301 | 13,477 | 143 |
| 300 | burn | 27,424 | 13,540 | 235 |
| 1,002 | burn | 90,838 | 44,262 | 234 |

By arithmetic, three copies of a burn take 2.5 s of a 30 kbit/s link when whole, and 0.19 s as
differences. With 300 relays the whole takes 10.8 s.

**Choice.** Differences. Whole, compressed rosters came first, and commit 7a9ece8 has that version.
They remain the fallback for a peer whose roster the sender no longer has.

A difference only rebuilds text, which is then verified as any file is, so it adds no trust. It is
by lines, since a roster changes by lines. We did not build two others. DEFLATE with the old roster
as its dictionary is less code, but its window of 32 KiB ends at about 350 relays. Letting the device
ask one relay for the roster saves two copies, but adds a round trip and lets that relay stall it.

**Details that mattered.** A difference names the rank that it leads to. Otherwise the second and
third copies, whose base is gone, would each make the device ask for the whole. And a sender builds
on what it last sent, not on what the peer last said, or two rosters in quick succession would do
the same.

The old rosters are kept in memory only, up to 16 on a relay and one on a device. A relay that has
restarted sends whole rosters until the next change.
