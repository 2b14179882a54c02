# Camps under an independent test

Camps were checked against their promises by someone who had not written them. Nothing was lost or repeated. [Long texts](bugs/long-texts-from-a-camp-came-out-of-order.md) could reach a restored phone out of order.
What else failed was progress: a trip costs a day, and several rules that are cheap on a link wasted trips.

| Promise | How it was checked | Result |
| --- | --- | --- |
| Once, in order, by any paths | `TestCampKeepsItsPromisesWhileEverythingFails`: about 4,000 texts, long texts, photos, timed messages, posts and cancels, with grants, two couriers and a stick, kills, pauses, flaps, a burn and a new cell | Held |
| Never `saved` without an uplink; `delivered` only if it is | The same, sampled throughout | Held |
| Notes are true | By hand, and in the simulation | [A full stick](bugs/with-a-courier-on-a-full-stick.md) gave a false one. |
| Mail to the camp comes in one trip | Simulation | Broken by [a flap or a second carrier](bugs/a-couriers-replies-were-thrown-away.md), and by [a full courier](bugs/a-full-courier-stayed-full.md) |
| Small blobs ride along, and large ones say that they wait | Simulation | [Photos repeated trips](bugs/photos-made-the-same-trip-again.md). [A long text](bugs/a-long-text-silenced-a-pair-in-a-camp.md) blocked a pair without a word. |
| What 2.1.0 stored opens whole | Real programs of both releases | It did, at [twenty messages a trip](bugs/old-mail-took-a-trip-for-twenty-messages.md). |
| Teams, roll calls, wipes and deals come in replies | Real programs; deals in the simulation | Held |
| A restore or a copy shows its gaps | A restore on real programs; a copy in the simulation | Held, with [a needless wait](bugs/two-needless-waits-in-a-camp.md) |
| A bad file or stick is refused, and left alone | Full and read-only file systems, and the existing tests | Held |
| Relays ration a courier | 500 replays, 50 pouches that never end, and 958 fuzzed pouches, in the simulation | Held |
| A carrier holds 1 GiB | Real programs, with random bytes | 44 MB of memory in the camp. Posting it to two cells took 195 s and 58 MB, and 54 MB at a relay. |

## What was left as it is

- **A phone that is restored before its acks have left gets that mail again.** Only the lost store knew that it had come, so nothing can mark it. The ids are the same,
  and the inbox has each once. A link has the same window, for a moment in place of a day.
- **A phone that is put back without `restore` takes an old reply again.** It can't tell that from a reboot, and refusing replies after each reboot would end all mail in a camp.
  It finds out on the next trip.
- **One relay's letter counted as confirming a card.** That has [since been taken out](bugs/one-relay-confirmed-a-card.md). The argument for it was that a false relay
  could bring a thief's mail with no mark at all.
