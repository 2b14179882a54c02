# A lying owner could prolong the wait for earlier mail without end

**Found** by the harsh simulation (seeds 8024645 and 8049403, at 38f5436f): saved mail that all three owners held had not
arrived two minutes after the network healed. The relays were not at fault. The phone held the letter.

**Cause.** A restored sender's first letter waits until the earlier mail from its name has made no progress for 55 s. Any
letter under the sender's own key counted as progress. A lying owner has a supply of those: uploads that it never passed on
(the first seed), or letters that the recipient's lost store had taken (the second). It left one letter stuck at the phone, and handed
out another every half minute. Each began the 55 s again.

**Fix.** A letter that two owners lacked when they were asked is no progress, whatever its key. One of those two may be
the liar, while the other has yet to be given some saved mail. So if such letters are still moving half way through the wait, the
owners are asked once more.

**A first fix failed** on the second seed. It let an owner vouch for any letter by bringing it, and the liar passed its
old letters through the honest owners. Bringing now counts only for a letter that the phone held when it asked, which a list leaves out.

**Tests.** `TestLettersThatOneOwnerHandsOutSlowlyDoNotProlongTheWait` fails without the fix, and
`TestSavedMailThatASecondOwnerGetsLateIsWaitedForWhileItMoves` without the second question. With the fix applied to 38f5436f, the two
seeds deliver 65 and 69 s after the network heals.

## Three more ways, found by reading

That fix judged a letter only by the present lists of a letter in `awaitsEarlier`. With no such lists, everything still counted as progress.

| The liar hands out an old letter | Fix | Test |
| --- | --- | --- |
| while a letter waits for a refused one's new sealing | Only a sound sealing of what was refused counts, or earlier mail that two owners list. | `TestOldLettersDoNotProlongTheWaitForANewSealing` |
| just after making the device ask its owners again | The last lists judge until new ones come. | `TestOldLettersDoNotProlongAWaitWhileTheOwnersAreAskedAgain` |
| at each wake, before the waiting letter is pushed again | The stopwatch stores that letter's date. Without evidence, an earlier letter takes back only this wake's time. | `TestAnOldLetterAtEachWakeDoesNotProlongTheWait` |

Each test fails without the fix. Two more show that slow honest mail is still waited for.

**Later.** A second owner that is down, the sender's key and a large body each [allowed it again](a-liar-trickles-an-unsaved-body.md).
