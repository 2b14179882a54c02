# Converting the mail of 1.0.0, 2.0.0 and 2.1.0

## The problem

The new message layer shares no frame and no ack with the old. Old mail lies in four places: on relays, with its
sender perhaps destroyed; in outboxes; half taken in inboxes; and in backups that may be restored a year later. No
relay can seal a letter again. So one message can reach a phone twice, as its old letter and sealed anew by its
sender, and that phone, its lost copy or its predecessor may have taken it already.

## What was built

- **A relay** copies its old store into a new one, and only reads the old (`relay/legacy`). Each waiting letter is
  wrapped whole in a letter of form 0, and each held claim in a claim of that form. Custody and delivery treat them
  like any other.
- **A device** converts its store in one commit (`endpoint/legacy`). Each undelivered message becomes an ordinary one
  with a `Former` field: its old id, salt and places, and its fingerprint.
- **The recipient** shows either form only if the fingerprint is new, its old traces and counts do not cover it, and
  the owners' old acks do not. It acknowledges the fingerprint like an id when it shows one, and never for a repeat.
  A small model of this found that each of those clauses is needed.

## Where it differs from the first design, and why

| First design | Built | Why |
| --- | --- | --- |
| A converted letter's id is a hash of its segment and number. Two texts in one place lose one, and a false guard is refused. | The id is a hash of the old content. | Both texts are kept, as new rivals are. It also saves the letters of a sender that had gone back from 2.1.0 to 2.0.0, which have no guards and would have been refused. A thief's letter is then only a thief's message. |
| Its digest covers only what the sender signed. | The wrapping is canonical, and a check wraps it again and compares. | The ref needs no special case, and a liar still cannot make a second letter from one. |
| It names its predecessor in `after`. | It names none, and has `break`. | A relay that has the predecessor's ack lacks its date and digest. The owners need no exception to "no gaps". The recipient reads the predecessor's place from the old header. |
| Old acks answer those ids, in the owners' store. | They have a table and two frames of their own, and delete nothing. | An answer with no signature, no serial and no day would have been a special case in the store, the hash trees, the inbox and the checks. Now deleting two packages removes all of it. A letter that a lagging relay brings back is acknowledged anew by its phone. |
| An old ack proves itself with its header. | Two owners' word, always. | One rule. It costs a repeat only if a phone goes back while one honest owner has lost its disk and the liar keeps silent. |
| An old claim belongs to its letter. | It stands alone, and ends with its own ack. | Its letter may have been delivered before the upgrade, and no answer shows that. The rule for a claim with neither letter nor ack would have deleted the file after 72 hours. |
| Drafts are sealed the old way at the conversion. | They are sealed when the recipient's cards have come. | A backup with drafts has no card. See below. |

Relays of 1.0.0 and 2.0.0 kept only each pair's last ack, so a segment's ack would not have been enough: the runs in
that segment's header are kept too. A thief can forge runs, so they hide only mail that its sender sends again, and
never an old letter.

An old count is not trusted where a trace is better. If the store took every letter up to some place within 170 days,
and has no trace of this text, then a copy of the sender had used that place, and the text is shown.

## What the tests on real programs found

The first run that restored old backups showed a replacement phone a file that its predecessor had, in two ways.

- Relays of 2.0.0 kept a file's ack with neither its claim nor its recipient's name, and we had meant to drop those. They
  are now kept under no name, and the `Former` field gives each claim's old id.
- A phone acknowledged an old claim only when a relay reminded it, so one that woke briefly never did. It now does so as
  it takes the letter.

A later run gave a replacement phone a false gap for each sender whose old mail was set aside. An owner looks for an ack of that
letter's id, and a message that is sent again has another. So the owner says that the mail is converted, and the phone goes by
the rule of 2.1.0: no gap if that key has written to it. That [hid a loss](bugs/an-old-backups-mail-passed-for-whole-and-in-order.md), and is gone.

## Costs

Each figure is one run on a busy machine, over loopback.

| What | Took |
| --- | --- |
| A relay's store with a million kept acks | 8 s to convert |
| A device of 2.1.0 with 10,000 undelivered texts | 0.9 s. It was refused with 16 MiB free, and 2.1.0 then still opened it. With 24 MiB it grew from 9 to 15 MB. |
| Receiving those 10,000 as old letters | 23 s. Each is asked about, and gets three acks: its own, its place's and its fingerprint's. We did not profile it. |
| Sending them again, as repeats | 9 s |

## Options that lost

- **Both layers in one device.** 21,000 frozen lines, and two networks on each relay.
- **Converting a relay's store in place.** It needs no second copy, but the old program cannot go on after the first
  step. The copy is also the path of `merge`, so an old disk can be merged later.
- **Converting as the endpoint loads.** A folder of 1.0.0 would have passed its point of no return before the room for
  the second step was known.
- **Making the new id the fingerprint.** One id fewer, but a thief could then send the true text with the place of
  one that was taken. The phone would acknowledge it unseen, and the old letter would count as a repeat.

## The change-over

`driftwood upgrade --when-ready -- OLD-COMMAND` runs the old program as its child. A service manager could have done
that with a step before the start, but the unit would then never count as started. It probes the relays only every
ten minutes while the old program is connected, since three handshakes take a thin link a quarter of a minute.

The header `Send-Id` of the local API was on the list of things kept only for old programs. It stays, because new
commands now talk to an old daemon until the hour.

## The order of two stores' mail

