# The frames that a short text is spared

## The problem

At full size relays' machines spent more time in the kernel than in programs, and four frames in five between relays had a packet to themselves.
A text's floor is 9 frames between relays (three uploads, three receipts, two acks and one `Delivered`) and 5 on devices' links. It took 17.5 to 23.4, and 10 to 17.

`internal/relay/frames_test.go` counts them in virtual time, with each cell's relays in three sites 20 to 40 ms apart. The frames that a machine gives a link in one instant
are one write. TCP's own acknowledgements are not counted. Nor are a conversation's keys, or the marks of a send under a key, which an earlier count of 27 had included.

## What each change gained

Frames between relays, and then on devices' links, for each text. A backlog's figures are frames and packets.

| A calm text | LTE | 3G | 30 kbit/s |
| --- | ---: | ---: | ---: |
| Before | 17.5; 10.4 | 23.4; 14.7 | 23.4; 17.0 |
| Two owners send `Delivered`, and not three | 15.6; 10.4 | 21.5; 14.6 | 21.5; 16.9 |
| Cellmates share receipts | 11.7; 10.3 | 13.9; 14.1 | 13.8; 16.6 |
| The first of those owners uses both of the sender's ways again (see below) | 12.1; 10.5 | 14.2; 14.6 | 14.0; 17.0 |

| A first contact | LTE | 3G |
| --- | ---: | ---: |
| Before | 34.9; 21.5 | 40.9; 25.2 |
| The device is passed one answer to a look-up, and not three | 34.9; 18.5 | 40.9; 22.2 |
| With the two changes above | 29.2; 17.5 | 31.2; 21.1 |

That test's look-ups are so rare that each asks three owners. Where they are frequent, one is asked, which spares four more frames of each way's six.

| A backlog, on LTE | Between relays | On devices' links |
| --- | ---: | ---: |
| Before (8 cells) | 15.8 in 8.0 | 9.9 in 5.2 |
| It takes one way, and its frames wait for each other | 8.9 in 4.5 | 6.2 in 2.7 |
| The same, with every relay reading 1 s late (12 cells) | 25.6 in 16.9 | 19.7 in 13.3 |
| Two late `Welcome`s count as `SlowDown`, and no relay is asked twice for a card | 14.1 in 8.7 | 13.0 in 8.8 |
| Standbys are told to be patient, and a rising timeout is told less often | 12.9 in 8.0 | 10.9 in 7.2 |
| With the changes for calm | 12.3 in 7.4 | 10.3 in 6.6 |

The backlog's texts came as soon as before: half after 0.68 s with prompt relays, and 3.8 s with late ones.
With 40 devices few frames meet on a link between relays, so the test shows little of what their waiting gains at full size.

**Rule 30's question** costs nothing in calm if neither end has a further device, since the receipts answer it. A first contact, or any text from or to a person with several devices, pays
8 frames inside the sender's cell and 4 on her link. A backlog pays that once or twice, which is 0.4 frames a text.

## How to spare a copy its six frames

A copy must leave 60 ms after its text, which is before any answer could have come. Any later, and a failing relay would add more to the wait.

| Option | Frames for two ways; three | Verdict |
| --- | ---: | --- |
| As it was | 12; 18 | |
| Owners do not answer a letter that they have answered | 9; 12 | Not built. One lost packet of receipts, or a relay that withholds only those, would cost `saved` a timeout. |
| Owners send their receipts to the copies' entry relays too | 9; 12 | Not built. Each of those is a packet on a quiet link, with an acknowledgement of its own. |
| The entry relay shares its two receipts, and its cellmate believes it | 7; 8 | Not built. False receipts would cost a text a round trip: 916 ms against 340 in the test. |
| The same with the owners' attests, and the copy goes nowhere | 7; 8 | Not built. A liar could leave out the only owner that pushes: 2.2 s in the test. |
| **With attests, and the copy goes to the third owner, which is silent** | 8; 10 | Built. A copy still reaches every owner that has not vouched. |

If the receipts are not there in time, or any of the relays runs 5.0.0, the copy goes as before. So the gain needs two receipts within about 45 ms, and a slow disk loses it.

## Wrong guesses

