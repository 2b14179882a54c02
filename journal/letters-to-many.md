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
Three storms in seven now send to lists under this form, with liars that also stretch a joint receipt.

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
