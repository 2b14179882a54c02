# The outbox

## The problem

Package `send` numbered messages into segments, and an ack named a number. Whenever a number could come to mean another
text, it needed a mechanism: guards, tallies, notes of cancels, endnotes, retired segments, stand-ins for drafts, and
recounts over all of those. It had 5,721 lines, 17 lines of tests, and a `stream` of 58 fields. Seven of its known bugs were
one bug, "a restored sender can repeat mail to a new phone", each by a route that the last repair had missed.

## The design

A message has one id from the moment that it is written. It goes through four stages: `written`, `sealed`, `vouchedFor` and
`acknowledged`. A cancel, a refusal, damage, a salvage and a new phone all do one thing, `unseal`: the letters from some
position on go back to `written`, and are sealed again in turn. Nothing is renumbered, so cancelling the oldest of 400
messages writes only its own rows, and now fits on a full disk.

The timing of uploads, copies, retries and polls was carried over unchanged, with its tests. It was tuned on thin links, and
none of it depended on segments. That, the claims and the keys of repeated sends are most of the package.

## Choices

**Where a waiting message's text is kept.** A row for the label would have been simplest, but a third copy of each text. The
label is built again from the sender's copy, and the id shows whether that is still true. The letter's row is written blank
with the message. Otherwise a disk that had filled could not seal the mail whose delivery would free it.

**Lost acks.** An ack no longer covers the letters before it. The first plan left lost ones to the polls, but a stream that
sends steadily is never polled. So an ack that overtakes another starts a *chase*, on a timer of its own. A sender that was
away offers its first and last letters, then 4, 16 and 24 at a time while each run proves delivered. A fixed run of 24 would
cost a thin link 1 kB whenever a recipient had only just begun to take its mail.

**A former phone's acks.** The sender asks 16 ids at a time, and stops after a stretch that the old phone never had. Asking
about all would hold up a replacement's mail by a round trip for each 16, and the new phone asks about repeats itself.

**Sealing a long list.** Sealing late means that 40,000 queued letters can all become due at once. They are sealed 512 to a
turn of the loop.

## Where the rules changed, and why

They were tried in the model only afterwards: see the next section.

| Rule | Change | How it was found |
| --- | --- | --- |
| 2 | A letter with no `after` has `follows`, the start of the last id that this key acknowledged. | A liar carried a letter and its ack past both honest owners, and the restored recipient reported no gap: `TestMailIsNotSavedBehindAnAckThatOnlyALiarHas`. The first cure named such a letter as `after` and sent its ack along, for 140 bytes in that case alone. `follows` costs 8 always, and also shows a gap that a live copy has made. |
| 3 | Without the time a letter still leaves by a relay, on a guessed date, marked `again`. | After a reboot with one home relay in reach, mail left before and would now have waited for ever. The guess is immediate if that relay bears out the clock, and otherwise follows a wait of 3 s. |
| 3 | Only a guess that was too high is forgotten. The guess is the earlier of the two clocks, or the later while a break is undated. | Owners keep the first sealing, and a low date still comes first. The later clock, and then the relay's, were tried first: with either, [one fast clock reordered mail](bugs/one-fast-relay-reordered-mail.md). A low guess once gave a false `late` (Harsh, seed 5337), which `follows` now prevents. |
| 3 | Any date over two minutes ahead of the time is forgotten, guessed or not. | A thief's relays agreed on the year 2100, and a name's dates would have stayed there (seed 30301). |
| 3 | Relays tell the time to the millisecond. | Two restores 0.2 s apart changed places (seed 4962). |
| 5 | One owner's proved want for saved letters is served, if new mail has met a gap there. It backs off from 8 s to an hour. | With one owner down and the hand-on cut, the third could never give the second receipt. |
| 6 | Mail that is sealed again for the same key stays `saved`, unless it was itself refused or damaged. | Taking it back was a wrong guess: the first letter is still at its owners (seeds 3693, 3952 and 4045). |

## What the model then showed

