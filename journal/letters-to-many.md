# A letter to many goes up once

## The problem

A dispatcher at 256 kbit/s has 30.9 kB a second above TCP. Each person of an alert took 320 bytes of that, so 40,000 took seven
minutes, and nine with a key and IP's headers for small packets. A roll call took over half an hour. The link was full the whole time,
so only fewer bytes could help.

These are the bytes for each person, for a keyed line of 62 bytes and names of 13. The totals are measured by
`BenchmarkDispatchersAlert`, with `-singly` for the first column. The rows are counted from the formats.

| Up | Singly | Now | Floor | Why it cannot be less |
| --- | --: | --: | --: | --- |
| Signature | 64 | 0.5 | 0 | |
| Text, label, salt, GCM tag | 103 | 1 | 0 | |
| Box | 32 | 0.2 | 0 | |
| Owners' tags | 36 | 0 | 0 | |
| Sender, date, time of writing, framing, TLS | 39 | 1.3 | 0 | |
| Name | 14 | 10 | 9 | Its entropy, in a list that is not sorted |
| Recipient's key id | 8 | 8 | 0 | Only an owner could fill it in, and a stale card would then spoil the whole tree |
| Message's id | 16 | 16 | 16 | It must stay the same if the message is sealed again singly |
| Wrapped key | | 16 | 16 | |
| Tag of a keyed send | 8 | 8 | 8 | It differs by name, and a restored sender must come to the same |
| Asking whether the key reads the form, once | | 5 | 0 | |
| **In all** | **320** | **66** | **49** | |
| **Down:** receipts | **97** | **4.7** | | |

A name that has acknowledged earlier mail adds 8 bytes (`follows`), and one that still has a letter waiting adds 33 (`after`).

## The design

The letters stay ordinary letters, one for each name, with the outbox's every rule. Three things are new, and no mailbox, refill,
move, pouch or camp knows of any.

1. **A form.** The texts' common part is encrypted once. Each letter has that key under its own box and message key, and a Merkle path to one signed root.
2. **A frame** that writes any subset of a tree's letters short. The entry relay unpacks it. A retry of a part, or a list with a cancel in it, is just another subset.
3. **Short answers.** The entry adds up each owner's ordinary receipts by XOR, as the roll does with its tags, and strips acks of what their letters said.

`internal/testkit/model/many` was written first. It visits 584,437 states, and finds a broken promise without each of eight rules.
Three seeds in seven of most storms now send to lists under this form, with liars that also stretch a joint receipt.

## What lost

| Option | Why |
| --- | --- |
| Each cell splits the list, and gives one receipt for it | Owners would need a new kind of request, with partial refusals. A receipt for a root proves nothing of a letter that met a full mailbox, as the model shows. With 100 cells each list would be tiny. |
| The body as a blob | That is what 4.0.0 does past 600 bytes. A claim with its receipts and ack costs about 600. |
| One ephemeral key for each name | 32 bytes. Sharing it among recipients is standard. |
| Nodes of 32 bytes | The path would add 256 bytes to each recipient's letter, and not 128. |
| The card says that a key reads the form | No phone that is upgraded would ever have such a card. |
| The key signs that it does | 64 bytes down and one more signature check for each name, through every cache of cards. Two owners' MACs cost a bit, and rest on the same trust as `saved`. |
| Send the form, and let owners refuse it for old phones | One liar could then deliver it, and an old phone would hold all later mail behind it. |
| Asking about names, not key ids | Built first: 86 bytes a person, against 73. Packing names and giving one turn's messages one time of writing then made it 66. |
| Closing a bundle when the window is full | Bundles would shrink to the size of the last answer. One takes 4 KiB, or half of what is in flight, whatever the window says. |

Wrong guess: the boxes of a long list were queued as 1,250 background jobs at once, and the first tree's boxes stood behind them all.
A list of 6,000 then sent nothing for 4 s. A crowd is now entered in turns of 128.

## What it costs

