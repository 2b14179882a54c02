# A liar had a recovery pass over a letter

**Who found it.** The simulation: `Random` 42000901 at 93be3169.

**How it showed.** `recover` took the second of two texts, with no mark. It counted the first as at one relay only.

**Cause.** A liar and an honest owner had saved both, seconds before. The liar spoiled its copy of the first, and the third owner had neither yet.

**Fix.** At the first letter that one owner alone gives, a recovery waits 25 s for the owners to repair each other, and asks again. A letter that still passes the one that it names is marked `order_unknown`.

**Cost.** 25 s, once in a recovery.

**Not chosen.** To hold back all that follows a lone letter. A liar could then stop a sender's mail for good, by replaying a letter that was delivered.

**Test.** `TestARecoveryTakesNoLetterUnmarkedAheadOfOneThatALiarHides`.
