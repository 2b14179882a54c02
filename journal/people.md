# People

A name was one device, so a person with a phone and a laptop was two rows in every team and roll call.

## The design

An address has slots, and each slot is an ordinary name with its own card, mailbox and keys. A flag in the card's terms makes
`amina--2` hers. The sender makes one copy for each device. Relays did not change.

| What lost | Why |
| --- | --- |
| A signed list of her devices | It is a second kind of record to spread, revoke and adopt, and can disagree with the cards. |
| Owners that refuse mail which lacks a copy | Her slots are in different cells, and a liar could then refuse anything. |
| One key on all devices | A lost phone would cost her all of them, and two devices cannot share erasable keys. |
| A look-up before each text | It costs everyone a round trip, for the few who have a new device. |

So senders learn late, and catch up. `endpoint/people` decides who gets what, and the outbox treats each copy as a message.

## What the model found

`testkit/model/people` has a stale or restored sender, evictions, a backdated card and a relay that hides a card. The rules as built
hold in three searches of 0.4 to 0.9 million states. Three messages with three cards did not fit in 10 GB. Each of these breaks a promise:

| Rule | Then |
| --- | --- |
| A revoked slot's copy ends once a sibling's is saved | Both are revoked, and the message is lost. It must be delivered. |
| One relay's word ends it | A liar shows the revocation and hides the next card, whose device misses the message. |
| With no live slot, mail waits for the first | It passes what that slot has missed. The last open slot stays open. |
| Only the newest few messages are caught up | Older ones that nobody has are lost. |
| A card's date says what its device is owed | A stolen enroller backdates one, and reads old mail. It counts only back to the last look-up that found the slot empty. |
| Recipients need not know a repeated copy | A restored sender catches a device up twice. |
| A restored sender's catch-up is unmarked | It arrives behind later mail of the lost store. |

## Where the time goes

| Case | The second device waits for |
| --- | --- |
| The sender knows it | Nothing: its copy leaves with the first. |
| Her first device is on | That device's hint, a look-up and the copy: about three round trips more. |
| Her first device is off | Ten seconds without a delivery, and then a look-up. |
| A thief's device, which says nothing | The weekly round, at which her own devices are told. |

The price for people with one device is two denied look-ups whenever mail has waited ten seconds, ever more rarely, and two a week.
At first those took an equal turn in the background share, and short wakes no longer came to all lost mail. They now use what is left over.

`TestHouseholds` is the storm. Not measured: a roll call of 40,000 people with two devices each.

## Calls for help

Each device that has a call works out its state from the call and the seats' words. So the second desk's timer runs at the second desk.

| What lost | Why |
| --- | --- |
| The phone calls the second desk after three minutes | It may be dead or seized by then. |
| The first desk passes the call on | So may that be. |
| A counter for her presses | A restored phone would reuse a number that was already taken. Each press has a random id. |
| Details as a new press | She would see "nobody has taken it" again after each. They keep the press, but a close must name the last of them. |
| Duty addresses in the roster | It needs no record for each device, but is public, and cannot differ by region. |

`TestWatches` found three faults before this landed. A seat that had missed her details never got them. A revocation reopened nothing
if the device had kept no card of that seat. A seat that was found just after an hourly repeat waited for the next.

## Authority

A team is accepted unasked if the user has written to its manager. With authority, one reply to a stranger would then have let him
raise alarms through a team of his own. So that rule ends on a device that has a duty address.

Blocked mail is acknowledged like any other. A refusal would tell its sender, and make him seal it again without end.
