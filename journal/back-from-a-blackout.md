# A blackout ends in the middle of every device's sweep

**Problem.** Two of [the eight loops](one-question.md#what-is-left-of-the-eight-loops) remained: a roll that is 5 s late set off the whole sweep, and a visit's dial competed with a first link.
We counted what one simulated device on LTE does around a blackout, in a network of 300 relays. It had up to 140 dials open when the network came back, shook hands on all of them, and went on
dialling until its next roll. A million devices do that in the same second.

## What changed

- **The first sign of the network holds all visits for 3 s,** and has the roll called through the first home link. Dials that are still open wait for that link before they shake hands, and the roll's answer then closes them.
  A sign is a frame or a datagram's answer. This is allowed once a minute, and not on a slow link, so a liar that falls silent and speaks gains 3 s. A search that mail waits for is not held: that kept wakes of 10 s from ever showing `saved`.
- **Among more than 160 relays, the first dials leave at 39 s, and not at 31.** Their pass still ends by 50 s. So a roll may be 13 s late before any relay is dialled, and each has had two datagrams by then.
  A device that has no UDP, a slow link or bridges dials as before, and so does one whose mail waits for the search.

| The network returns, in s after the last roll | Dials in the blackout: before, now | Datagrams, dials and handshakes afterwards: before | Now |
| ---: | --- | --- | --- |
| 30 | 0, 0 | 40, 20, 8 | 0, 0, 3 |
| 33 | 46, 1 | 198, 55, 104 | 3, 0, 3 |
| 36 | 127, 2 | 211, 113, 177 | 3, 0, 3 |
| 40 | 239, 27 | 211, 60, 111 | 3, 1, 3 |
| 45 | 314, 166 | 246, 1, 53 | 3, 1, 3 |
| 56 | 373, 333 | 1, 2, 27 | 1, 1, 27 |
| 85 | 537, 495 | 148, 1, 23 | 45, 0, 7 |

Each is one run. The floor is three handshakes. The second column is the later dials' gain, and the last is mostly the wait's. At 56 s no datagram is under way, so guests connect before there is a sign.
The datagrams still begin 5 s after a late roll, since four passes over 300 relays need 24 s.

## What went wrong

- The roll was first called through whichever relay let the device in. That was often a guest, which was closed before it had answered.
- A dial that had sat out the blackout made the link seem slow, so nothing waited. A prompt datagram now overrules it.
- The wait first shared a field with the pause after a start, during which mail does not yield to the search. A link that falls to 2 kbit/s seems silent for a moment, and 5 of 100 such phones then had no roster after three minutes.

**Test.** `TestADeviceInALargeNetworkComesBackFromABlackoutWithFewHandshakes`.

`TestAnOverloadedFleetRecovers` counted each datagram as a dial, and priced it as one. A link whose answers are 2 s late seems silent, and sends a few. So the test failed at one seed in four before these changes, and
ran away at 2 of 26 after them, since short questions leave 18% faster. For a while it priced a datagram at a quarter of a handshake, which hid the cause. It has its old price and bound again.

Answers that are 2 s late make a link seem thin, and a thin link's pass began at 32 s, a second before such a roll is complete. Short questions shorten that pass by 1.8 s among 60 relays, so it now begins that much later, and ends when it used to.

| At the old price and bound | Seeds that fail | Visits, where it recovers |
| --- | --- | --- |
| Before | 4 of 8, of which 3 run away | 43 to 135 |
| With no early pass on a silent link, which was the first suspect | 4 of 8, of which 2 run away | 37 to 170 |
| With the later pass | 0 of 16 | 0 to 27 |

That costs a link that falls to 2 kbit/s behind lying home relays a second or two: with one datagram lost, the worst of 24 runs took 55 s, and not 53.
Under that lag devices still ask for rolls and proofs about three times as often as usual, which is what the budget's share of questions allows.