- A recipient's letter is up to 155 bytes longer, on its link and on three disks.
- The first list to a key waits one more round trip. So lists of under 32 names go singly.
- The letters of a list share a salt, as those of a team's post did. Relays also see that they share a body.
- A list with attachments still goes singly, since its claims cost more than its letters.
- Unpacking lets a device make a relay do more work for each byte. A bundle may stand for 512 KiB at most, and its letters wait in the same line as any others.

## What followed, each by itself

| Change | Before | After |
| --- | --: | --: |
| The command stores a list in parts, as its cards come, and each part was judged by its own size. So most went singly, which the first benchmark hid by making another call. Bytes up for each of 200, on real packets: | 741 | 122 |
| Look-ups left a window at a time, and their answers came back in one TLS record, so the link idled for half the time. They now leave in four bursts. An alert to 4,000 without cards: | 44 s | 27 s |
| The relay leaves out the cards that a caller must have, and a large call's first answers leave out its topic and warrant. Bytes down for each answer, of 2,000 (measured together; by their formats 150 and 250): | 725 | 322 |
| A full, slow link is pushed its letters several at a time, so that they share records. The same, of 3,000: | 322 | 301 |

On real packets, with 200 people, a team's post fell from 434 bytes up for each to 65, and a roll call's question from 626 to 69.

## The targets, and what stands in the way

| From 256 kbit/s, 40,000 people | Singly, scaled from 1,000 or 2,000 | Now | The link's limit for today's bytes | Target |
| --- | --: | --: | --: | --: |
| An alert, all saved | 8.5 min | 94 s | 85 s | 90 s |
| The same without cards | 9.7 min | about 4.2 min | 3.9 min | |
| A roll call, all asked | 13 min | about 2 min | 104 s | 2 min |
| Its table exact | 38 min | about 12 min | 11.6 min | 8 min |

Only the first row was run with 40,000, on a machine with a load of 100. The link was full except in the first 30 s, in which the sender's two cores stored
the list. That run queued the list without checking its names, and came before the changes above. The roll call's rows are scaled from 10,000.

The roll call's question is held up by its acks, 75 bytes each on the way down, of which 64 are her signature.

**An answer costs 301 bytes among 3,000 people, and 460 among 10,000.** At 301 the table would be exact in 8.2 min. `-test.v` lists what comes by its type of frame.
It shows that the letters grow from 271 bytes to 428 within the first seconds, which is the size of a card, and that none of the standbys' notices come, which was the first guess.
Only the relay that unpacked the bundles knows which cards the caller has, so most likely another has become the lead. The device could say so itself, by a flag in `Prefer`. That was tried, and is not taken yet.
In the simulation, with 699 people at 64 kbit/s and the entry killed, it cut an answer from 403 bytes to 257, but the table took 45 s both times.
With 10,000 real devices, all on four busy cores, letters stayed at about 274 bytes. But 14,800 came in the first 156 s, and then about 10 a second, and the run was stopped at 250 s with
about one answer in seven still missing. That is not traced, and had no run without the flag beside it. The flag also costs a stranger's letter a round trip.
A "seen" note, which the benchmark does not send, costs about as much as an answer.

Without the cards, the owners are asked about keys in small lots, as the cards come: 575 requests for 1,500 people at 64 kbit/s in the simulation.

## A second reading

It found [an old release](bugs/old-release-met-letters-to-many.md), [forgeries](bugs/forgeries-held-up-every-bundle.md), [unpacking](bugs/bundles-were-unpacked-only-to-be-refused.md)
and [second devices](bugs/second-devices-broke-up-a-list.md). The check of P4 had spared a list if a roster came while it was entered. It now asks at the moment when each row is written.
The tests that use form 7 in place of 5 for an unknown one, and the signer's test that turns the line off, are as strict as before.

## A third look at the answers

`BenchmarkDispatchersRollCall` with 10,000 real devices, at 256 kbit/s. The machine was too busy for its times to count, so these are bytes down for each answer.

