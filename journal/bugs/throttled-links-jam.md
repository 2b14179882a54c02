# A throttled link jammed itself (N8)

**Who found it.** The audit's `one-honest-relay`, in which the device at 2 kbit/s took 174 s on virtual machines, and 146 s on one machine. A packet trace of
18 devices behind token buckets showed why.

**How it showed.** After its relays had lost power for 6 s, a device stayed without a link for minutes. On 12 of 18 such links a text was not saved within 100 s.

**Cause.** A token bucket passes 1,600 bytes at full speed, so the device and the kernel both time an idle link as quick. The next handshake overruns the bucket. TCP
repeats each packet several times before the first is through, and the buffer of 12 s is full. The device takes the silence for a block and dials other relays. Each dial's packets
are repeated too, up to 1,000 bytes for nothing. When the queue had drained at last, the link was quick again, and it all began anew.

**A fix that was taken back.** Two connections in a row that each took 4.5 s to open marked a link as jammed, and for three minutes it counted as the thinnest.
Two ordinary breaks did that to a good link in `Harsh` 64000596 (at 48d20e6), which then did not settle in two minutes. Alone, it was never measured on real packets.

**Other attempts.** Holding back the dials to home relays while the link has a queue left 2 to 4 of 18 stuck. Together with the memory, all 18 saved their text within 97 s, in each of two runs.
But `link-roster-on-a-thin-link` then failed on a loaded machine, and a break looks like a queue, so the holding was taken out. Counting any slow answer as a jam took distant or busy relays for one, and
`TestFreshnessProofsThatStayLateStartNoRush` then counted 680 dials. Only the opening of a connection says nothing of a relay's load.

**Part of it is mended.** [A late datagram now marks the jam](a-slowed-link-was-swept-as-a-quick-one.md), which no break can imitate. In `one-honest-relay` with 16 to 60 such links and little other load,
23 of 112 rosters came late before, in up to 147 s, and 14 of 120 after, in up to 90 s. Slowing the mail too, or holding back the dials home, did no better. In the late cases that we traced, 14 liars'
forged rosters shared the link, by datagram and by TCP. The bucket counts Ethernet's headers, so it carries only 1.6 kbit/s of small packets.

**Why it is hard.** Until something answers, a jam looks just like a block, in which P3 needs
those dials at once.

**Fix.** Only a late datagram tells them apart, and the first left 36 s after the trouble began, behind a dozen dials. A device that starts to look for another way in now first sends each home relay
one. A path that has not been welcomed no longer outweighs their answers. In the simulation the jam is known after 16 s and not 51, and the device makes 7 to 9 dials in 45 s over 40 seeds, where it
made 11 or 12. That is within half of the link, with nothing to spare. It was not measured behind real token buckets, and a network without UDP gains nothing.

**Test.** `TestADeviceDialsNoMoreThanAThrottledLinkCarries`.

## A short break cost most of a minute

In the same run a quick device took 60.8 s. Its way to the one honest relay was cut for 20 s, just as it visited, and a silent relay was asked again only after 48 s. A device that has
a link with room now asks it at each keep-alive, which costs 52 bytes for each silent relay. `TestARelayThatMissedItsVisitIsAskedAgainWithinAKeepAlive` shows it.
