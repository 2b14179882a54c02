# A display name goes from the desk to its own phone, and from there in mail

**Problem.** Any manager could call anyone anything. The desk knows the true names, but it is no device and sends no mail, and phones are enrolled already.

| Way to the phone | Why not |
| --- | --- |
| In the card | Relays would see it, and any phone could look up everyone. |
| In the pass | Reaches no phone that is enrolled, and cannot be changed. |
| A dispatcher's device mails them out | That device would hold the directory, and somebody must repeat it for each new phone. |
| **A record that is sealed to the phone** | Built. Relays already keep and copy records. It is padded, about 360 bytes, and a `Hello` says which the phone has, so it is not sent at each connection. |

From there it is a field of about 75 bytes and the name, in the first message to each phone. A message of its own would double a roll call to 40,000. It is sent again after a week, since a sender cannot
tell that a recipient was restored. It is signed for the name and not the key, so colleagues keep it across a new phone.

**Cost.** A phone has the desk's name only of those who have written to it. A team's list still has its managers' names for the rest, shown differently.