A converted letter must be the same on every relay, so its date can only be its sender's. The old relays knew more. Release 2.1.0
noted when a segment arrived out of its dates' order, and all three took a former key's mail first. They also knew that each start
dates its segment a second after the last, so that a burst of commands runs ahead of the clock. At first we took this for a matter of
slow clocks. But 90 sends, a restore and two more came out of order on all three releases with every clock right.

| Option | Why not |
| --- | --- |
| A relay corrects the date. | Relays that differ would hold rivals, and the lowest date would win. A liar could give any letter any date. |
| The date has a small rank in it, and the phone refuses copies with a wrong one. | The copy that it refuses may be the only honest one. |
| The phone asks what is earlier than a corrected date. | Owners list by date, so the later store's own letters fill every listing. |
| **Each letter gets a turn: the id of the one before.** | Built. |

A relay sorts each name's letters to a mailbox as the old one would have. Only if the dates differ from that does it note turns, as
rows among the old acks. So they need no table, frame or hand-over of their own, and count on two relays' word. A letter with a turn
waits for that letter alone, for 55 s without progress at most.

Relays of 2.0.0 noted no arrivals. Their recipients put a letter last if its sender had marked it and its date was the least
possible. The relay sees the date and only the phone the mark, so such turns hold on condition.

## Drafts

A draft and a card always give the same segment, and the lost store may have sealed it to any key that the name has had. The
recipient could do that sealing, and already waits for its owners. But the draft would then travel, and stay in the sender's outbox,
and it opens whatever else the lost store put in that segment. So the sender does it. Its stream waits as for a replaced phone, that
inquiry brings the former keys' cards, and each message lists a place for each card. It costs such a stream one round trip.

A sealing also gives the old ids of its claims. Before, a message that was queued and never claimed had none, and came again to a
replacement on a network of 2.0.0.

## Settling

New acks hold a cell up for 2 s at most, since each proves itself. An old one needs two relays, so a second burn that outruns the copy
loses it for good. So a relay is settled only when its cellmates have its old acks, and a retired one when all three new owners do.
Acks without a name go to every cell that gets any name's. The first settling after the upgrade waits while cellmates compare theirs.

A relay takes a cell's word only about names that the cell can have been home to. A false old ack hides an old letter, so before that,
two seized relays of any cell could have kept such mail from anybody whose segments they had seen.

The simulation (`TestUpgraded`) then left 12 of 800 seeds unsettled. A relay that got an offer before the roster which named its
sender dropped it, and it was never made again: until then that had silently lost the acks. Offering only when the peer's version
matched made it worse, at 47 of 800, because a relay does not hear of every change in that. Offers are now repeated every 5 s until taken.
Two of 1,500 more seeds found that a relay with a full disk declined them, and said that it needed no more. It now stays silent.

## Limits

1. Turns and old acks need two owners' word. In 3 of 1,200 seeds a phone took two stores' mail by its dates: twice just after its
   cell had moved, and once beside a liar. It [now waits for that word](bugs/old-mail-outran-its-turns.md), for 55 s at most, and then marks what may be late.
2. We expected more letters than a phone holds (2,048) to starve the earlier store's. With 2,300 the order held; we tried no more.
3. If a lost store sealed its mail anew for a replacement, no backup knows those places. Unless that phone took an endnote of 2.1.0, the mail is
   shown again, marked `late`, once it too is restored or replaced. [No design could avoid that](bugs/old-mail-sealed-anew-repeats.md).
4. A converted text costs the phone about 2 kB of acks and questions, where 2.1.0 spent 50 bytes.

The change-over, the old acks, the turns and the places of drafts were [removed after 4.0.0](old-programs.md).

## Details that `docs/protocol.md` gave until 5.0.0

Releases up to 2.1.0 numbered their letters, and are refused in the handshake. At its conversion a relay wraps each waiting old letter, with its old signature, in a letter
of form 0, which nobody may upload. It drops the old acks.
A device sends each undelivered old message again, with the field `Former` (18), which gives its old id
and a hash of its content. So one store shows it once, under its old id, whichever form comes first. A relay tells 4.0.0 that it has no old acks, and answers its questions about them with "unknown".

## Details that `docs/testing.md` gave until 5.0.0

`go test -tags long ./e2e -run 'TestRelease(Upgrades|Takes|Says|Rolls)' -v` upgrades one cell on loopback, with the real programs of each release.

| From | With | Result |
| --- | --- | --- |
| 1.0.0, 2.0.0 and 2.1.0 | Load, mail and files at every stage, a destroyed sender, an open invitation, revoked phones, and devices that upgrade two burns later | All arrived once and in order. Mail stood still for up to 2.4 s where both devices upgraded at once, and otherwise until they did. |
| The same | Old backups of both ends, and replacement phones, after every relay had been burned | Nothing was shown twice without a mark, and the restored phone reported its gap. |
| The same | A sender's backup with messages that had no card yet, and waiting mail of a sender's two stores whose dates mislead | Each repeat was marked, and so was what had been overtaken. |
| The same | A device that was upgraded too soon, and a command beside the old program | Each said why it could not go on. The device's mail waited and arrived. |
| 4.0.0 | Load, relays that roll one at a time, a burn, and phones of 4.0.0 with backups of 2.1.0 | The cell settled after each step. All arrived once and in order, and each repeat of old mail was marked. |
| This release | A build with a newer protocol and a field that readers must understand | Relays rolled one at a time, and no message waited over 17 ms. One with the field was kept until its reader upgraded. |
