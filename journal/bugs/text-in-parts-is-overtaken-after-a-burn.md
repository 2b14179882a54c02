# A text that leaves in parts is overtaken after its relays are burned

Release 3.0.0 carries no text in parts.

**Who found it.** An independent test of camps and bridges, in one run.

**How it shows.** A text of 1.5 MB leaves a camp by stick, for a phone that is new. The sender's home relays are all replaced after its first part. The short text behind it arrives first, and the long one follows, marked `late`.

**Cause.** `log.parted` did not say which relays had the first parts. So the letter and those behind it rode with the last part to relays that lacked the rest.

**Fix.** It does now. After any change of the home relays the next pouch starts from the first part, and their replies say where to go on. That costs a trip.

**Tests.** `TestATextInPartsKeepsItsPlaceThoughItsRelaysAreReplaced` and `cases/bug-ways-text-in-parts-is-overtaken-after-a-burn`.
