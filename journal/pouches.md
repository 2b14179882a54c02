# Pouches: mail by courier and by stick

## The problem

A camp without an uplink could get rosters from a driver, and no mail. A round trip takes a day, so anything that needs
a question and an answer costs a day more. The carrier may be searched, and may lie.

## What a pouch is

| Option | Verdict |
| --- | --- |
| Its own fields for letters, acks and names, with its own handlers at the relay | Not built. Admission, quotas, fan-out, revocation and blobs would all be written twice. |
| The frames of a link, played into the ordinary session | Built. The session needed one field, `carried`, which keeps it out of its name's seats. |

The feed is the one part that is not reused. It keeps its progress in the mailbox's queues and is their only reader, so a second
one would have displaced a live device's. The reply walks the queues itself.

## Sealing

One HPKE seal for each relay triples a pouch's size, against one body with three wrapped keys. We took it because it is the library's
call and nothing else, and because `Export` then gives each relay a reply key that the other two lack. With a shared key, one liar could have
written all three replies. The courier uploads three copies either way.

The first draft signed only the relay and the id. The signature now covers the encapsulation too, so whoever has once seen a pouch's plain text
cannot seal it again under a reply key of its own.

Reply keys could be derived from one lasting secret, which would store nothing. But a seized phone would then open every old reply,
and a restored one would accept replies from before the lost store's acks. So each pouch has a stub of about 300 bytes, and going back erases them.

A device must know which acks and questions a reply answers. Storing them with each pouch costs up to 380 kB, and a member beside a courier may make
hundreds of pouches a day. So the reply repeats them, and the stub has their hash.

## The courier's link

Our first guess was to send pouches on the courier's own sessions. That was wrong twice: it has sessions only with its own cell, and a second `Hello`
to a home relay ends the first. It now opens a link with `Courier`, which takes no seat. Packets go in confirmed pieces, with a window that shrinks
once they wait 300 ms, since a frame of 1 MiB would silence a thin link for a quarter of an hour.

## Restored and replaced phones

Such a phone must ask two owners about each letter. A question holds 64 ids, so it would get no mail on the first trip, and then 64 letters from each sender a day.
Instead the reply gives, beside each letter, the answers that the owner keeps to it, and counts as that owner's reply about the letters that it brings.
A letter that only a liar replays has one reply, and waits. Questions still travel for what an owner cannot foresee: the lost store's last ack, a repeat's files, and old mail.

## Room

Each pouch repeats all that is outstanding, so mail for somebody who is away could fill it for ever. New letters go first, then blobs, then letters that relays have had.
Recipients, and blobs over 32 KiB, are drawn by lot.

## The stick

The local API takes the file's bytes and not its path: a service may not see the user's stick, and a path would let any caller overwrite the service's files.
The cost is that the note "with a courier" can be set although the command's last write failed. The command reports that failure, and the next swap takes everything again.

## What the first version got wrong

Each was found by reading, and has a test in `internal/endpoint/pouches_test.go` that failed before its fix. 400 storms with a journey had found none of them.

| Fault | Fix |
| --- | --- |
| "Texts first" filled each reply with letters that all waited for one long text, whose blob then never had room. | The blobs of each sender's first waiting letter book their room before the letters. |
| With 100 members, three relays are at different pouches. A courier that stayed online handed over each reply as it came, and the mail was not all delivered in five minutes. | It waits for the round's end, or for 30 s and two replies. |
| Owners send an ack back the way that its letter last came. A replay became that way, and a live sender heard nothing until its next poll. | A pouch's ticket is marked, and takes only the second of the two ways. |

## Details that `docs/camps.md` gave until 5.0.0

A pouch holds the protocol's frames that its device would send on a live connection. First come
its `Hello`, look-ups, questions and acks, then its letters, and then attachments. A long text travels with
its letter. If it does not fit, the pouch takes the next part of it, and that letter and the later ones stay behind. The
home relays keep the parts for 60 days.

A pouch or a reply has at most 1 MiB. A courier keeps one pouch for each member, for 7 days, or 60 once it has replies, and 1 GiB in all. When it is full, the oldest pouches that came from a stick make way.
It leaves as much room for replies as it has filled, up to 256 MiB.

1. **The member** packs letters only while two clocks agree that its roster is current. A stick has no clock,
   so for a stick the relay's clock is the second.
2. **The courier** first looks for a newer roster, as a sender does before it shows `saved`. It then calls
   each of the pouch's relays that is still in the roster, on a connection apart from its own.
3. **The relay** handles the frames as if the member had connected, for up to 10 s. But it does not count the
   member as connected. So a replayed pouch cannot end the member's live connection, look like a second copy
   of the device, or change when it was last seen. If the pouch's roster has expired, the relay ignores its
   letters and attachments. Each courier may have 64 pouches open, and use 1 MiB a second. No limit is charged
   to the member.
4. **The reply** has any newer roster, the relay's answers to the frames, and the member's waiting letters,
   taken from each sender in turn. Beside each letter is any ack or refusal that the relay has for it. The
   relay deletes nothing until a later pouch brings the ack. Each pouch repeats an ack until two replies show it.
5. **The member** takes the roster first, and ignores the reply of a burned relay. It then takes the cards,
   the acks, and the letters of all three replies together, by date. If a letter may be a repeat, or its
   sender was restored, the member takes it only if two home relays sent it. A device that learns that its own
   store was rolled back gives up all replies that are under way.
