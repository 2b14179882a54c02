# A rate that was named too low stayed so

**Who found it.** `TestOldLettersArriveThroughALongPush`, once other changes had moved its draws.

**How it showed.** A reader at 30 kbit/s, whose letters each needed a question to the owners, took 1.5 letters a second where its link had room for over 3. After four minutes 129 of 707 still waited. None was lost.

**Cause.** After a queue the device named 616 bytes a second, a sixth of its link. A relay's window on so thin a link is two timeouts of the named rate. An ordinary letter is answered in less than one, so mail then comes
faster than was named, and the device corrects itself. A letter with a question took just under two, which is also when the device would have postponed it. So mail came at exactly the named rate, for good.

**Fix.** While a letter awaits its owners' replies on such a link, the device postpones after half a timeout (`postpone` in `inbox/queue.go`). The 707 then came in about 200 s. Halving the wait only on links that the budget calls `Thin` changed nothing.

**Test.** The same test fails without the fix.
