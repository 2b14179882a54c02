# A recovered text displaced its own notice

**Who found it.** `FAULTS=all cases/load`, seed 960143.

**How it showed.** A sender had erased a text, and sent a new phone the notice in its place. `recover` then brought the text. It and the sender's next message were marked `order_unknown`, though both were in their turn.

**Cause.** The text became the tip, which the next letter does not name.

**Fix.** The phone notes which notice stands for which text. If that notice is the tip, the text has its place, and the tip stays.

**Test.** `TestARecoveredTextThatWasErasedPutsNoLaterMailInDoubt`.
