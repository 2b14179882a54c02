# A start on a long link

## Where the time went

At 2 s and 2 kbit/s, a queued text arrived 57 s after a start, and waiting mail after 40. We logged every packet and frame of one start
(`LINKS=thin PACKETS=thin bench/field/wake.py start none`). The uplink was never idle, and hardly any of it was mail.

| Step | Before | Now | Limit | What it had waited for |
| --- | ---: | ---: | ---: | --- |
| The first hello has left | 8.6 s | 4.0 s | 4.0 s | 18 SYNs and 12 datagrams |
| The relay's hello has come | 16.4 s | 8.7 s | 8.6 s | the answers to those, on the way down |
| `Welcome`, and the mail | 32.1 s | 16.1 s | 15.8 s | more SYNs, and a reset or an ack for each SYN-ACK |
| The mail is shown | 37.4 s, marked | 17.7 s | 16.6 s | five seconds for a second owner, whose handshake had only begun |
| The text has arrived | 52.8 s | 18.9 s | 18.4 s | the second handshake, the mirror and three guests |

The limit is the packets of two handshakes and of the mail, at 250 bytes a second, with their round trips. **So 15 s is out of reach** while a handshake has 1,800 bytes.

Four things had added up, since until a relay answers, a long link looks like a blocked one.

- The kernel sends a SYN each second, and the relay's kernel answers each. So one dial costs 340 bytes up, and 240 down.
- Each dial called both of a relay's doors, and the third relay was dialled after a second.
- A run that follows one with no link searches after 2 s. The first answer came at 2.5 s, and by then it had asked every relay and the mirror.
- That answer then passed for one that had sat out a break, so the open dials were closed and made again.

## The rules

- **A start expects the last run's round trip,** if that was a second or more. The third dial and the search wait that much longer, and the first two dials call only the outer door.
  A link that has become quick and is blocked pays up to 3 s of promise 3's minute. Longer waits for every start would have cost all devices that.
- **A first answer within 3 s is believed.**
- **Two handshakes go together.** Each uses one direction at a time, so they fit even 2 kbit/s if the second follows by 2.6 s. Only the one that ends first measures the link.

| Medians of three starts | 300 ms | 700 ms | 2 s, 30 kbit/s | 2 s, 2 kbit/s |
| --- | ---: | ---: | ---: | ---: |
| Waiting mail is shown, before | 4.6 round trips | 4.6 | 4.9 | 40 s |
| With these rules | 3.5 | 3.4 | 3.4 | 17.7 s |
| The same, if the last run had a quick link (one start) | 3.4 | 3.5 | 3.5 | 35 s |

## What went wrong

- We first let the gap between the two SYN-ACKs set the second handshake's delay on every link. Jitter passes for a low rate there, and mail took 4.8 round trips in the simulation. The gap now counts only on a link that was narrow, or is long and new.
- `TestKeyMarksDoNotKeepThePaceOfALinkThatIsNoLongerThin` had passed at one seed only because the handshakes overrated its link six times. The refund that it guards counted the round trip as the time of the bytes, and no longer does.

## The first letter in a datagram

A letter proves itself, so it needs no link. Three designs were weighed.

| | The text arrives after | |
| --- | ---: | --- |
| The letter leaves blindly at the start | 0.6 round trips; 3.8 s at 2 kbit/s | Tried on 4.0.0. A phone with no coverage could no longer cancel what it had queued, and a folder that was put back sent what had been cancelled. |
| The same, with a greeting in it that the relay checks first | the same | Not built. It has the first fault too, and puts a cancelled letter into a relay's hands. |
| The greeting goes first, and the letter follows its answer | 1.7; 6.8 s | Chosen. The letter waits for the same word of one owner as on a link. |

So the targets of one round trip and 5 s are missed, and cannot be met while queued mail can be cancelled. Without UDP the least is 3.5 round trips, for the same reason, and it takes 4.0.
The answer also lets other mail leave with `Hello`, so the sender hears of two receipts after 3.4 round trips, and not 4.5.

At 2 kbit/s, two letters and their uploads with `Hello` put waiting mail off from 17.7 s to 24. A narrow link therefore gets one letter, and its uploads wait for `Welcome`. That costs 0.7 s.

## What stands in the way

- **A dead home relay.** One greeting in three goes to it, and the text then takes as long as without UDP. Waiting mail takes 5.6 to 5.8 round trips when the third relay must be dialled.
- **The first start on a thin link** has nothing to expect, and takes 35 to 48 s.
- **A return with no signal.** The browser's `online` event, the library's `NetworkChanged` and Linux's routes already make a device dial at once. The lab's devices get none of those, so their 2 to 4 s
  are those of a link that returns unannounced. Dialling more often would add to every mass start, and was left alone.

## While the cell is down

An idle device used some 30 MB a day while its cell was down. Nine tenths were SYNs to its own dead relays, since it knocked twice a second although other relays answered.
While two of those say that its cell is down, it now does not knock, and dials each home relay once a minute, for 5 s. They also tell it when the cell is back.

| MB a day, by the minute of the outage (three devices at 300 ms) | 1 | 2 | 3 | 4 |
| --- | ---: | ---: | ---: | ---: |
| Before | 47 | 36 | 33 | 27 |
| Now | 40 | 15 | 6.2 | 4.6 |

The first two minutes go on finding out, and on the handshakes with the stand-ins. Over half of the rest is the dials that promise 3 needs.
