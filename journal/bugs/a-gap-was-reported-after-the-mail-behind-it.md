# A gap was reported after the mail behind it

`Harsh` seed 402417 restored both ends of a pair. The sender was shown the ack of its second waiting letter before that of its first, so its next letter named the first. The
recipient's backup had that one. It took the new letter, and reported the gap only later, when its survey had finished.

**Cause.** After both ends had gone back, the recipient asked for the lost store's last ack only if the letter named none before it. But a restored sender's `after` is as old as its store too.

**Fix.** It asks whenever such a letter is the first of its name's queue.

**Test.** `TestAGapIsReportedBeforeALetterThatNamesMailFromBeforeIt`, which found no gap before the fix.
