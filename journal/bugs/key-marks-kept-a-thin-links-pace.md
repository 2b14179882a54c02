# Key marks kept the pace of a link that was no longer thin

**Who found it.** The simulation: `Fickle` 34001206 at eaff3a64, and 41000717 at 832e7d78.

**How it showed.** Two minutes after its link had become fast, a device was still giving its relays key marks, at one a second.

**Cause.** They go at half the link's measured rate, and are too small to measure it again.

**Fix.** A batch that is confirmed in less than half of the time that it was charged for is refunded. It costs nothing on a link that is still thin.

**Test.** `TestKeyMarksDoNotKeepThePaceOfALinkThatIsNoLongerThin`.
