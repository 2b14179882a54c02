# A phone's short wake showed `saved` on burned relays

Covers `roster-a-phones-short-wake-saves-on-burned-relays`, `roster-short-naps-skip-the-search`, `roster-waking-phone-skips-the-relays-of-a-roster-it-takes`,
and `show-wakes` of `roster-search-made-before-the-link-is-up-counts-as-complete`. The waits no longer add up over wakes: see the end.

**Who found it.** Independent tests of the 60 seconds, on real packets and package `mobile`.

**How it showed.** A minute after a burn, a phone woke, showed its mail as `saved` on the burned cell, and `SyncUntil` returned true after 2 s. An honest relay in reach had the roster.

**Cause.** Only a short command waited for its search. Any other device went by one freshness proof, and relied on running for another minute.

**Fix.** A device relies on its usual visits only once it has run for a minute without a start, a sleep, a change of network or a gap in its proofs. A roster that comes in that minute begins it again.
Before that, `saved` and `SyncUntil` wait for a complete search, which then counts for 57 s from its oldest answer.

[An earlier fix](a-search-that-was-only-tried-counted.md) was taken back. This one differs in three ways.

| Then | Now |
| --- | --- |
| Claims and detours waited for the search too, so texts behind a long one never left. | They need only the proof. Nothing waits but what is shown, and a stream's letters beyond 4,096 that are not saved. |
| Each wake began the wait for a dead relay or mirror afresh. | The trust state holds how long searches have waited for each since its last answer. That comes off its 13 or 40 s, down to between 3 and 8 s. It is counted in ticks of the running device, so no clock or sleep adds to it. |
| Every start hurried. | Only a device with something to show does, so a fleet that boots together dials as late as before. |

**Tests.** `wakes_test.go` in `internal/endpoint`. The simulation checks at each `saved` that its sender has searched. `mail-texts-behind-a-long-one-never-leave-in-short-wakes` and `jam-each-sync-starts-the-search-again` still pass.

**Changed tests.** A simulated network now waits for its devices' first search, or scripts would cut the power before anything was saved. That moved the draws of `TestDeliveredMailIsNotShownSavedByARelayKnownToBeBurned`,
which gave 20 minutes to a commit that the simulation may stretch to 200, and failed at seed 9 before. Its disk now has no stalls.

**Cost.** Delivery is as quick as before. The first `saved` of a wake comes later:

| Beside | The first time | In later wakes |
| --- | ---: | ---: |
| nobody silent | 1 s | 1 s |
| a dead relay | about 14 s | about 5 s |
| a silent mirror | 40 s | about 5 s |

`SyncUntil` takes the first column's time in every wake. Slow links add their own time, up to the minute. A phone whose wakes are all shorter than the last column shows `queued` until the mail is delivered. The trust state is written every 2 s while a silence grows.

**A regression on thin links.** An independent attack on this fix found that wakes of 25 to 28 s never showed `saved` at 8 kbit/s beside a blocked mirror, or at 4 kbit/s beside a dead relay (`jam-thin-link-wakes-never-show-saved`).
It had three causes. `TestWakesOnAThinLinkShowSavedBesideTheSilent` shows it.

| Cause | Now |
| --- | --- |
| The shortest wait allowed for a whole answer on that link. | It is 8 s at most, and for a relay allows only for its connection. |
| The dial waited for four datagrams. | It does not, if the search lacks only a few relays. |
| An earlier proof's answer ended the request that the search was waiting for. | That is made again. |

In the simulation such a wake needs about 17 s beside the mirror, and 25 s beside the relay.

## A mirror or a relay that came back slow (N16)

A mirror that had been silent for 40 s of searching got only time for a prompt answer. If it then was slow, and alone had a burn, mail showed as `saved` on the burned cell.
So it was with a relay after 13 s. Until it answers, such a mirror looks just like one that is still blocked, so no rule can shorten one wait and not the other.

**Fix.** Every wake gives the silent their whole time. The stored silences, and the second search that followed a shortened one, are gone.

**Cost.** The table's first column now holds for every wake. Beside a dead relay a wake under 14 s shows `queued` until the mail is delivered, and beside a blocked mirror one under 40 s.
The mail leaves and arrives as before. A late `saved` is safe, and a false one is not.

**Tests.** `TestAWakeWaitsForAMirrorThatHasComeBackSlow`. `TestEveryWakeGivesTheSilentTheirWholeTime` replaces the test that the waits add up, and the thin link's wakes last 58 s and not 28.

**A relay of another cell got less than its 13 s.** It was dialled twice for 4.95 s, and the search ended with the second dial, 11.9 to 12.9 s after the wake.
The test's 12 s held only by the luck of the round trips between. In a wake the second dial now lasts until 13 s after the first began. A relay that refuses it still ends the search at once.
A short command keeps its two usual dials, since somebody sits waiting for it.
