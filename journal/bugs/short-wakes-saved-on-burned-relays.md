# A phone's short wake showed `saved` on burned relays

Covers `roster-a-phones-short-wake-saves-on-burned-relays`, `roster-short-naps-skip-the-search`, `roster-waking-phone-skips-the-relays-of-a-roster-it-takes`,
and `show-wakes` of `roster-search-made-before-the-link-is-up-counts-as-complete`. **One corner is open**: see the end.

**Who found it.** Independent tests of the 60 seconds, on real packets and package `mobile`.

**How it showed.** A minute after a burn, a phone woke, showed its mail as `saved` on the burned cell, and `SyncUntil` returned true after 2 s. An honest relay in reach had the roster.

**Cause.** Only a short command waited for its search. Any other device went by one freshness proof, and relied on running for another minute.

**Fix.** A device relies on its usual visits only once it has run for a minute without a start, a sleep, a change of network or a gap in its proofs. A roster that comes in that minute begins it again.
Before that, `saved` and `SyncUntil` wait for a complete search, which then counts for 57 s from its oldest answer.

[An earlier fix](a-search-that-was-only-tried-counted.md) was taken back. This one differs in three ways.

| Then | Now |
| --- | --- |
| Claims and detours waited for the search too, so texts behind a long one never left. | They need only the proof. Nothing waits but what is shown, and a stream's letters beyond 4,096 that are not saved. |
| Each wake began the wait for a dead relay or mirror afresh. | The trust state holds how long searches have waited for each since its last answer. That comes off its 13 or 40 s, down to 3 s and the link's time. It is counted in ticks of the running device, so no clock or sleep adds to it. |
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

Slow links add their own time, up to the minute. A phone whose wakes are all shorter than the last column shows `queued` until the mail is delivered. The trust state is written every 2 s while a silence grows.

## Open: a mirror that comes back slow

A mirror that has been silent for 40 s of searching gets only time for a prompt answer, until it gives one. If it then is slow, and alone has the roster, mail shows as `saved` until it has answered.
`SyncUntil` still waits 40 s for it, so a long enough wake takes the roster and sends the mail again.

Until it answers, such a mirror looks just like one that is still blocked. So the only other rule is to give it 40 s in every wake, and a phone whose mirror is blocked would then never show `saved` in the background.
`TestKnownAWakeWaitsForAMirrorThatHasComeBackSlow` shows it.
