# Calls for help that outlast the state they began in

Nine scripts and seven faults on the pages had one cause. A call rested on something that can vanish, or that each device sees in another order.
They were a profile, the addresses at the press, the order of arrival, and the cards from which an address was worked out.

## Profiles

A device cannot tell a retired enroller's profile from a thief's once both signers have left the roster.

| Option | Why not, or why |
| --- | --- |
| Drop it, and have the operator sign again (5.0.0) | Everyone lacks the button until that is done, and a device that is off misses it. The desk now does this too. |
| Keep it as it is | A thief's address outlasts his key. He can name an accomplice whose own card is true. |
| **Keep it, but write only where a listed enroller has signed a dispatcher's card** | Chosen. The card is the proof that the profile has lost. It costs one look-up before the first call. |

Earlier profiles stay too, since a thief may have replaced the true one, or emptied it. The oldest is never the one that makes room.

## Later addresses

"No first address has a working device" is true of any device that has not looked yet. So it counts only once two relays have denied each slot that was ever used.
Without that, a stolen enroller could get the words of every call that was made before its cards were fetched.

A note for 5.0.0 has room for two addresses, and a seat takes only a call that names it. So each address gets its own pair first, and the others at the end.

## Words

| Option | Why not, or why |
| --- | --- |
| By the time in the word | A wrong clock makes a take that nobody can take over. |
| Show all takers | Two people each think that the other goes. |
| **A rank, and then the name** | Chosen. A deliberate take-over always wins, and a crossing has one answer. |

The first design counted a word only while its seat's card was good. That would have reopened every closed call of the last day at the last step of a plain retirement, since stored
cards are void until they are fetched again. Her phone would then have answered `help` by itself. A word now falls only once relays have shown that no enroller has signed for its key.

## Her earlier words

The first version kept all texts while the device believed the call open, and the storm passed. But `sos` ends when a call is taken, so the close mostly comes while her device is off.
Her next call then carried the old text and place. Leaving them out for good would lose them if the call is truly open. So they are left out until a seat acknowledges the new call, by when a waiting close has come.

## A dead phone

Seats could have asked each other after a restore. But a restored seat does not know which calls, or even which other address, it has lost. They repeat instead, each after
a different wait, and one that hears a repeat starts its wait again. So mostly one speaks.

## The storm

`Watches` has crossing takes, blocks, a laptop, lost and restored phones, new and closed addresses, both changes of enroller, and a stolen root. About 1,100 seeds found three faults in the first versions of these fixes. A new seat took old waiting notes for news (2127). A stale telling put a closed part back for good (5056). And a take stood
only at her phone (1246). Two more failures were the storm's own: it asked a device to keep a profile that it had never had, or had lost to a restore.
