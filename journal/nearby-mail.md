# Mail between two devices, with no relay

## The problem

Two phones on one Wi-Fi could not exchange a word. Letters and acks prove themselves, so carrying them is easy. But relays also gave a device the time, news of ended
keys, a memory of what a lost store had taken, and a list of earlier mail. Each needed a substitute, or a reason to wait.

## Decisions

**The same letters, by the same inbox.** The outbox hands out its stored letters, and a neighbour is one more way into the inbox. A link stores nothing.
A neighbour as a kind of `links.Path` was rejected on paper: its round trips would have fed the measurements of the uplink, and its absence the search for relays.

**A message delivered nearby ends like any other, and only its waiting row is kept.** Keeping it in its stream would have made its return free. But counts, lives,
deleting and roll calls would each have needed a new case. So `recall` undoes the end instead, and the usual inquiry about a former phone follows.

**Both ends give the owners the acks.** The first plan had only the recipient do so. If its store is lost first, the sender would then ask for ever, and the restored
phone would never hear of its gap. An `Ask` may now bear acks. They count as any others do, only while their key has its name.

**Clocks are asked for, and timed from the question.** A plain "current" or "expired" would go stale, and could be held back on the way. A time is carried forward by
the asker's uptime, and compared with the asker's own roster. A member's clock also stands in for the one relay when a date is guessed, so a wrong order still takes two wrong clocks.

**What a wary phone takes.** Every sender that has rebooted in a camp guesses its dates, and so marks every letter `again`.

| Rule | Result |
| --- | --- |
| Owners are away, so take it, as for a link | A restored phone shows repeats. |
| Wait for two owners whenever the phone would ask | Built first. A replacement gets no nearby mail for 30 days. |
| Wait, unless the owners have greeted the phone, and it either never went back or the message was written since | Chosen. |

The last rule rests on the sender's own inquiry. So in a camp that inquiry does not stop at the first stretch without acks.

**A letter after a break waits 55 s.** Taking it at once could pass saved mail while the uplink is only briefly down. Waiting for good would silence every
replacement, since a break stays on for each name that it has not yet written to. The cost is up to 55 s on such a sender's nearby mail.

**Carried mail is sealed past a large body.** At first it waited, as on a link, until the body was saved. The lab showed the cost: nothing is saved in a camp, so each
long text held up all later mail to that name for a courier's trip. Now only the word `saved` waits for the body.

**Files are pulled in runs of 16 kB, 16 at once.** The downloader's choice among relays has no use here. Chunks go into its download, so either path goes on from where the other stopped.

## What the simulation found

- A member can show its new card before the owners have it. They then listed the old phone's acks with no card to check them by, and the sender took that for
  "none", so the replacement got a repeat. Such a reply no longer counts, and the owner is asked again.
- A sender shows a restored phone its lost ack long before the relays bring the mail around it. The gap was reported then, and not again in its place. Such an id is now marked.
- A question that had been made long for a pouch went over a link that returned. Its replies overran the allowance, and the device banned an honest relay. It is now asked afresh.
- A letter from nearby waited long for its body, and meanwhile its sender brought the owners the lost store's ack. The phone now asks again once such a body is whole.
- One check took `delivered` to mean that the owners have the acks of a message's files. For an ack given nearby it now looks at their disks.
- Another had each letter after a break wait its own 55 s. In a camp it now spares one that follows a letter which has waited, and has already passed the saved message.

## Figures

200 real devices ran in one process on four cores of a busy machine, over loopback, with their folders in memory and their relays stopped. Each row is one run
of 2,000 texts of 200 bytes, a quarter of them to one name, timed from `Send` to `delivered`.

| Sent | Median | p99 | Slowest |
| --- | ---: | ---: | ---: |
| over 10 s | 4 ms | 32 ms | 106 ms |
| all at once | 1.9 s | 2.3 s | 2.3 s |

A body of 8 MiB took 0.4 s.

## Details that `docs/camps.md` gave until 5.0.0

In a camp, nobody hears of a revocation until a courier or an uplink brings it. So nearby mail shows when its
sender's card was last confirmed. A card is confirmed when two relays show it to the recipient, in their
replies to a pouch or over a link. Mail that a relay brings does not count, since one relay can lie.

A member who is online asks its relays about another's card before it trades mail or lends, unless it has done so in the last
30 s. A lender and a courier ask again every hour.

The recipient may be a stolen phone too. So a sender keeps what it has delivered nearby until two of the
recipient's relays have accepted the ack, which both ends give them at the first chance. If the recipient's
key has been revoked by then, the message is `queued` again, and goes to that person's next phone. She may
thus get mail that she has already read, marked `may_repeat`. The mark can be missing while the sender or a relay on the
message's way still runs 3.0.0.

| Mail waits | Until |
| --- | --- |
| To a phone that is new or was restored, if it could be a repeat | Two of its home relays have answered, over a link or in a pouch. Mail that is written after their first answer does not wait. So connect each phone once before it goes to a camp. |
| From a phone that replaces another or was restored | The recipient's relays have said whether they hold earlier mail, or 55 s have passed, and it is marked `order_unknown`. Earlier mail that comes afterwards is marked `late` or `order_unknown`. If two relays say that they hold an earlier long text, it waits for all of that. |
| To a replacement phone, if it had already been sent to the old one | Two of the recipient's relays have said what the old phone received. |
