# A roster's word is not enough to change a device's mode, and a deal is on probation

**Problem.** [A thief of the root](bugs/a-thiefs-deal-outlasted-his-key.md) could list an enroller, and deal `--only` with his own bridges. His gates then hid the recovery addresses for good.
Two promises pull against each other. A watched phone must call nothing directly without its user's word. And no key may close the way by which that key is replaced.
A device cannot tell a thief's roster from a true one, so whatever a roster alone can bring about, he can.

| Option | Why not |
| --- | --- |
| `--only` lapses with its signer. | The device must first get the roster that says so. And the root's thief could unmask every watched phone by dropping her enroller. |
| Poll the recovery addresses directly if they fail through the bridges. | A censor could then provoke a direct call by blocking her bridges. A gate can also forge the answer of a plain HTTP address. |
| Obey, and warn. | A succession is promised to need no attention to any device. |
| Obey only the signer of her card. | The root's thief can adopt her card. And the desk that deals is often not the one that admitted her. |
| Trust an enroller once it has been listed for a month. | A thief's roster also sets the device's time floor, and a patient one wins. |
| Trust whoever deals first. | Most devices have had no deal, so he is first. |
| A button with which she agrees. | He can put that question to 40,000 people at once. A link needs a second channel, and exists already. |

**Chosen.** The device has *dealers*: the enrollers of the roster with which it began, and the signer of any link that its user adds. Only they change the mode, in either direction.
So that a routine change of enroller needs nobody, one who deals the very bridges of a dealer's last deal becomes a dealer. Their paths are secret, and whoever knows all three has what `--only` hides.

A deal that comes in a message is *on probation*. The device keeps two things, which no run of deals can push out: the bridges that it had as the probation began, and the deal that a stranger's replaced.
A list of each enroller's last word, as first proposed, can be flooded by a thief who lists many enrollers, and is overwritten by the thief of her own enroller.

| The deal | Whose gates are asked for the roster, every 30 s | For |
| --- | --- | --- |
| A stranger's | Those of the deal that it replaced, unless the device is on one of them, or directly connected. | 30 days |
| A dealer's, under `--only`, with some of her bridges | Those that are left, unless she is on one. A retired bridge is not called. | 7 days |
| The same, with none | All three former ones. | 30 days |

The last row has a price. If the operator really retires all three, a watched phone goes on calling sites that the censor knows. Nothing tells that from a theft, and a link ends it.

**The desk must not say "delivered" of a mode that was refused.** An ack comes whatever the device makes of a deal, and holding it back would stop the sender's later mail. So the device replies with a hidden message.
A device of 5.0.0 obeys and never replies. The desk takes silence for obedience only from a device that has never replied, and only if the mode is unchanged or this enroller admitted it.
One case is wrong: she had `--only` from a link alone, ended it herself, and her first reply comes just after the ack. The next stated mode shows it.

**A wrong guess.** We first forgot the former bridges whenever a deal shared one with the last. A thief then swaps them one at a time.

**What else a root or an enroller signs.** This was read, not run.

| Signed | After the key is replaced |
| --- | --- |
| A roster's version and dates | A new root outranks every version, and starts the time floor again. |
| Mirrors | The recovery addresses are polled all the same. Sixteen mirrors stretch the period to about 80 s at 2 kbit/s. |
| A deal's serial | Any listed enroller's deal replaces that of an unlisted one. |
| A note of `--only` at the relays | It no longer counts unless the roster calls its signer a former enroller. A true one's must count, so a stolen true key's does too, until `--direct`. |
| A wipe | The erased mail stays erased, as the threat model says. |
