# A lying owner can prolong the wait for earlier mail by trickling a body

**Found** by reading, after [the other ways to prolong that wait](a-liar-prolonged-the-wait-for-earlier-mail.md).

**Cause.** A sender is lost when its owners list a letter, but only the liar has that letter's large body. The restored or new phone's mail then waits for that letter.
Each chunk that the liar lets out counts as progress, and starts the 55 s again. The recipient cannot tell that from a slow upload. The later mail is delayed, not dropped.

| The liar sends | The later letter |
| --- | --- |
| one chunk, and no more | arrives |
| a chunk every 10 s | arrives |
| a chunk every 2, 4 or 6 s | still waits after 275 s, when the test ends |

The wait ends with the body. By arithmetic, the largest, of 8 MiB, lasts over 13 hours at a chunk every 6 s.

Two other ways were of the same kind. With a second owner down, a liar's letter every 27 s held the later one for all of its hoard, 20 minutes in the test.
With the sender's key it needed no hoard, and could do that for ever.

**Fix.** A second stopwatch, the lag, runs through the whole wait, and ends it at 4 minutes. Mail takes off only the time that it would need at 1 kbit/s, which is half the thinnest link,
and a retry timeout for each letter. Whatever a liar has, and whoever vouches for it, it can hold later mail only while it delivers at that pace.

A chunk every 6 s does keep that pace. So a body is judged as letters are: it is no progress while two owners say that they do not have it whole. They are asked again every 10 s, since
one may be the liar and the other about to get it.

The key allowed one more way. A letter always waited for an earlier one that was in a wait of its own, and a thief can keep one such in front. After two vain waits it no longer waits for newcomers.

**Weighed.**
- A fixed end to the whole wait gives up on an honest backlog: 8 MiB take nine hours at 2 kbit/s.
- The link's measured rate would be a tighter pace. But it is too high on a link that has just slowed or that loses packets, and order comes before delay.
- Asking whether two owners have *more* of the body than the device lets the liar trickle it through them.

**Tests.** `inbox/trickle_test.go`. Five of its tests fail without the fix. Two show that a saved body and a backlog are still waited for at 2 kbit/s, when only one owner brings them.

**Beside a silent owner (K30).** A liar that kept the pace could still hold mail for 13 hours. A body now earns time only while two owners say that they have all of it, or have had no time to say.
Any other is waited for for four minutes. `TestALiarBesideASilentOwnerCannotHoldMailWithABody` shows that.

**Its cost.** That liar sends the very frames of an honest owner on a thin link, whose one cellmate is down while the other denies the body. No rule can tell the two apart. So with those two faults in one cell, a long text
that needs over four minutes is now overtaken. Both messages are marked, and a gap is reported.
`TestKnownASavedBodyThatALiarDeniesBesideASilentOwnerKeepsItsPlace` has those steps, and `TestASavedBodyThatALiarDeniesBesideASilentOwnerStillComes` requires the marks.
