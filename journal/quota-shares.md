# A full quota refuses only those who hold more than their share

**Problem.** A dispatcher sent a daily alert to a list with 2,000 phones that never came back. Each day made a segment for
each of them, and after 33 days the sender had 65,536. Nothing more was saved, for anyone, with only 10 MB waiting.
Revoking the phones did not help, since segments that were set aside still counted.

The opposite fault lay beside it. Bytes that were set aside left the sender's quota. So a stolen phone and a lying relay
could write to keys that nobody has, wait ten minutes for each mailbox to be set aside, and fill the disk.

| Option | |
| --- | --- |
| A higher limit | Moves the day, and the limit is what bounds memory. |
| Let old mail expire | Breaks "refuse, never drop". |
| Count mail for absent people apart | Anyone can make mail old by waiting, so a thief gains a quota a day. A colleague who is asleep looks absent too. |
| Past the quota, allow the quota divided by the sender's streams | The shares add up to the quota times the logarithm of the streams, about ten quotas. A cap on that brings the lock-out back with the fourth list. |
| Past the quota, allow the quota divided by the cell's names | Chosen. All shares together are one more quota, and no stream depends on another. |

With 2,000 names in a cell a share is 512 KiB in 32 segments. It works as a window for a recipient who is there. Only a
key on its name's current card has a share or a reserve, since keys can be made up without limit. A mailbox has the same
rule, so a few senders of garbled mail cannot shut it.

What is set aside moves to a second account of its sender. That account counts only against mail for revoked or unknown
keys, which is the one way in which a sender can add to it. Counting it against everything would have brought back the lock-out.

Uploads can now fill each of three owners with two quotas of different mail. So hand-offs may go to eight quotas, not
four, or an honest cell could be kept from settling.

## Sizes

An ack refunded its letters at the segment's average size. A sender could put large letters behind small ones and keep a
few quotas. A segment now lists its sizes from the moment that it holds two letters, which most never do. The list is not
stored, so letters from before a restart go at their average, once.

## Not mended: replays

A burned relay can hand in delivered mail whose ack the owners have trimmed. We looked at three cures.

- Refuse a segment that sorts below its stream's acknowledged one. A restored sender's new segment can sort there too.
  An honest removed relay that missed some acks would also never be settled.
- Remember trimmed acks in a bounded table. A liar with more segments than the table holds goes round it.
- Ration such segments for each removed relay. That leaves up to 256 KiB a turn, and slows an honest hand-off.

None was worth its risk to custody, so the limit stays in the threat model.

## Details that `docs/protocol.md` gave until 5.0.0

| What | Limit |
| --- | --- |
| One message's, for one recipient | 64 waiting sealings of one date, and 256 claims. More can only be handed on. |

| What | Limit |
| --- | --- |
| A file that a restored device has missed | A roster's longest life, unless its room is needed, in case the other copy of that device returns. It is not handed on. |
| Refused letters | 30 days, and their claims 3 more. They count against their sender and its pair, and not against the mailbox. |
| One name's answers | 8 million. Past that the senders with the most lose their oldest, and each key keeps only its newest 65,536 stretches of 4,096 serials. |
| Acks of release 2 for one subject | 32 on one relay's word. A question reads 256, and its reply is partial if there are more. |
| Questions that wait for a search of a device's answers | 256 for each of 8 searches, for a second. Others are answered without it. |
| One turn's pass over a queue or a day's answers, or over claims, files, stages or transfers | 1,024 rows, or 256 of those. The rest follows in later turns. |
| Claims that are looked at for a pouch's reply | 16,384, drawn by lot |
| A lost phone's claims that are looked at, to tell their senders or its replacement | the latest 32 from each sender |

| What | Limit |
| --- | --- |
| Claims, apart from letters | The same bytes again, and 16,384 claims for a sender. One sender gets a quarter of a mailbox. One that is never filled ends after 72 h, or 30 days if it came in a pouch, or for room if its letter is not there. |
| Claims on large bodies | The same again, apart from attachments, so that those never stop a text |
| Claims at a relay | 1,048,576, and past that each pair's share |
| Files of one sender that a device asks for at a time | 1,024, and any that an owner has or the user asks for |
| Staged blobs | 1,024 and 256 MiB for a sender, who keeps within that; for 10 min once whole, and otherwise 24 h |

| What | Limit |
| --- | --- |
| Hand-offs | eight times each quota, and down to a quarter of that free disk. Between cellmates it triples with each burn until the cell settles. |
| A pair's share past a full quota, of letters or claims | the sender's quota over the names in a cell; the mailbox's over all names |
