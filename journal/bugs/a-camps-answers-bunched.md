# A camp's answers to a newcomer bunched

**How it showed.** `TestACampOf200IsQuietAndFindsANewcomerInSeconds` failed once, with 103 packets in one second against a limit of 100.

**Cause.** An answer came at a random point of the gap, but never within a whole gap of the device's last announcement. When newcomers followed each other, that pushed most answers towards the gap's end.
The busiest second after a newcomer had about 76 packets, and once 95 in 48 tries, where an even spread gives 48.

**A wrong guess.** Keeping each device's point in the gap, and not drawing it again, made later newcomers cheaper, but the first one cost up to 100.

**Fix.** A device that has finished greeting rests only for its share of the camp's rate, which keeps the bound of 75 a second on average. The busiest second after a newcomer is now about 58.
The first second of a start of 200 still has about 78, with a spread of 5.
