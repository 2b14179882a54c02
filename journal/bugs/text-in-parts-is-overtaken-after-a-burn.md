# A text that leaves in parts is overtaken after its relays are burned

Open. Release 3.0.0 carries no text in parts.

**Who found it.** An independent test of camps and bridges, in one run.

**How it shows.** A text of 1.5 MB leaves a camp by stick, for a phone that is new. The sender's home relays are all replaced after its first part. The short text behind it arrives first, and the long one follows, marked `late`.

**Likely cause.** `log.parted` does not say which relays have the first parts. So `firstOwed` still skips them, and the letter and those behind it ride with the last part to relays that lack the rest.

**Script.** `cases/bug-ways-text-in-parts-is-overtaken-after-a-burn`.
