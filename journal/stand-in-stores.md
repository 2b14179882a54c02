# Handing mail to a store that may be a stand-in

**Problem.** Two relays of a cell ran without their volumes and confirmed a hand-off. The former owners were called safe
to destroy, the volumes came back, and saved mail was on no disk. About 1 seed in 100,000 met it.

| Option | Why not, or why |
| --- | --- |
| A lost store confirms nothing | Two disks that are gone for good stay lost for a roster's longest life, and so the hand-off stalls. Tried earlier, and taken back. |
| Hand off again what is set aside, when an owner's stamp goes back | A removed relay may be destroyed by then. Set-aside mail also gets no acks, so delivered mail would come again. Not built. |
| One of the two confirmations must be from a sound store | Chosen. The volumes' return leaves that copy, and the cell refills from it. |

That leaves a cell with three lost stores. A former owner with a seat is then settled, but keeps the mail and goes on
offering it. A removed one is not settled until the mail is delivered, or a sound store has it.

**A wrong guess:** that those ways out were enough. Harsh seed 31000440 emptied a whole cell, whose operator wrote the losses
off and still waited for a removed relay. The relay now says why it waits, and the write-off frees the cell.

## Receipts from a stand-in

That left senders' receipts. Two relays ran without their volumes and saved mail while the third was off. The volumes were mounted
again, over the stand-ins, and the sender was gone: with real mounts, 10 of 20 messages arrived. Reading showed a quieter way to the
same end. Relays that lose their volumes in turn are each refilled and called sound, and one reboot then hides all three stores.

| Option | Why not, or why |
| --- | --- |
| One of a sender's two receipts must be from a sound store | It misses the second way, and a cell that has lost three disks could save nothing. |
| No start on an empty `data/` without the operator's word, as with Kafka's formatted storage | Safe and small. But a lost disk would no longer mend unattended, and the quick cure at night is to put the flag in the unit file. |
| Keep the key on the volume | Then a lost disk costs a burn, at the offline signer. Folders of 1.0.0 have it outside. |
| **Keep the stand-in beside the key, and merge it** | Chosen. Nothing is hidden, nobody has to act, and the volume's return ends the loss even if both held mail. 20 of 20 arrive. |

The merge works on stored rows, before the relay starts, and any step may be repeated. Most rows just take the newer value. A segment takes
the higher ack and the letters of both. The result continues both stores' stamps, so no peer calls it rewound. Running the stand-in as
a second relay, and letting a round do the work, would have needed a second key and seat.

A new, blank volume must be used, or a small system disk would fill. The relay tells it from an unmounted folder by a rename, which fails
between volumes. A store that went back moves out too, since it may be an old copy beneath the mount point.

At first any store that was still lost at a start moved out. A restart soon after damage then moved a store whose disk was plainly there, which a
test met one run in eight. A folder that has had damage set aside now stays.

The rule for hand-offs above stays, because a new volume can still be swapped for the old one. A relay now
[waits longer](bugs/relays-trusted-their-folders.md) before it uses one, and stays on its stand-in if the volume has no room.

The stand-in has since been [replaced by stores that are named by id](stores-named-by-id.md).
