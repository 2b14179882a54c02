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
| Drafts are sealed the old way, to learn their places. | They are not. | That needs the card of the time, which such a backup lacks. The same phone knows them by its traces. See the limits. |

Relays of 1.0.0 and 2.0.0 kept only each pair's last ack, so a segment's ack would not have been enough: the runs in
that segment's header are kept too. A thief can forge runs, so they hide only mail that its sender sends again, and
never an old letter.

An old count is not trusted where a trace is better. If the store took every letter up to some place within 170 days,
and has no trace of this text, then a copy of the sender had used that place, and the text is shown.

## What the tests on real programs found

The first run that restored old backups showed a replacement phone a file that its predecessor had, in two ways.

- Relays of 2.0.0 kept a file's ack with neither its claim nor its recipient's name, and I had meant to drop those. They
  are now kept under no name, and the `Former` field gives each claim's old id.
- A phone acknowledged an old claim only when a relay reminded it, so one that woke briefly never did. It now does so as
  it takes the letter.

## Costs

Each figure is one run on a busy machine, over loopback.

| What | Took |
| --- | --- |
| A relay's store with a million kept acks | 8 s to convert |
| A device of 2.1.0 with 10,000 undelivered texts | 0.9 s. It was refused with 16 MiB free, and 2.1.0 then still opened it. With 24 MiB it grew from 9 to 15 MB. |
| Receiving those 10,000 as old letters | 23 s. Each is asked about, and gets three acks: its own, its place's and its fingerprint's. I did not profile it. |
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

## Limits

1. A sender's backup may hold a message that had no card yet. If the lost store delivered it before the upgrade, and
   the recipient has since been replaced or gone back, it is shown again, under its old id.
2. Old letters are ordered by their senders' clocks. If a sender was restored on a slow clock, and mail of both
   its stores still waits at the upgrade, the later store's comes first.
3. A cell that is removed whole is safe to destroy only once its old acks have moved. But "safe to burn again" does not
   wait for them, so two burns that outrun their copying can lose some. That costs a repeat, as it does with new acks.
