# Waits for earlier mail added up

**Who found it.** A reading of `turnOf`.

**How it showed.** A liar held a restored sender's mail for over 10 minutes, first by mending a body and then with a trickle. With the keys of two names it was 21 minutes, and had no bound.

**Cause.** The lag did not run while a body was being mended, or while another name's letters were coming.

**Fix.** It runs through both (`countLag`). All waits together now end within six minutes, beyond the time that mail which really comes would take at 1 kbit/s.

**Tests.** `TestWaitsOfSeveralKindsShareOneBound` and `TestAnotherNamesTrickleDoesNotProlongTheWait`.

**Still open.** That bound is above the two minutes which the simulation allows after its faults have healed. In `Random` 62000118, near e39a70a0, saved mail waits behind a lost store's unsaved long text, which a lying owner says that it is mending.
A shorter wait would break the order that `TestARestoredPhoneWaitsForTheLastHolderOfABody` requires.
`TestKnownSavedMailPassesABodyThatOnlyALiarIsMending` shows it. In `Harsh` 41002748 at 832e7d78 a liar did the same with a trickle of old letters, whose acks the whole cell had lost. In `Harsh` 71000062 at a5855abf a liar kept silent beside an owner that had not been handed all of the mailbox, and the waits of 55 s followed each other.

**No fix was built.** A device would have to know that the two owners which lack the body have sound stores, and `Chunks` does not say so. That would not help where the cell has lost a store, as in the second seed.

A move that cannot finish has the same effect. In `Harsh` 42002625 at 93be3169, a quota of a few letters kept a lost phone's letter from its new owners. They said "not yet", and a new phone's mail waited for that.
In `Harsh` 44002451 at a1feb2e7, mail to a restored phone beside a liar came, whole, five minutes after the faults had healed. A replay that printed each wait showed the first case again: a lost store's text of 9.5 kB had no body at the two honest owners, and the liar said that it was mending it.

**A second look.** Word of sound stores would not be enough. Two owners that lack a body, beside a third that mends it, are either two honest ones and a liar, or a liar, an honest one that never had it, and the last holder.
The device sees the same in both. So any shorter wait buys time with order, and the wait stays. A move that only a lost phone's letters hold up no longer has this effect.
