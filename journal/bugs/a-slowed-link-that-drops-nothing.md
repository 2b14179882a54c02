# A link that slows and drops nothing holds a minute of bytes

This is N9. The full buffer is a limit, which the threat model states. That the device then [keeps it full](#traced-again) is [mostly mended](mail-filled-a-link-that-had-slowed.md).

**Who found it.** `fleet-mixed-window` at 0.05, on links shaped above TCP. One of 20 devices at 2 kbit/s missed the minute in two runs of three, at 60.5 and 66 s.

**Cause.** Those links hold 16 KiB for each connection, which is over a minute at that rate. Traces showed queues of up to 101 s. After the fall, texts still go by three ways at the quick link's pace, up and down.
Each mirror then adds a whole roster, which is 15 s, and is asked again when its answer is late. Nothing can pass such a queue, and the device's timers allow for 30 s.

**Tried.** [Slowing the dials](a-slowed-link-was-swept-as-a-quick-one.md) mended the same workload on links that carry packets, but not this.

**Why no window can mend it.** The fall cannot be foreseen, and nothing can be taken back out of the link's buffer. The minute carries 15 kB, of which a search of 60 relays and a burn take 4.
So the bytes under way would always have to stay below 11 kB, the kernel's repeats included. But the kernel still takes the link for a quick one, and repeats each packet several times before the first is through.
We let a link of 8 Mbit/s and 60 ms fall to 2 kbit/s on real packets, once for each load, and noted its longest queue:

| Texts sent as it fell | Queue |
| --- | ---: |
| one of 100 bytes | 27 s |
| one of 1,200 bytes | 59 s |
| one of 3,000 bytes | 39 s |
| three of 3,000 bytes | 69 s |
| eight of 3,000 bytes | 67 s |

One text can fill the minute, and eight do no worse than three. A seized relay can fill the downlink in any case. Letters far smaller than today's, or a transport that paces its own repeats, would need another protocol.

**Not tried.** Polling one mirror at a time on a thin link, which would only make it rarer.

## Traced again

`fleet-mixed-window` with 40,000 devices missed the minute on 4 of its 400 at 2 kbit/s. We played it with 400 devices, 100 of them so slowed, and no mirror, on an overloaded machine.
Two missed it on links shaped above TCP. On packets one took 62 s in one run, and none was late in another, but a third of the packets were delayed by the machine.

A log of the shaped links showed three causes. **The first two are the device's, and are open.**

1. An idle device has not noticed the fall. Its first post leaves at the old rate, and is repeated through other relays, which queues 30 to 70 s.
2. Its answers are then late, so it sweeps. It still dials three or more relays a second, and those packets alone keep the queue from draining. It stayed at 38, 57 and 100 s.
3. Only a late datagram would tell it of the jam. But these links drop a datagram behind 1.5 s of queue, and never drop a dial.

We gave the shaped link one buffer of 30 s for all three kinds. Two devices still missed the minute, so that was not kept.

**A lead.** Relays were heard throughout while they owed answers. That shows a queue on the uplink, but `observeLateCheck` looks only once, and forgets the rate only if the round trip has grown fourfold.

**In the simulation.** With 21 relays, LTE falls to 2 kbit/s and 2 s, and the device sends at once. A burn is published 5 s later, and only the three home relays withhold it.
These links drop nothing, and no kernel repeats a packet. Each row has four seeds.

| Sent at the fall | The burn took | Dials, polls and datagrams until then |
| --- | ---: | ---: |
| nothing | 16 to 38 s | 19 to 22 |
| 300 bytes to three people | 50 to 61 s | 44 to 71 |
| 300 bytes to twelve | 204 to 269 s | 158 to 194 |
| 3,000 bytes to twelve | 241 to 309 s | 139 to 510 |

If the home relays pass the burn on, it takes 3 s even then, since it needs only the downlink.

**Test.** `TestABurnComesThoughMailWasSentAsTheLinkFell`.

## Repeats now wait

A trace showed that the whole post was queued again, through another relay, before its first answer could come. Now copies and timed retries stop once 3 KiB are unanswered. The device sends
each relay a check, and goes on when any one answers, since the mail has then left the link (`endpoint/outbox/retry.go`). So a liar that stays silent holds nothing up.
The price is one more round trip for such a burst beside a failing relay. We reasoned that, and did not measure it.

These are the same simulation's figures, with eight seeds.

| Sent at the fall | Before | Now |
| --- | ---: | ---: |
| 300 bytes to three people | 50 to 65 s | 27 to 37 s |
| 300 bytes to twelve | 139 to 269 s | 42 to 70 s |
| The same, one every 2 s | 70 to 153 s | 57 to 86 s |
| 3,000 bytes to twelve | 241 to 309 s | 74 to 233 s |
| 150 kB to one | 72 to 122 s | the same |

If the burn comes at the fall, and the mail up to 25 s later, the slowest runs of those rows now take 49, 93, 106, 187 and 192 s. They took 88, 254, 127, 343 and 192.

On real packets we played `fleet-mixed-window` once before and once after, side by side, with 21 relays, no mirror, and 400 devices of which 100 fell to 2 kbit/s.
Before, two missed the minute, at 61 and 65 s. After, none did, and the slowest took 43 s. One run each is little evidence.

**What is open.** The first window alone can take the link for 40 s. Datagrams, dials and requests for proofs are still repeated on top of it, and the rule does not cover bulk.

**What failed.** A bound of 2 KiB cost three short texts their third way on a calm link. Renewing the presumed queue while no relay answers changed nothing.
Holding all mail while the link has a queue helped only the texts that were 2 s apart, and not enough.

**Tests.** `TestABurnComesThoughAFewTextsWereSentAsTheLinkFell`.
