# Losses that no fix can end

**Problem.** The review of 5.0.0 left rows for which no fix was known. Each needs a fix or a proof, and whoever loses mail must be told at both ends.

## Mail that nobody can open

A text can be shown only by a device that has it or its key. Relays have neither, since they must not be able to read mail. So once no living store has the text or the key, no protocol brings it.
Each of these rows ends in that state.

| Row | Why neither is left | To avoid it | The recipient | The sender |
| --- | --- | --- | --- | --- |
| K2: an erased text for a phone that is replaced | Her deletion took the text, and the key was on the lost phone. | She would keep what she was told is gone, as [4.0.0 did](erasing-mail-on-its-way.md). | has a gap in its place, and `recover` may still bring it | sees `abandoned` |
| K3: saved mail for a lost phone, whose sender is gone | Both stores are lost, and there is no backup. | Some third party would hold every phone's keys. | has an unsure gap | has no store that knows of the message |
| K5: a protected letter, a backup over 30 days old, and no sender | The backup lacks the key, or the phone erased it as unused. | No unused key would ever be erased, so a seized phone would open every letter that a relay had withheld and recorded. | has an unsure gap, and relays keep the letter for a better backup | has no store that knows of the message |
| K7: an erased text that only a stolen phone took nearby | As in K2. A camp cannot hear of a revocation. | She would keep it after `delete`. | has a gap, [as of now](bugs/an-erased-text-that-a-thief-took-left-no-trace.md) | sees `abandoned`, likewise |

A sender that was restored to before a message cannot be told of it, and warns only that it was restored.

In `Erasing` 41300303 an erased text is given up with no change of phone. Three relays with wrong clocks had dated it, and it cannot be dated again without its text. That is beyond one liar in a cell, and both ends are told as in K2.

## What nobody can know

| Row | Proof | Who is told |
| --- | --- | --- |
| K11: two running copies split the mail | They have one key and one past, so no relay can tell which is meant. To give each letter to both, relays would have to keep it after its ack, for a copy that may never run. | Both copies and the operator's `status` warn. Once one stops, the other names its gaps. The sender's `delivered` is true. |
| K45: a backup in an empty folder holds an older roster | Its bytes are those of a phone that was switched off at the backup, and that phone must start from that roster. Nothing in reach of the program tells the two apart. | It warns that it was restored. It counts no receipt without a freshness proof (rule 7). |
| K35: mail is lost with its whole cell and its sender | No store that had the letter is left. That takes four losses. | Nobody can be. Later mail from that name is `order_unknown`. |
| K33: a restored sender's earlier mail comes after its later mail | She cannot name what her lost store sealed, so the recipient can only wait for the owners' lists. A thief of her key can make those endless, so the wait must end. Only relays' time shows which came first, and a letter that none timed can be no more than `order_unknown`. | The message is marked. |

## Choices, and no proofs

These could be otherwise, at a price that we judged higher.

| Row | Why it stays |
| --- | --- |
| K32: a restored phone sends a message that its lost store cancelled | It asks its relays first. With none in reach, it cannot tell that message from the others in its queue. To hold them all would stop a camp's mail, and a call for help behind it, for as long as the uplink is down. A folder that was put back by hand does not even know that it must ask. |
| K35: one erased text gives two gaps | A gap does not name its message, since owners list only senders. To drop the second would hide a true second loss. |
| K61: a start-up datagram shows both names to whoever seizes that relay later | It goes before any handshake, so only a key that the relay already has can open it. The relay would have to hand out and erase keys for single starts. A device with bridges sends none. |
| K61: mail that a new device is caught up with has no forward secrecy | That device has given no grant yet, and may stay off for days. Waiting for one would keep the mail unsaved meanwhile. |
| K61: a file's key stays on the relays until the file is answered | Promise 2 needs it there for a restored phone. It is sealed, and goes with the last claim. |
