# One rule for a call's notes

**Problem.** `Musters` failed at 7 of 550 fresh seeds, and `Watches` at 5 of 490. Each showed a desk with the wrong words, or a take that one desk had and another lacked.
A call's text was one string, and three routines each guessed how to merge it: by comparing lines, by a list of the last 16 versions, and by her phone's clock.
A version that a desk had never seen always took over, even if it was from a store that she had lost an hour before. That dropped the takes.

| Option | Verdict |
| --- | --- |
| Mend each guess | Not tried again. The five mends before this one left 1 seed in 90 failing. |
| Her device's whole text always wins | A restored phone would wipe "two injured" from every desk. |
| Each text names its version | The list of versions has to be bounded, and one seed failed because she pressed 17 times. |
| Seats also raise the point up to which her words are over, when they see a close | A phone that is restored to before the close still shows those words, and desks would hide them. It needs a mark on each line. |
| **Each text and place has a moment, and only her device says which moments are over** | Chosen. |

A moment is the relays' time, or one more than the last if that is later. Stories are merged as sets, so order and repeats do not matter.
The note that her device wrote last, by the relays' time, says which version stands and which moments are over. A handover carries that time, so it is judged as her own note would be.
In doubt a version that is new to a desk rings: if either note lacks the relays' time, or if the call that stands is closed.

**Each seat is the only witness of its own word.** A note names the taker that its sender knows. A seat that is named and has no such take says so, and a seat that
knows another taker than her repeat names asks that one. The other choice was to return a lost take to its seat. A thief could then have forged one that outlasted his revocation.
The storms' excuse for a restored taker is gone.

**A handover cannot widen the pair that has her words.** Before, a seat at a stolen enroller's address could name itself as the other half of the pair, and be handed them at the next repeat. This was found by reading.

**Cost.** A note has about 25 more bytes, and 9 for each text. One seat hands each new version to the others after 40 s, since her phone may have died with a copy unsent.
That is one more letter for each seat.

**What is left.** If her phone dies between a new press and reading the last call's close, desks agree on showing the old words too. If it is restored from before a call that was closed,
and a desk has missed that close, the same happens.

## The old seeds

| Seeds | Cause |
| --- | --- |
| `Musters` 823003 and 77000004 | By their signs, a lost version took over and the take was dropped. They were not replayed step by step. |
| `Musters` 77000019 and 18450032, `Watches` 5098 and 5114 | A desk had other words than her phone or another desk. The first no longer fails at the commit that was noted. |
| `Musters` 5019, 5033, 5035 and 5038 | The check did not know a `safe` that was repeated without its place after she had deleted the roll call. It has since. |
| `Watches` 7229 | It does not fail at the commit that was noted. |
| `Musters` 823032 | [Fixed](bugs/a-phone-showed-a-thiefs-desk.md). |
| `Musters` 823027 | No fix is possible. Once an enroller has left the roster, its empty profile is the same as a thief's. The phone keeps its button, and writes only to true dispatchers. `adopt` signs the profile again. |

## Checks that were wrong

| Seed | The check | Now |
| --- | --- | --- |
| `Watches` 1000409 | It took an ordinary text to an address for her call's words. | It passes over exactly the texts that the storm wrote to that address. |
| `Musters` 1000276 | It wanted a closed roll call's table to follow a later press at another desk. | Such a press is not counted as an answer. |
| `Musters` 4000216 | It forbade a desk the words of this very call, which her restored phone had erased as closed. | A restored caller's desks may have what she has said since this call began. |
