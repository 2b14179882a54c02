# Limits of a relay that the journal had listed

Covers K31, K34, K44 and K46.

**Who found it.** Earlier simulations and fleet runs, as the journal records.

**K31, an upload storm after lost mail at a full quota.** `Harsh` now draws its disasters with tiny quotas too. Some 1,300 such seeds, with disasters made more likely, showed no
storm. The changes to acks and claims came first, so we can't say which ended it.

**K31, mail that can't be opened.** See [unopened-mail-kept-its-room.md](unopened-mail-kept-its-room.md).

**K34 and K44, memory.** What waits in queues is now [charged in full](queued-frames-were-undercharged.md), and a refill no longer floods its links. Pairs that no longer write [take no memory](memory-grew-with-every-pair.md).
Strangers' TLS buffers are bounded by their count. A flood behind a proxy that names no callers cannot be told from new callers.

**K44, paths under 576 bytes.** The smallest segment was 536 bytes. An address where a handshake hangs for 45 s at that size now gets 216. On a silent path of 400 bytes the first
text crosses after 62 s. Other stalls never lead there, since headers then take a fifth of a thin link. Test: `TestOnlyAHandshakeThatHangsAtTheSmallestSizeGetsASmallerOne`.

**K46, a removed relay hands in delivered mail.** Owners now keep trimmed acks for 30 days, which ended it. Test: `TestARemovedRelayCannotHandInDeliveredMailAgain`.

**K46, copies that feed an overload on long links.** Not reproduced, and not tried on real links. Relays drop copies once a request has waited 20 ms, and
`TestSlowRelaysAreNotSentACopyOfEveryText` holds the devices' side.
