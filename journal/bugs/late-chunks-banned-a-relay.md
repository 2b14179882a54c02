# A relay that was slow with a file was banned

**Who found it.** The simulation's check that no honest relay is banned, at Random seed 77000619.

**How it showed.** A relay stalled for a second in a download. The device turned to another, finished, and then banned the first for the 97 kB that it had asked it for.

**Cause.** The chunks on their way were allowed for when a download stopped or started afresh. Turning to another source sends an empty grant, which made the device forget them first.

**Fix.** An empty grant counts as a stop. A liar gains only what it was asked for.

**Test.** `TestASourceThatWasGivenUpMaySendWhatItWasAskedForAndNoMore`. A first script in the simulation passed without the fix, since its fast link had a wide allowance.
