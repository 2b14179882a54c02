# A lender's cap was never renewed

**Who found it.** A reading of the ways out of a camp, as a lead. Only its test has shown it.

**How it showed.** A lender's clock had once been years ahead, and it restarted at least daily. Once its cap was used up, it lent nothing more.

**Cause.** Only a date after the stored one, or a whole day of running, began a new day.

**Fix.** It also stores the day that a clock shows which is behind, and renews at that clock's next midnight.

**Cost.** A clock that is set forward, and is still behind, renews the cap once too often.

**Test.** `TestAClockThatWasOnceFarAheadDoesNotStopTheRenewal`.
