# Forward secrecy that keeps saved mail

A burned relay may have recorded all that it carried, and one unlocked phone then opened every letter to it, deleted or not.
A ratchet closes that, but loses what waits for a phone that is restored. We erase only the key of the message just taken, from a tree that
every copy of the store can derive. [The manual](../docs/forward-secrecy.md) has the result. This page has the choices.

The model (`internal/testkit/model/secrecy`) searches 17 worlds, of 3.1 million states, in 3 s. Each of 18 changes to the rules has a trace.
The alternatives below were tried there or worked out on paper. None was built in the product.

## What names a leaf

| Leaf | Two copies of a sender collide | The thief of an older copy recalls saved mail | Kept for a letter |
| --- | --- | --- | --- |
| A tick in µs, plus a random step of 2²⁰ | 1 in 10⁶ | for nothing | 0.5 kB |
| A tick, and 32 bits of the id | 1 in 4·10⁹ | with 2³² hashes, which is seconds | 0.8 kB |
| **A tick, and 64 bits of the id** | 1 in 2·10¹⁹ | with 2⁶⁴ hashes, before the letter is fetched | 1.3 kB |

The id costs no bytes on the wire, and differs even in two copies of a running machine that draw the same random numbers.
The thief decided the length: he has the grant, so only a second preimage stops him from using up a saved letter's leaf first.

That size would not fit into 5 MB if the rows were kept twice, or for 30 to 60 days as first planned. So skipped keys are kept once, as inbox rows are, and
pruned daily. They serve only a letter that a later one has overtaken. The seed and the unused keys are kept twice.

A chain of hashes inside a burst would cost almost no disk. It was dropped because a machine's snapshot would repeat a link of it for certain.

## What sealing again changed

- **One key for all sealings of a message.** With a tick for each letter, the ack of one sealing deletes the other at the owners. Its leaf is then never erased, and the recording opens.
- **A refusal for want of a key is not damage.** Counted as such, one real fault and one lost seed abandoned a message that today arrives.
- **A letter that rests unsaved takes a new key.** Otherwise a copy that sleeps for a month, while its twin writes, has a pruned letter saved.
- **A new backup does not end an upgraded device's wait.** The older backup can still be restored, within the 30 days that we promise.
  So new devices get their seed as the store is made, and upgraded ones wait. A twin that drew another seed starts the wait again.

## How asks and grants travel

| Way | Why not |
| --- | --- |
| In the first letter and its ack | 1.2 kB more for each member of a post, and owners would keep 1.1 kB for 30 days |
| In pieces on later mail | A pair that writes one way never gets a grant |
| Automatic messages | They take outbox positions, and later mail names them, so it waits for them and reports them as gaps |
| **Loose letters with the highest date, ended by a refusal** | |

Nothing tracks a loose letter, so there is nothing to hide from users. An ask follows the *second* delivered message: after the first, traffic
of first contacts would have been tripled.

## Wrong guesses

- **That relays need no change.** They needed two conditions. A waiting ask was listed as a replaced phone's stranded mail. And an owner looked for a letter's answer only
  from the letter's date on. We had seen that, and judged it harmless. In one of 4,000 storms a removed relay handed an ask on for ever, and never settled.
- **That a short command has idle time.** With only `driftwood send`, no grant came in a minute of tries. It now sends what it owes as it stops.
- **That storms would use grants by themselves.** They last 5 to 80 s, so most now begin with an exchange between all pairs.
- **That a backlog is never negative.** It is by some nanoseconds on a real clock, so `== 0` kept every ask back, while all simulated tests passed.
- **That 1.3 kB a letter is 1.3 kB of disk.** Only two such rows fit into a page, and 75 letters a day from 100 senders took 5.58 MB. Cutting rows at 76 nodes gave 5.61, and halving them 4.95.

## Measured

- The seized phones open 0 of 320 recorded letters, and all 320 if relays drop the asks. With the recipient's erasing taken out they open 319, and with the sender's 320.
- On the first day of `everyday` 72% of messages are protected (200 devices), and over the month 97.1% (60 devices). Letters to a device that is away from the start can't be.
- In 500 random storms 10,683 of 33,823 messages left protected. Of those, 4,099 had a sender and 4,363 a recipient that went back or was copied, 1,505 a sender that was destroyed, and 579 a recipient that was replaced.
- A backlog of 20,000 texts cost both devices and three relays together 588, 643 and 647 µs of processor time a text without a grant, and 609, 712 and 782 with one.
  The runs took turns on a busy machine. For single texts the difference was lost in the noise. The manual's split is from one pair of profiles.

## Checked afterwards on the real programs

Seventeen pairs met restores, silent rollbacks, twins, kills, wrong clocks, full, emptied and damaged stores, and a burn. Most senders were destroyed at `saved`. No saved mail was lost, but
[one sender's keys filled a disk](bugs/a-floods-keys-stopped-all-mail.md). A pair that runs only short commands was protected from its sixth or seventh message.

These runs compare the product with a build that never asks. The machine was so busy that differences of 20% mean nothing, except where both ran at the same time.

| What | With asks | Without |
| --- | --- | --- |
| Five notices to 1,000, p99 in s | 0.72, 1.07, 1.50 | 1.02, 1.47, 0.86 |
| A roll call reaches 1,000, in s | 1.81, 1.74, 1.03 | 1.70, 1.42, 1.04 |
| Relays' µs a message, `one-cell` | 510, 414, 504 | 402, 484, 485 |
| The same at a quarter of the size, both at once | 689, 756, 790 | 731, 751, 792 |

So a rise from 420 to 500 µs, which one pair of runs had put down to asks, could not be found again. Nothing was changed for it. The rise in bytes is real: 1,640 against 1,514 in the calmest pair.

**The 5 MB are missed beyond 100 senders:** 500 take 7.3 MB. These ways to save were worked out on paper, and none was built.

| Way | Saves | Why not |
| --- | --- | --- |
| 32 bits of the id in a leaf | 38% of a letter's keys | The thief of a sender's copy could recall saved mail in seconds. |
| Those 32 only after two connected days | 35% | The same for mail that a full disk holds up, and it needs a second kind of pruning. |
| Ticks of a minute | 12% | A busy pair's ticks would outrun the time, and never be pruned. |
| Erase only when a message is deleted | All, or nothing if mail expires | Deleting would need room. |

## An emptied recipient and a destroyed sender

This section was wrong about the last two rows of its table, [and both are now built](bugs/one-lost-file-lost-waiting-mail.md).

No rule saves that letter. Nobody can seal it again, so the recipient would need a key that outlives its store. Each place for one was weighed.

| A spare key | Why not |
| --- | --- |
| from the device's lasting key, or at the relays under it | A seized phone and a recording then open everything. |
| in a second file, erased in step | It is only a third copy in the same folder, with a second sync for each letter. Whatever empties the folder takes it too. |
| every skipped key twice in the store | It doubles the 4.3 MB, past the 5 MB allowed. It helps only if a page is lost and the sender was both restored and destroyed, and a lost page can cost received messages anyway. |

## Details that `docs/forward-secrecy.md` gave until 5.0.0

Asks and grants give way to mail:

- They leave one at a time, through a relay picked at random. On a slow link they wait until it has carried no
  mail for 16 times as long as one of them takes to send.
- Below 24 kbit/s, the recipient's relay waits in the same way before it delivers one.
- None leaves during an overload. After its first four asks, a device sends only one every 10 s.
- No command waits for a grant. A command that runs without `driftwood run` sends the asks and grants that it
  owes as it ends, if its link has 24 kbit/s or more.
