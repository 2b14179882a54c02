# Waits for earlier mail added up

**Who found it.** A reading of `turnOf`.

**How it showed.** A liar held a restored sender's mail for over 10 minutes, first by mending a body and then with a trickle. With the keys of two names it was 21 minutes, and had no bound.

**Cause.** The lag did not run while a body was being mended, or while another name's letters were coming.

**Fix.** It runs through both (`countLag`). All waits together now end within six minutes, beyond the time that mail which really comes would take at 1 kbit/s.

**Tests.** `TestWaitsOfSeveralKindsShareOneBound` and `TestAnotherNamesTrickleDoesNotProlongTheWait`.

**What was left.** That bound is above the two minutes which the simulation allows after its faults have healed. In `Random` 62000118, near e39a70a0, saved mail waits behind a lost store's unsaved long text, which a lying owner says that it is mending.
A shorter wait would break the order that `TestARestoredPhoneWaitsForTheLastHolderOfABody` requires.
In `Harsh` 41002748 at 832e7d78 a liar did the same with a trickle of old letters, whose acks the whole cell had lost. In `Harsh` 71000062 at a5855abf a liar kept silent beside an owner that had not been handed all of the mailbox, and the waits of 55 s followed each other.

**At first no fix was built.** A device would have to know that the two owners which lack the body have sound stores, and `Chunks` does not say so. That would not help where the cell has lost a store, as in the second seed.

A move that cannot finish has the same effect. In `Harsh` 42002625 at 93be3169, a quota of a few letters kept a lost phone's letter from its new owners. They said "not yet", and a new phone's mail waited for that.
In `Harsh` 44002451 at a1feb2e7, mail to a restored phone beside a liar came, whole, five minutes after the faults had healed. A replay that printed each wait showed the first case again: a lost store's text of 9.5 kB had no body at the two honest owners, and the liar said that it was mending it.

**A second look.** Word of sound stores would not be enough. Two owners that lack a body, beside a third that mends it, are either two honest ones and a liar, or a liar, an honest one that never had it, and the last holder.
The device sees the same in both. So any shorter wait buys time with order, and the wait stays. A move that only a lost phone's letters hold up no longer has this effect.

**A third look, and the fix.** The second of those two cases has two bad relays in one cell: a liar, and a holder that cannot read its files. Promise 2 covers one. So the wait made a single liar cost five minutes,
to keep an order that is not promised. `Chunks` now says whether its owner is `Sure`: its store is not lost, it has been handed all files, and it awaits no burned cellmate. A mender is not waited for if the other two are sure
and lack the body. `TestARestoredPhoneWaitsForTheLastHolderOfABody` is unchanged, since one of its owners has lost its disk.

**Cost.** If a liar denies a saved body, its other holder cannot read it, and the third never got it, later mail goes first. The long text still comes, marked `late`.

**What remains.** A liar still gets the five minutes beside a lost store, an unfinished burn or an owner on 4.0.0. The trickle and the silence of the other two seeds keep the six-minute bound, which the manual states.

**Test.** `TestSavedMailPassesABodyThatOnlyALiarIsMending`.
