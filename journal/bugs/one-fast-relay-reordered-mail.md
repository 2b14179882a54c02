# One fast relay reordered mail

**Who found it.** An independent test of the message layer, on the real programs.

**How it showed.** A phone with a right clock rebooted, and reached only one home relay. That relay's clock was an hour fast, and it opened no tunnel.
The phone saved a text and was lost. Its successor's text was shown first, and neither was marked `late`.

**Cause.** Without the time, the sender dated its letters by that one relay's clock. It forgets a date that proves too high, but only if it lives to hear the time.

**Fix.** It takes the earlier of that clock and its own, and nothing below the time that it last heard. A low date harms nothing: the store's own dates
rise whatever the clock says, and the time that it heard after its last break is above every date of the stores before it. Only a store that has not heard
the time since its break takes the later clock.

**What is left.** A date is still too high if both clocks are fast, or if one is and the store is lost again before it has ever heard the time.
A store that went back unseen, on a slow clock, now dates its mail too low. Its lost mail may then come second, as it may until its sign in any case.

**Weighed and not made.** Owners could refuse a date that is far ahead of their own clocks. That closes all of it, but one fast relay would then stop such a phone's mail.

**Tests.** `TestOneFastClockCannotPutSavedMailBehindTheNextStores`. `TestAGuessGoesByTheEarlierClockUnlessABreakIsUndated` replaces two tests of the former rule.