| Change | Result |
| --- | --- |
| 3: a letter leaves on a guessed date, and a low one stays | It holds with a slow clock, also if that store is then lost (2.1 million states), and with either clock when the phone is restored or replaced. |
| 3: the guess is the later of two clocks | **Wrong.** If a store with a fast clock is lost before it hears the time, its successor's mail comes first, unmarked. The one relay's clock, which came next, did the same if that was fast. So the guess is now the earlier of the two. Only for a store that has not heard the time since a break, when a low date is the danger, is it the later. What remains needs two fast clocks, one between two breaks, or a slow one after an unnoticed restore. It is in `TestLimits`. |
| 5: one owner's want is served | The model's sender always served any owner. It has no timers, so the backoff is not tried. |
| 6: mail that is sealed again stays saved | The model never took `saved` back, and it holds. |
| 4: a receipt covers the letters before | The model lacked this, and called a letter saved only when an owner held it. With it, **saved mail is lost**, as below. |

A phone refuses the first of three letters, passes it over, and acknowledges the second. The sender seals all three again. Owners
take the third on that ack, without the first, whose upload may have been dropped. Their receipts then called the first
saved. Now nothing is sealed behind a second sealing until that has its own receipts
(`TestASecondSealingIsSavedOnlyByItsOwnReceipts`). Checking the chain at each receipt would not do, since the owners may have the
ack before the sender does.

The same can still happen when the sender does not know that a message was skipped: another copy of the store cancelled it, or
it is sealed again for its date before its refusal is heard. The long random walks found the second case, and the model now
leaves both out. The first sealing's receipts would have called that message saved too, and a sender that lives uploads it
again at its next poll. To close this, every letter that is sealed again would need its own round trip.

## What went wrong on the way

- A stream forgot its latest offer as it emptied, before the poll had been rewarded. 119 polls that each brought an ack then kept to
  the background share, and took over 10 s.
- "This letter has gone up again" was tested as "at or after the last rewind", which holds for all later letters. One
  relay's false rejections kept a sender at one letter a round trip. Both were caught by the carried-over tests.
- The blank row made a queued message larger, and 5,000 reports no longer fitted a 16 MB disk. The store kept that row
  twice. It now keeps it once, since a lost letter is only sealed again.

## Numbers

The package has 4,800 lines and 800 of tests. That is less of a cut than was hoped. About 1,700 lines of segments,
guards and recounts went, and about 800 came for dates, boxes, inquiries and offers. A `stream` has 12 fields of its own, and
two named parts: its stored row, and its `transfer`.

Time from `Send` to the inbox in the simulation, with both ends on a 60 ms link, in milliseconds. Each cell is the median and
the second worst of 100 runs, so the second figure is rough. The failing relay is the first or second choice of either end.

| Link | Fault | 2.1.0 | Now |
| --- | --- | ---: | ---: |
| open | none | 70, 120 | 75, 145 |
| open | paused | 120, 180 | 120, 195 |
| open | withholding | 120, 145 | 120, 190 |
| open | killed | 90, 145 | 90, 155 |
| new | none | 195, 245 | 195, 255 |
| new | paused | 200, 295 | 200, 290 |
| new | withholding | 205, 315 | 215, 325 |
| new | killed | 200, 260 | 195, 220 |
| after a reboot | none | 265, 290 | 270, 305 |
| after a reboot | paused | 270, 350 | 275, 340 |
| after a reboot | withholding | 270, 380 | 290, 380 |
| after a reboot | killed | 265, 285 | 265, 310 |

## Details that `docs/protocol.md` gave until 5.0.0

| Field | What the sender puts in it |
| --- | --- |
| date | The time that two home relays have agreed on, and above the last letter to that name. With only one relay since a reboot, it guesses: the earlier of that relay's clock and its own, or the later if it has not heard the time since it went back or replaced another. Such a letter is not `saved` until two clocks show that its date is not too high. It asks a second relay through a tunnel if it must, and seals again if the date was too high. |
| `after` | The ref of the last undelivered letter to that name |
| `follows` | The start of the last id that this key acknowledged, unless `after` is later |
| `waited` | How long before the date the message was written. The recipient marks `late` by that time. With `again`, a multiple of 16,384 µs plus a count below 32 says that this time is a guess. The multiple is zero after a `break`, and otherwise above zero. The count is of the messages to that name that had no ack just after its writing, or zero if unknown. The date plus a time says that only the sender's clock gave that time, as for offline mail in a folder that was put back by hand. |
| `again` | Set unless this is the first sealing of a message that was written since this start, with the card and the time in hand |
| `break` | Set once the device knows that it went back or replaces another, until that name acknowledges a letter without `again`. The date is then 5 s ahead. |
