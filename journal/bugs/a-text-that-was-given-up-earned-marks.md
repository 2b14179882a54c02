# A text that came though it was given up earned marks

**Who found it.** `Journeys` 7400117 and 7400575 at 1120191b. Seed 7400104 had once shown the same needless `late`, and no longer draws that story.

**How it showed.** A sender that had never been restored had mail marked `late` or `order_unknown`.

**Cause.** A long text and the notice that gives it up both name the message before. If the relays had the whole text, it came all the same. It was then late behind its own notice, which nobody sees, or the notice was a branch, whose doubt the next messages inherited.

**Fix.** The notice counts as unshown. A later letter that relays have timed may leave a long text unnamed.

**Test.** `TestATextThatComesThoughItWasGivenUpEarnsNoMark`.
