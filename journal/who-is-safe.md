# Finding out who is safe

## The problem

A trial evacuation of 107 people failed. The order looked like any message, 24 "SAFE" replies went to everyone, and nothing said who had
seen it. Reading states out of free text had already given [a wrong roll call](bugs/roll-calls-misled.md). The table has to stay right when
either end is killed, restored or replaced, with no help from relays.

## Where the table lives

| Option | Verdict |
| --- | --- |
| Derive it from the inbox and outbox at each read | Not built. Deleting a conversation would turn `help` into `reached`, and a page would read 80,000 messages. |
| A program that follows the inbox with a cursor | Not built. It races with deletion, the simulation could not run it, and 40,000 "safe"s would start 40,000 conversations. |
| Rows of its own, written in the transactions that take and deliver the messages | Chosen. The core gains seven hooks, and the rest is `internal/app/rollcall`. |

The ordinary storms run without it, so their pinned seeds replay as before. So `TestRollCalls` is the only storm that has its notes.

## Which answer counts

These three were rejected on paper.

- **The last to arrive.** A backup can hold an unsent "safe". It is dated when it is sealed, so it can come after a later "help" without being marked late.
- **The highest counter.** A restore turns the counter back.
- **The latest by the phone's clock.** A phone that has rebooted with no network has none worth trusting.

So an answer names the ones that its phone knew of, and a call for help stands until it is named, as in an observed-remove set. That alone would make a
restored phone answer twice, so an answer that comes in its turn with the relays' time also corrects older ones. If neither settles it, the row stays `help`.
The caller then sends her phone the ids that stand, and her next answer names them.

## Mending

Repeating every answer on a timer would cost 40,000 letters a round. Instead there are three triggers, and one response: say again what stands.

1. A gap. The device tells the sender, even if it knows of no call, since the call may be what it lost.
2. A store that went back. The caller doubts every row at once: waiting for the survey of gaps would show a stale `safe` meanwhile.
3. A new key. Nobody tells a device of that, so both ends of an open call look each other up, in a twentieth of the link's time.

The storm found one fault in its first 1,560 seeds. In seed 357 a restored caller learned of a person from her old phone's answer, and never asked her new one.

## What `seen` costs

A note costs the caller as much as an answer. Above 1,000 people a phone holds it for a millisecond for each further person, and an answer cancels it. At 40,000
that is 39 s, so prompt answerers send none.

## Speed

`go test ./bench/load -run none -bench RollCall -benchtime 1x -v -asked N`, with whole devices in memory, on loopback. These are single runs on 32 cores that other work kept busy.

| People | All reached | Exact, after the 10 s of answers | A page of 100 rows: median, worst |
| --- | --- | --- | --- |
| 4,000 | 1.9 s; 5.2 s | 0.1 s; 0.2 s | 1.3 ms, 24 ms; 1.4 ms, 143 ms |
| 12,000 | 14.8 s | 0.9 s | 3 ms, 318 ms |
| 40,000 | 52.6 s | 38.3 s | 7 ms, 919 ms |

The last misses both targets, of 30 s and 20 s. The load average was over 100. The caller used 45 s of CPU: 15 to take frames on its loop, 13 to commit, and 7 in
background cryptography. Reading the table's rows was 1.7 s of that.

On an idle machine, one run at 19116f83 met both: all 40,000 were reached in 25.1 s, and the table was exact 13.4 s after the answers. A page took 4 ms, and
183 ms at worst. From 8 s on it reached 2,400 people a second, and it took 1,900 answers a second. What fills the first 8 s was not found.

The first try at 40,000 never started. Each device opened a netlink watch, and those stalled the whole machine for minutes. Packed devices now open none.
