# How a call for help passes other mail

**Problem.** A call was an ordinary text. Behind her own report of 400 kB at 30 kbit/s it rang after two minutes. Behind 8,000 answers to a roll call it rang after 57 to 97 s.
Her texts must keep their order, and a relay cannot see what is urgent.

| Option | Why not |
| --- | --- |
| A mark on the call's letter | It cannot pass her own mail, since an owner takes a letter only behind the one that it names. The letter's header also has no bit left. |
| A stored letter of a new form, outside the order, as asks are | A desk of 5.0.0 leaves it waiting for good. Each rule of custody would need an exception. |
| A mark beside the upload | An entry relay could mark everybody's letters. |
| A frame with its own text and id | Its key would need its own erasing, and owners would need an answer to it. |
| **The same message, sealed once more and signed as an alarm** | Chosen. |

The alarm has the message's id and key. So the ack of the text ends it at the sender and the owners, and erasing that key closes both. Its signature and its tags have their own prefix,
or a relay could deliver it as a letter that names no other, ahead of her earlier texts.

An owner first lets her next 8 KiB go ahead of other senders' mail. That mostly brings the call itself, also to a desk of 5.0.0. It pushes the alarm only if no ack comes
within a timeout, so a calm desk's link carries nothing more. A desk of 5.0.0 is never sent one, since it would count a thief's against the relay.

**Older texts.** A seat marks a message `before_call` if it knows of a later call by that person. The first design kept a row for each alarm whose text had yet to come.
That missed a call which rang by a hidden repeat or by another seat's word, and at a new duty address it went by the time of sending, not of the call.

**The ration.** One end must be a duty address. A pair has eight at once, and then three a minute. A stolen phone thus puts about 1 kB a second ahead of other mail at each seat.
Owners check a tag first, and count no replay, so an entry relay can use up neither her ration nor their time.

**Measured.** On real programs, with a desk at 256 kbit/s, her call was listed 2 s after it was saved, behind 8,000 answers and behind 40,000. Behind her own report it rang within a second.

**Memory only.** The text is what is saved. An owner that restarts is given the newest 1,000 again by its cellmates, so they outlast an upgrade. If all three are down at once while the desk is away and her phone is off, the call arrives in its turn. Storing alarms would cost a table and its hand-over.

**Cost.** About 400 bytes and the text go up once more for each seat. For a seat that is off they go four more times in the first three minutes, and then ever more rarely, for a day.
On a thin link the alarm follows a letter that is next anyway, so as not to delay `saved`.

In a camp and through a stand-in, the alarm goes straight to the recipient, if any letter is ahead of the call's. While the desk's cell is down, the entry relay also
gives it to the stand-ins, so that it need not wait for a passage. They check its signature, apply the same ration, and keep nothing.

**Not covered.** A pouch has no alarm. Its letters all come at once.
An entry relay of 5.0.0 drops an alarm, which is then repeated through another.

## The word of a backlog

The lead sets a flag in `Ping` when mail has waited in line for a second, and clears it behind the last letter. A count of the mailbox would have been simpler, and any owner could give it.
But letters that a device can never take would then keep the warning up for good.