- The second `Delivered` first went by the sender's older way. For a busy pair that way can be long out of use, so its entry relay had no credit left, and dropped it. Beside a slow disk the p99 until
  `delivered` rose from 0.3 to 5.6 s. Then only the latest way was used, and a sender missed most of 200 refusals, since that way had carried one poll.
  So the first owner uses both ways as it did, and one whose disk has stalled has both cellmates tell the sender at once.
- An entry relay can call any letter a backlog, which stops the standbys' copies. So owners attest no such letter, and its copy then brings theirs back.
- The quickest owner was first used only if it had answered within 30 ms. That switched it off in a fleet's return, when it matters most.

## What it costs

- A failing lead costs a backlog one retry timeout at each end. A backlog is two or more texts that have waited 5 s and four timeouts. Calls for help and roll calls never are.
- An entry relay that shares receipts, and withholds `Delivered`, can delay that word until the sender's poll after 4 s, for about one text in three. So can an owner that passes an ack to only one cellmate.
- If the owner that is asked for cards fails, one look-up at each entry relay waits for twice that owner's usual time and 10 ms, which is 60 ms at most in a calm network.
- A device whose home relays both welcome it very late sends no copies for up to 8 s.

## What stands in the way

- **A device's link still carries 10 to 17 frames.** Each way has an upload, its receipts, a push and its ack, and they are what masks a lost packet. Leaving out an answer saves little, since TCP then sends an acknowledgement in its place.
  A device's first 40 texts still take three ways, which [the loss target needs](three-ways.md). The third now costs relays two frames and not six.
- **A send under a key** adds 5 acks on the recipient's link and 4 between relays, if its sender has been quiet for 30 s. Those are its marks, which were not touched.
- **Standbys step in for a backlog when all relays are late,** since their first `Prefer` leaves before the device knows that. It costs 0.6 notices and 0.8 acks a text.
- On 3G a delay of 1 s is not told from a lost packet, so the backlog there still takes 13.9 frames.

## Questions on a link that has gone dark

At full size, relays got 4.2 questions about slots, 2.5 look-ups and 3 `WantCards` for each device in a return's first second, before half the devices had a link. We took those for repeats that devices had written
to their dark links, and that TCP delivered at the heal. In the simulation two first texts sent 12 questions in 25 s. A relay that has said nothing since a late question is now checked, and not asked again, which left 6 in 40 s.
No look-up is repeated to such a relay either, since a repeat has it ask the name's nine keepers.

In an overload, every text whose receipts were a second late asked its own question, which was a fifth of the frames in `TestARelayThatFeignsALineCannotIdleItsCell`. While relays are late a device now asks one such question a second, and it waits
8 s longer beside a relay that has said `SlowDown`. That took only a quarter off, and what asks the rest was not traced.

## The main number

`tail.py --burst 4`, one seed, before and after the changes for calm, side by side on a very busy machine. Each cell has the calm p99 in ms, and what a paused and a withholding relay added.

| Link | Before | After |
| --- | --- | --- |
| 200 ms, 1 Mbit/s | 221: 63, 59 | 227: 56, 56 |
| 700 ms, 100 kbit/s | 803: 52, 60 | 809: 45, 40 |
| 2 s, 30 kbit/s | 2,271: 65, 113 | 2,269: 62, 116 |

The two quick links could not be judged there: up to 29% of packets were late, and the calm p99 swung from 136 to 907 ms. So the same bursts ran in the simulation, with three sites, 600 texts, and one seat of every cell paused.

| The p99 in ms, calm and paused | Before all these changes | After |
| --- | --- | --- |
| 60 ms, 8 Mbit/s | 104; 166 | 108; 162 |
| 50 ms, 64 kbit/s | 196; 248 | 194; 250 |
| 200 ms, with 5% lost | 318; 560 | 316; 374 |

With loss and a faulty relay together, that p99 is a handful of texts, and one real run was worse after the changes (803 and 384 ms, against 1,073 and 590). So we counted the texts that took over 500 ms, of 4,800 in the simulation.
Beside a silent standby there were 98 before and 95 after. Beside a paused relay there were 46 and 62 at two commits before, 47 and 47 up to the shared receipts, and 89 at the end. The commits between those last two mostly put
earlier behaviour back, and runs of 600 texts ranged from 0 to 22. So it may be chance, but that is not shown.
