# An erased text left two gaps

**How it showed.** The last text that was saved for a lost phone had been erased by its sender. The new phone reported a gap in its place, and another 30 s later, behind newer mail.

**Cause.** The owners still had that text's letter, and no later one spoke for it, so they listed it as stranded.

**Fix.** The new phone gives the owners the mark that it gives for a long text which was given up, once it has stored the gap. Relays of 4.0.0 already honour that.
For such a text the owners also want its notice in the old queue, so that a thief of the sender's key cannot hide a gap. That is not needed here, since a false notice leaves a gap too.

**Test.** `TestAnErasedTextThatWasTheLastForALostPhoneLeavesOneGap`.

**Still open.** If the sender's notice comes only after the owners' half minute, the new phone may already have been told of the stranded letter, and reports both. Load 960124 had two gaps 2 s apart, where the notice had taken 36 s.
