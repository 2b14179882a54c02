# An overload ends with no filter

**Problem.** On [the model](collapse-model.md), a start at 22,000 packets a second collapsed for good, and a burn then missed promise 3. Only [a filter upstream](two-doors.md) had ended that.

## Which packets

The model now counts them by kind. These are thousands a second to one machine, in the collapse of 5.0.0 at 22,000.

| | From relays | Datagrams | Calls | Closes | Data | Acks |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| A calm start, with room | 9 | 0.5 | 1.8 | 0.5 | 7 | 6 |
| 10 to 20 s into this one | 5 | 6 | 11 | 2 | 16 | 9 |
| 60 to 70 s into it | 0.4 | 154 | 67 | 4 | 13 | 5 |

Counts by their cause showed three steps. Admitted work passes the limit, and loses packets. TCP's repeats then make quick links seem thin, and a thin link sweeps early and for ever. And one sweep is up to 1,200 datagrams and 300
dials, so a few devices in a hundred drown the rolls of the rest.

## The arithmetic

A machine has three of 300 relays. One datagram a minute from each of a million devices is 50,000 packets a second there. Promise 3 also needs a dial, since the one honest path may pass only TCP. So the least sweep is 100,000,
and **the visits cannot fit 22,000, or 30,000.** A fleet that sweeps has to get its roll back, and cannot wait for its visits to succeed.

## What a device can verify

Liars and a censor can feign anything about 299 relays. Only the 300th relay's own conduct is beyond them.

| Option | Verdict |
| --- | --- |
| Visit fewer relays, or less often, when most lose packets | Liars drop packets too, and the honest relay then waits past the minute. |
| An overloaded relay asks to be left alone for some minutes | One flood before the burn would buy that time. |
| Fewer repeats when many relays are silent | Likewise, on a link that loses a packet. |
| Each relay's signed and dated word, passed on in other relays' answers | It would fit: about 22 large datagrams a minute. But it rests on the device's clock, and is a second roll. Not built. |
| All visits in common seconds | The first cannot be. It is due 36 to 57 s after the last roll, wherever that fell. |
| Every later visit in common seconds, once a relay has missed the roll | Liars could then crowd a fleet's visits to the honest relay into 6 s of 45. |
| **The same, only for a relay that has itself lost a datagram** | Kept. No gap between two tries is longer than before. |

That is the tide (`fresh/tide.go`): 6 s in every 45, by the clock. It is priority in time, where the filter gives priority in a queue. It applies to rosters of over 160 relays, as does all else on this page.

## The changes

1. **No visit before the roll's last answer is due** (`fresh/vast.go`). First datagrams leave 36 s after the last word, and not 26 to 31. They are 17 ms apart, and not 20, so each relay still gets four. The last answer leaves after 8 s, and not 12.
   Only late datagrams can slow the search. One late roll has no cell asked, and no path timed again, which was 1,900 frames a second in a burst.
2. **The tide.**
3. **The roll first** (`links/line.go`). While most relays are left to the tide, a device makes do with one link for 19 s, and asks a cell for a proof once in a keep-alive.

Each figure is one run, on a machine of its own with eight cores. The later builds also have that day's savings in the relays' links, which took a start from 23,000 packets to 19,000. With those alone, one run at 22,000 collapsed in the burst.

| With no filter | 5.0.0 and its fixes | 1 | 1 and 2 | 1, 2 and 3 |
| --- | --- | --- | --- | --- |
| A start, a burst and a burn at 22,000, twice | collapses; 464 and 3,600 miss promise 3 | calm twice | calm once; no miss | calm twice |
| The same at 28,000 | calm | calm | calm | calm |
| Calm after 30 s at a tenth of 30,000 | not in 155 s | not | not | not |
| Of 45,000 | not | not | 82 s | 76 s |
| Of 65,000 | not | not | 55 s | 58 s |

One run each cannot show that the third change gains anything by itself. **Those runs flattered the tide.** They began together, and so met it in one phase. Two more sets followed.

