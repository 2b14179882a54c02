# A text waited behind a team's photos

Found by an independent test of one device that deals with very many.

**How it showed.** After four photos to a team of 1,000 at 256 kbit/s, a text to somebody else took 52 to 122 s.

**Cause.** Recipients took turns, so the text was the thousandth. Each letter's claims also left outside the window, and filled the link's queue.

**Fix.** Sends take turns, and a letter's claims count in its flight. A member who is written to alone moves to the turn of that text.

**Cost.** None was measured. Separate texts to many names are still one line, in the order of writing.

**Test.** `TestATextDoesNotWaitForAPostToMany`. Script: `v5-peak-a-text-waits-behind-a-large-teams-photos`.
