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

## Details that `docs/roll-call.md` gave until 5.0.0

A crash loses nothing. After a restore or a change of phone, the phones put the table right by themselves.
After a restore they do so until two days after the roll call ends. Meanwhile a row that may be out of date
has a `doubt`. Such a row is never `safe`, and a doubt never ends a `help`. A question or a call for help that is said again
enters the inbox marked `may_repeat` and `order_unknown`. A call for help that was delivered in a camp is repeated when her phone reaches its relays.

| what happened | what follows |
| --- | --- |
| The caller was restored from a backup. | Each row has the doubt `mail_lost` until that phone has heard of the restore, and has repeated its answers. If the roll call was closed after the backup, close it again. People who were added after the backup are counted as `unknown`. |
| The caller has a new phone, or was restored from before the roll call. | The roll call is `recovered` from the phones that have it, with the first 120 bytes of its question, and each phone is asked to repeat its answers. People who have no row yet are counted as `unknown`, and share one row of `show`. Run `remind` with the original `--team` or `--to-file` to give them rows. If the list has changed, each stays `unknown` as well until her phone shows that it was asked before. A question that was cut short must be given again, with `--question`. If a restored caller had heard from nobody, the roll call comes back with the first answer. |
| No answer has the caller's signature. Phones of 3.0.0 keep none, and one that makes up a roll call has none. In a roll call of 512 people or more, most first answers leave it out, and a plain "safe" also the question, until the caller asks again. | The roll call is `unconfirmed`, and is listed only once a second phone names it or someone calls for help. Nobody else is told of it until a signature comes, or you give `remind` the question with `--question`. |
| A restored device repeats a command under its `--id`. | `start` gives the same roll call, with the same id. Nobody is shown a question, a reminder, an answer or a closing text twice. Someone who has deleted the roll call gets its question or its closing text again, with the mark `may_repeat`. Another question under that `--id` is another roll call. A repeated `safe` ends no later `help`, but a repeated `help` always stands again. |
| The caller's folder has run on two machines. | About a minute after one copy stops, the other asks every phone to repeat its answers, as after a restore. |
| Someone who was asked was restored, or her folder has run on two phones. | She is asked again, since her phone may have lost her latest answer. Her row stays. |
| Someone who was asked has a new phone. | She is asked again. The old phone's answer has the doubt `new_phone`, and its `safe` ends no call for help. |
| Someone's phone has forgotten her `help`, and she answers `safe` before it has learned the time from its relays. | Nobody can tell which answer is the later. So the `help` stands, with the doubt `order_unknown`, and she is asked again. |
| The caller recovers an old answer that her phone has forgotten, and has since changed. | Her row shows `help`, whichever of the two that was, with the doubt `order_unknown`, and she is asked again. An old call for help enters the inbox marked `late`. |
