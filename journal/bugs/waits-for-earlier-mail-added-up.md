# Waits for earlier mail added up

**Who found it.** A reading of `turnOf`.

**How it showed.** A liar held a restored sender's mail for over 10 minutes, first by mending a body and then with a trickle. With the keys of two names it was 21 minutes, and had no bound.

**Cause.** The lag did not run while a body was being mended, or while another name's letters were coming.

**Fix.** It runs through both (`countLag`). All waits together now end within six minutes, beyond the time that mail which really comes would take at 1 kbit/s.

**Tests.** `TestWaitsOfSeveralKindsShareOneBound` and `TestAnotherNamesTrickleDoesNotProlongTheWait`.
