# Erasing mail that is still on its way

**Problem.** A sender kept a text until every copy was delivered, since it may have to seal one again (rule 14). A large team always has a phone that is off or revoked.
So a disappearing post stayed on its sender's phone for good, and `delete` passed over it in silence. Only `wipe` was left.

## What is kept

| Option | Verdict |
| --- | --- |
| Keep the text, and say so | No fix: the phone that is seized still has it. |
| Drop the whole message once it is saved | Later letters name its letter, and new owners take those only with it. A lost cell would also lose it. |
| **Keep the sealed letter and the encrypted blobs, and erase the text and every key** | Chosen. The sender cannot open its own letter, since a box's secret is never stored. |

The salt, the hash of a keyed send, the message key, the place, and the files' names, keys and previews go with the text. With the salt, a guess could be tested against the id.
The row stays in the outbox, marked `erased`, so that counts, tallies and waits stay true. It leaves its conversation and search.

A copy that has no letter yet is only hidden, since giving it up would lose mail for a live phone. The same holds while the message before it can be cancelled, which would undo its letter.
`delete` then fails and says so. A message that can still be cancelled is not touched: to send it unseen, or to take it back unasked, would each surprise someone.
A roll call's messages stay until they are delivered. The call has their texts anyway, and reads their fields to keep its table.

## When the letter no longer serves

The first idea was to give up an erased message wherever the outbox would have sealed it again. That is too often: a repair of the store, or a refusal of an earlier letter, seals all that follows again.
So the old letter is used whenever owners will take it. If the message before it has a new letter, it waits for that one's ack, which stands for both letters. Later mail waits with it, and says why.

It is given up for a new phone, for its own refusal or damage, for a date that proves too high, or if the message that it names is given up.

| How the recipient learns | Verdict |
| --- | --- |
| By its own survey of stranded mail | Not enough. It finds only mail that was saved, and only some time later. |
| The notice of a long text that is given up | No: that one hides the gap. |
| A notice at the end of the stream | Later mail would be shown before the gap. |
| **The message becomes a notice, in its own place** | Chosen. Its field is one that must be understood, so 4.0.0 shows an unreadable message there, and the gap after its upgrade. |

## How it was checked

`TestErasing` deletes posts and lets them expire through restores, new phones, lost keys, burns, moves and camps, with one member out of reach. It has a model of its own, since the other storms take it that mail stays.
Its first runs failed three ways, all in the storm. It looked for the gap only on a name's last phone. It took a phone's keys while that owed a grant, which then held none.
And it cut a cell's power before a new card was on disk, so relays said that the name had no phone, and its copy was made blank. That is the rule: a team often lists people who have not joined, and the text must not wait for them.
Three planted faults were each caught within 20 seeds: no gap for a notice in 2, no start of the other copies' lives in 12, and a text that stays in all 20.
`TestASeizedFolderGivesAwayNothingThatWasErasedOnItsWay` reads all that a running device's files give with their key, and tries every offset as the salt.

A message that was delivered only nearby, and is then erased, is still not sent again if that phone proves stolen, but [both ends are told](bugs/an-erased-text-that-a-thief-took-left-no-trace.md).
