# One id and one ack for each message

## The problem

Up to 2.1.0 a sender numbered its letters within segments, and an ack named a number. So a thief, or a resumed snapshot, could put another
text under a saved letter's number, and the ack of one erased the other (N11, N12, N32). Sealing mail again made another segment, so an ack did not
follow its message (N13, N23, N33). Each repair added a mechanism: guards, tallies, recounts, runs, stamps. After a whole round of them the README
still listed a dozen ways to lose, repeat or reorder saved mail, and a relay's CPU for a message had risen from 528 to 913 µs.

## What was chosen

A message's id is a hash of its content. A letter is one sealing of it, and names the letter before. An ack is the recipient's signature on the id. The parts have their own
entries: [the outbox](outbox.md), [the inbox](inbox.md), [mailboxes](mailboxes.md), [copying answers](copying-answers.md), [the model of claims](claims-model.md) and
[converting old mail](converting-old-mail.md). This one has what they share.

| Question | Chosen | What lost, and why |
| --- | --- | --- |
| What a frame holds | Always a whole letter or answer. The link's shorthand leaves out what the link has just carried. | Leaving out the sender in an upload and the recipient in a delivery saves about 17 bytes each on a pair's first letter. But every reader would have to put them back before it hashes. |
| What the shorthand keeps | A letter's route, box, date and id | Keeping the whole ref would save 16 bytes in a receipt. It needs a hash of each letter (0.8 µs) in the link's reader and writer. |
| What a tag covers | The ref, which covers every byte | The bytes themselves, which would be hashed once for each owner. |
| Who works out the id | `Box.Seal` | The caller. The nonce is zero, which is safe only if the id in the header is the hash of the text. |
| The digest of a converted letter | All its bytes, as for any other. Its layout has one valid encoding. | A digest of only what its sender signed, which would have put a special case into every relay. |
| How a phone sees a gap behind delivered mail | `follows`: 8 bytes of the last acknowledged id | See below. |

## A wrong guess: that `after` would be enough

The design names the letter before only while that is undelivered. In the simulation 6 or 7 seeds in every 3,000 to 4,000 then failed one check: a phone whose folder had been put
back, or copied, showed the next message before it reported the gap. A liar, or an owner without the acks, pushed the letter before any owner had shown a sign of the rollback.
The old headers had shown such gaps. The model allows this, so the check could have been relaxed. Naming the whole ref always would cost 39 bytes a letter. Eight bytes of the id are enough
for the phone to notice and ask. With them, that check failed in none of the next 14,000 seeds, and the sender lost a special case.

## What it gained and cost

`bench/run.sh cell`, 2,000 messages a second, three runs of each commit in turn on an idle machine. The change was measured whole, since its parts do not run apart.

| | b97365ab | b97c5eff |
| --- | --- | --- |
| Relay CPU a message, µs | 933, 925, 941 | 623, 654, 668 |
| p99 wait, ms | 7.9, 6.7, 7.7 | 4.9, 5.3, 5.2 |
| p99 until saved, ms | 15.2, 14.3, 15.2 | 13.0, 13.2, 13.5 |
| p99 after a pause, ms | 22.8, 22.7, 22.3 | 20.5, 21.7, 21.7 |
| Link bytes a message | 1,456, 1,455, 1,456 | 1,508, 1,510, 1,509 |
| Relay memory a device, KiB | 99, 99, 99 | 108, 110, 108 |

On one core a 256-byte text costs 1.6 µs to seal, 12.9 to sign, 0.8 for its ref, 31 to verify and 1.4 to open (`BenchmarkLetter`). An ack costs another signature and another check.

**The code did not shrink.** The guess was that 5,000 lines would go and 2,500 come. The machinery of segments did go. But most of the old sender was retries, copies, windows and
claims, which all stay, and the inbox's waits and questions take more than its old counts did. Converting old mail takes about 2,500 lines more.

## The simulation's checks

The ledger finds letters and acks on a relay's disk by their bytes, so it does not depend on the store's layout. It treats all sealings of a message for one phone as one thing that is owed.
Three excuses went: a restored sender no longer excuses a repeat to a replacement or to a restored phone, and a phone's wrong clock no longer excuses unmarked disorder.
`Harsh` now draws thieves of phones, who write rivals of saved letters. [The review](review-of-the-message-layers-tests.md) lists each check that is weaker than it was.

## Seeds that still fail

Of 20,000 `Random` and `Harsh` seeds at 22ab5663, three failed. One was [a bug](bugs/a-gap-was-reported-after-the-mail-behind-it.md). The checks were not widened for the other two.

| `Harsh` seed | What happened | Reading |
| --- | --- | --- |
| 400738 | A phone showed an earlier message of its own after a later one. | A live copy of it had acknowledged a message between the two, and roots were stolen. The earlier one had been sealed again, and no owner had it yet. That is the threat model's limit on two copies. |
| 409893 | The same, after a wait of about 55 s and a reported gap. | The phone's whole cell was destroyed, and it was restored twice. It was [traced later](bugs/order-faults-without-a-repro.md). |

## What is slower

Acks are no longer cumulative, and each is signed. On a link of 64 kbit/s, in single runs on a busy machine, 500 waiting texts took 35 s where 2.1.0 took 24. A sender that came back
took 110 s and 400 kB to learn of 2,000 deliveries, where 2.1.0 took under 10 s and 35 kB. Converted mail is dearer still: 200 texts took 75 s at 50 kbit/s, against 20.
[Backlogs on thin links](backlogs-on-thin-links.md) has what was done about the first two.