| With no filter | The first build that landed | With 5 s more for a roll that lacks a few relays (9c274e3c) | And one more call for those |
| --- | --- | --- | --- |
| At 22,000, in three seeds | collapses thrice, with no miss | calm thrice; the burn takes 9 to 12 s | calm thrice |
| At 28,000 | collapses when the burn meets the burst; 3 miss | calm | calm, and texts stay prompt through a site's loss |
| Calm after a squeeze at 30,000; 37,000 | not; not | not run | not run |
| At 45,000 | not | not in 135 s | not |
| At 65,000, in two phases | not run | 63 and 84 s | 69 and 62 s |
| After 40 s of blackout at 28,000 | not in 145 s | not run | not run |
| Of 720 devices, those that miss promise 3 in a flood of the one honest relay | 18 | 25 | 2 |

So **the least that recovers is 65,000,** and 45,000 in a lucky phase. 5.0.0 recovers at 100,000, in 68 s, and not at 65,000. With the filter, the first build that landed needed 63 s at 30,000, where older runs on another machine took 38.
The further call showed no gain, so 3a29555f has it and 3d34e9df takes it out.

The flood's figure went with the tide's phase: a flooded relay was left to the tide within the roster's minute. It now keeps its usual visits for 81 s, if no more than three relays lose datagrams. Two runs then had 7 and 9 misses.
**5.0.0 has 2 and 3,** most likely since its first datagrams leave 5 s sooner. That last change had one more run at 22,000, which was calm, and none with a squeeze.

## Two mends to the model

Both made it harsher than the product, and both are in the runs of 5.0.0 above. A dial for a way in was made 17 times, though a device makes one in 4 s at any size. And a relay's queue of datagrams was not scaled, so its answers
came up to 17 times too late.

## Cost

- A relay that was silent is asked once in 45 s, where a device with a link asked it every 26 s. A break that covers that datagram and its dial costs up to 45 s.
- While any relay is down, the tide wakes a phone's radio once more in 45 s.
- A relay that comes back just before a tide is visited by the devices whose roll has yet to find it.
- One who floods the honest relay first can have it left to the tide. Its visits then come in 6 s, until it answers first datagrams again.
- In a device's first minute, `saved` comes up to 9 s later if the roll lacks more than three relays. After an outage of a minute it may then wait for the tide.
- In a flood of the one honest relay, about 1% of 200,000 devices miss the minute, where 0.4% did.
- If the home relays withhold the roll just after a start, the first datagrams leave about 3 s later.

## What stands in the way

**At 30,000 admitted work alone fills the quiet.** Between two tides a machine was sent 60,000 to 70,000 packets a second, of which visits were a tenth, and the relays used all their CPU. That is a million devices' new links, their
checks, a minute's mail, and TCP's repeats of those. About half of the devices had a roll by the next tide. Their next one was late, and their first sweeps fell in the next quiet. So devices would have to hold back mail and
second links until their relays lose no packets. Nothing tells them that yet.

**22,000 has no room to spare.** After the burst a machine is sent 26,000 packets a second for 20 to 40 s, though texts are back at their usual rate. Checks and `Prefer` frames are part of that, and we did not trace the rest.

**A million on machines of 28,000** bears a start, a burst and a burn that come one after another. It does not bear a burn in the burst, or a blackout, by the runs of the first build. A site that returned was still sent 300,000 packets a second 40 s later,
and 43% of the devices had their third link.

A network of 65 to 160 relays has no tide, since thin links can keep promise 3 there, and need all of the minute.

## Wrong guesses

- That the tide alone would do. Devices that took their links for thin never finished a pass, and so never came to it.
- That the first proof of a start could be left to the roll. That rule never applied in the model, and was dropped.
- That two calm runs showed a margin. They had the same curve as the runs that collapsed, until 15 s after the burn.
- That the model could be judged on a shared machine. Its devices starved there, and no design recovered even at 60,000.

**Tests.** `fresh/vast_test.go`, `fresh/tide_test.go`, and `TestTheOneHonestRelayOf300IsFoundAfterASiege`, whose six kinds of liar and censor also passed at 36 other phases of the tide, in 44 s at most.
