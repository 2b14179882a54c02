# A silent link could outlast its 30 s when all three fell silent

**Who found it.** `TestASilentHomeLinkIsReplacedInThirtySeconds`, once another change had moved its draws. It failed on 5 of 401 seeds before that change too.

**How it showed.** One link was replaced in time, and one or both of the others some seconds late.

**Cause.** When all links are silent, only one is replaced at first. The others followed if a new link opened after their checks had run out, or brought a frame
during them. One that opened just before did neither.

**Fix.** A link that has opened since the last replacement shows that the network works, whenever that was.

**Cost.** None was found.

**Failed attempts.** Counting a link that opened during the check, and then one that opened after an earlier probe. Heartbeats that are far apart passed both.

**Test.** `TestLinksThatFallSilentTogetherAreAllReplacedWheneverTheFirstOpens`.
