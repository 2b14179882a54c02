# A roll call showed an earlier call for help in place of a later one

**Cause.** An answer that is given without the relays' time is dated by its arrival. If the caller was off, that was after her next answer had been given.
If her phone was also restored in between, the second did not name the first, and was sorted before it.

**Fix.** A time of arrival puts no answer behind one that comes later in its turn. The later one still corrects nothing, so a `safe` hides no call for help.

**Test.** `TestAnUntimedCallForHelpHidesNoLaterOne`.
