# Which devices she has

A sender wrote to the devices that it happened to know, and looked for more on a hint, after ten seconds without a delivery, and weekly.
So `saved` and `no_device` rested on nothing. [The bug](bugs/a-sender-guessed-her-devices.md) lists how that showed.

## The options

| Option | A text to someone with one device | Why it lost or won |
| --- | --- | --- |
| Her first name's owners keep her further cards, and answer in their receipts | No more bytes | It has no answer when her first is revoked, or its cell is down, and none in a joint receipt. Those cases need a second mechanism, and that one needs every card elsewhere anyway. It was not modelled. |
| Look each slot up | Two look-ups and a round trip more | Every `saved` waits for other cells. It stays, for relays of 5.0.0. |
| Every relay keeps every further card, and each send asks its own cell | About 80 bytes, two more packets and four frames between relays, by arithmetic | It covers every case, but costs about a tenth of a text. |
| **The same, but owners answer in the receipt if neither end has a further device** | Measured below | Built. The receipt is the same question, put to her cell: two relays of one cell, after the message was written. |

`testkit/model/people/asked` checks the question in 8.3 million states, and each of its rules is needed. It does not say which cell answers, so it covers the receipts too.
The older model beside it still checks how slots close and retire. Its rules on cards' dates and weekly rounds are no longer the product's.

## What it costs

In the simulation: 300 texts of 100 bytes, one every three seconds, on three cells. Bytes are frames without shorthand, and include all idle traffic.

| Each text | Sender's bytes | Relays' bytes | Relays' frames | Until `saved` |
| --- | --- | --- | --- | --- |
| Her phone is on | 1,029 → 1,034 | 5,712 → 5,723 | 104.6 → 104.6 | 82.6 → 82.7 ms |
| It is off | 855 → 857 | 4,585 → 4,567 | 97.8 → 97.1 | 83.4 → 83.5 ms |
| 64 kbit/s, 600 ms | 1,475 → 1,479 | 6,600 → 6,642 | 108.5 → 109.3 | 835 → 863 ms |

On the slow link a few texts took a question, and so a round trip more. That happens if the ack comes before the receipts. An owner does two look-ups in a map more for each letter, and no more
hashing or writing. Its CPU time was not measured, since the machine was too busy. A sender stores and deletes one small row more, in commits that it makes anyway.

- Every relay stores every further device's card, so a seized one shows who has several, and a replacement copies them before it delivers. Well past 100,000 such devices, a signed list for each person would be better.
- While one device's cell is down, a wait for `saved` lasts although another device has the message.
- A new device also gets mail that was still unchecked when it joined. So does a thief's.

## Decisions

- **Unchecked is a range of positions for each address,** and no flag in each message. Old rows count as checked, and notices and roll calls need no rows of their own kind.
- **Only the showing waits.** Receipts are counted and stored as before, and `showSaved` holds the word back. So a new roster takes such receipts back as it does any that the user has not heard of.
- **A wait for `delivered` also needs every copy saved.** A short command ends with its wait, so `--wait delivered` would otherwise promise less than `saved`.
- **No roster line.** A relay's `Welcome` says whether it takes the question. A liar that denies it only causes look-ups, which are evidence too.
- **The look-ups have no time limit.** One would have been the old guess again.
- **A burn has queued mail checked again,** since the relays that answered may have been the burned ones.

## Wrong guesses

- Removing the look-ups also removed their side effect: relays that had denied a name showed its card as soon as it came. A new seat then missed an open call. An urgent `Watch` now leaves one such look-up, and owners show a new device to those whose mail waits.
- An answer leaves out a first slot that has had one card. Seats never fetched each other's first card, so the second desk did not hear that a call was taken.
- An independent test of the first build found three more. A sender's cell that was cut off answered stale, and the text was saved after the cut healed. So owners that answer after a long silence are now asked again.
  Mail that 5.0.0 had queued counted as checked. So each start now checks again whatever is neither saved nor delivered. And a wait never ended if its timed text expired while it was `unsaved`. Such a lead is now remembered until its copies are saved.

## What is left

- [A message that is erased before its check](bugs/an-erased-text-missed-her-laptop.md) can reach a new device as a gap. [Two cells that are cut off together](bugs/a-cut-off-cell-hid-her-new-laptop.md) can miss a device that is added meanwhile.
- Own copies are stored at the check, but need not be saved for the message to be. Her laptop's cell would otherwise hold up all that she sends.
- Two burned relays that keep a device from the roster can end a wait for a message that one device has truly acknowledged. They cannot cause `saved`.
- Mail that was checked before a device was added, and that nobody has taken, reaches that device only over a link, and not by pouch.

## Under load

`cases/load-mixed` with `FAULTS=ordinary,phones,liar`, on a very busy machine. Its first runs broke eight rules.

| Finding | Cause |
| --- | --- |
| Marks of disorder, repeats, mail that stays out of the inbox, and unsaved copies of lost senders | The checker did not know `late`, `unsaved` or shared blocks, and [was taught](changed-scripts.md#what-the-checker-of-load-mixed-was-taught). |
| Her two devices' texts changed places, unmarked | [Mail of a revoked device was left out.](bugs/her-two-devices-changed-places-unmarked.md) None of the 26 runs since has shown one. |
| Her answer safe is not in the table | [A new phone's doubt weighed against her laptop.](bugs/a-new-phone-took-away-her-laptops-safe.md) |
| Mail waits for a revoked device | These are notices and parts of roll calls, which wait for that slot's next device. They count as unsaved in the status. To cancel an answer would withdraw it, so they stay. |

Those 26 runs were made while further faults were being fixed. Twelve had no violation of a new kind, and no K1. These were left:

| Finding | Runs | What is known of it |
| --- | --- | --- |
| Her own copy was unsaved, and the sender was lost | 5 | Open, with a test. The four that were traced wrote while the other device's cell was down or catching up. |
| A new phone lacks a timer | 3 | [Open, with a test.](bugs/a-restored-device-kept-an-old-timer.md) |
| A text was `order_unknown`, though it came in order | Seed 9271046 | By a reading: the recipient had only just found her second device, and the date that it took over for her phone was a notice's. |
| Her answer safe is not in the table, with `mail_lost` | Seed 4518813 | Not traced. The starter and two of her devices had been restored, and a third was added afterwards. |
