# One busy word kept a device from its relays

**Who found it.** An independent test of the doors' lines, with `cases/bug-link-one-busy-word-keeps-a-device-from-its-relays`.

**How it showed.** One home relay said that it was busy for 65 s, one was frozen, and the third was idle. `send` often gave up after 60 s, and had called
neither the third nor a guest. 5.0.0 took 7 s at most. With two frozen mates a device had no link for 70 s.

**Cause.** Commit 7f1ecd82 gave a silent handshake as long as another relay's unproved word said, afresh for each dial. Meanwhile the device called nobody else.

**Fix.** The word counts once between handshakes, for 50 s at most, and ends sooner once a handshake has been silent for 30 s beyond its grace (`wordEnds`).
That bounds the wait for a handshake, the bar on guests and the appointment.

**What is left.** The wait is still 35 s. In the script every send now succeeds, but the slowest takes 37 s of an allowed 30, so it still fails. Until then a device cannot tell the fault from a cell of 50,000 that starts at once.
Each shorter wait below fails `TestEveryDeviceHasALinkAMinuteAfterAMassStart`. Times are virtual, on one seed, until all 24 devices have a link at home.

| Rule | Third idle | Both mates frozen | 25,000 in 30 s | 50,000 in a minute |
| --- | --- | --- | --- | --- |
| The word counts in full | 66 s | 110 s | yes | yes |
| It counts once, for 20 s | 26 s | 31 s | yes | no |
| The same, and the third is called after 5 s and never held for an appointment | 6 s | 31 s | yes | no |
| It ends after 20 s of silence | 25 s | 25 s | yes | no |
| After 28 s | 33 s | 33 s | yes | no |
| After 30 s (chosen) | 35 s | 36 s | yes | yes |

Not tried: a frozen relay answers no datagrams and a busy one does, which would tell them apart at no cost to the door.

**Tests.** `TestABusyWordEndsWhenAHandshakeOutlastsAnyLine`, and `TestKnownABusyWordDelaysNoCallToAnIdleRelay` for what is left.