| Change | Before | After |
| --- | --: | --: |
| The caller's look-ups of revoked phones took a tenth of the full link. While 20 answers come a second, it now makes one batch in 30 s. A brief "safe" also has no body, which gave 4 of these bytes. | 305 | 279 |
| The first try at that went by the link's measured rate. The look-ups went on as before, most likely because a full link's rate is guessed too high. | 305 | 310 |

An answer is now 268 bytes in its frame. Of those, 64 are her signature, 32 her box, 28 the salt and tag, 35 the route, and 22 the date and id.

**A dispatcher with colleagues wrote a letter to everyone who answered.** An answer names no seats, so the seat took it for mail that had left its siblings out, and sent a hint.
No benchmark had a caller with two seats. With 3,000 people of two devices, its outbox had 10,705 letters for 6,000 questions. Answers and bare hints now get none.

**Lost: a relay that guesses that the caller has the cards.** Only the relay that unpacked the bundles knows, so an answer costs about 155 bytes more once another leads. Any lead could leave cards out
when 32 senders wait for a slow link. The commits are "Let a dispatcher's slow link carry less" and the two after it, and "Remove the relay's guess" takes them out.

| In the simulation, at 64 kbit/s: letters; cards | The device has the cards | It lacks them |
| --- | --: | --: |
| No guess, 300 senders | 310; 310 | 310; 310 |
| Guess until eight are wanted, 160 senders | 160; 0 | 336; 207 |
| Try 16, and go on once a window has ended, 300 senders | 310; 92 | 360 to 415; 328 to 383 |
| Try 16, and go on once eight of those are answered | 310; 294 | the same |

With real devices and the entry relay killed (`-burned`), the first form kept an answer at 270 bytes. But a desk that is flooded with strangers' calls for help is the case that lacks the cards, and
32 letters without them cost it 50 to 105 more. Why so many is not traced, nor why the last form gained so little. That may also be what slowed the run above to ten answers a second, which did not recur in five runs.
The owners would have to be told for certain, by the entry relay or by the device, and only for the keys that it wrote to.

### Where the targets stand

Each is one run on a machine whose load was 70 to 400. A roll call's times are those of 10,000 real devices, times four.

| From 256 kbit/s, 40,000 people | With the cards | The link's limit for those bytes | Without the cards | Its limit | Target |
| --- | --: | --: | --: | --: | --: |
| An alert, all saved | 86.5 s | 84 s | 373 s | 234 s | 90 s |
| A roll call, all asked | 118 s | 104 s | 9.1 min | 8.1 min | 2 min |
| Its table exact | 10.5 min | 10.3 min | 15 min | 14 min | 8 min |

Nothing here changed the alert. Its first figure of 94 s came before the earlier changes above. Why the run without cards missed its limit by so much is not traced.

**What stands in the way of 8 min** is the card. In the run with the cards, letters grew by the size of one although no relay failed, and an answer cost 396 bytes. In the other run
they did not, and the answers took 89 s at 274 bytes. With that the table would be exact in 7.9 min, but no single run has shown it.

## Details that `docs/protocol.md` gave until 5.0.0

| Step | Rule |
| --- | --- |
| Who may be sent one | The roster has `letters-to-many`, and two owners have proved that the key said in its `Hello` that it reads the form. The sender stores that. Other keys, messages with attachments, and second sealings go singly. |
| If that changes | Owners refuse the form as `TooOld` for a key that no longer says so, and for all keys while a cellmate runs 4.0.0. The sender asks again, and seals singly once two say no. |
| Up | A `Bundle` has any of those letters that are due, with hashes in place of the rest. The entry relay unpacks it into uploads. An owner checks the signature once. If one refuses and the letter must go again, that cell's letters go with tags for 30 s. |
| Receipts | The entry sends the XOR of each owner's receipts, with the numbers of their letters. So `saved` is still judged for each name. |
| Acks | For a minute, each comes back with a number in place of its names and its id. |
| Replies | The sender's relay leaves out the cards of those to whom it has bundled letters. The device asks for any that it lacks. |
