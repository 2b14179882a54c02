# One timer for a conversation

**Problem.** The device only remembered a timer, and the chat page applied it. So `send` ignored it, the reply with the address stayed on both phones, and deleting the conversation turned it off unsaid.

The outbox now applies it, and both ends share it. A setting goes out in a notice, and again in every message, so a new or restored phone needs no special case.
Its version is the time, or one above the last if that is higher. Of two with one version, the shorter stands. One that is over ten years ahead is ignored, since nobody could outbid it.
These were weighed on paper.

| Question | Choice | What lost, and why |
| --- | --- | --- |
| What does a new timer touch? | Only what is written later | Timing earlier mail would let anybody erase another's records. |
| Who sets a team's? | Its managers. Another member's covers her own posts, as before. | Any member, as in other messengers. A life runs from delivery and not from reading, so one member could have an order to evacuate erased before anybody saw it. |
| A reply from 4.0.0, or from a phone that has not heard | The recipient times its own copy, if the relays' time shows that it was written after this device had the setting. | Timing whatever arrives would erase mail that was written days before. The sender's copy is out of reach either way. |
| Roll calls | Never timed | A call for help must not vanish. |
| A repeat under an `--id`, after the timer has changed | Still a repeat: the message carries the life that was asked for, and that is compared. | Comparing the life that it got would refuse the repeat or, after a restore, show it twice. A recipient of 4.0.0 still does the latter. |
| Deleting the conversation | Keeps the timer | The other end would still have it. The row holds a name and a duration. |

Either of two people can end their timer. The page says who did, and `timer` prints it. A script that must keep its mail has to copy it as it comes, since its correspondent can now time what it sends too.

On a full disk the timer is set without a notice. Refusing it was the first design, and failed `TestTheCardsOfALongListWaitForRoom`. That test also showed that a notice to a name without a phone counted as unsaved for good, so it is dropped.
Whoever writes without the timer is sent a notice, unless one is on its way. In a team a manager sends it. So only the first copies of a new member, or of a restored phone, stay with their writer.
That costs a notice for each reply from 4.0.0, which cannot be told from those.
