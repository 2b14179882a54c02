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

**Its cost** was that a saved text could be overtaken. That liar sends the very frames of an honest owner on a thin link, whose one cellmate is down while the other denies the body. A text that needed over four minutes lost its place, and both messages were marked.

**What tells the two apart** is the link, and not the frames. An honest owner fills it, and a liar who wants to hold mail up must leave it nearly empty. So a body that one owner has, and that two do not deny, earns the time that it
would need at a quarter of the link's measured rate, or at 1 kbit/s if that is more (`noteBroughtByOne`). The rate comes from handshakes and look-ups with every relay, never from that body's chunks, and cannot be less than the quickest round trip allows.
The objection to it above does not hold here, since these bodies earned nothing before.

| Two bad owners, and the third | Before | Now |
| --- | --- | --- |
| brings a text of 15 minutes on a link of 2 or 30 kbit/s | overtaken | in order, with no gap |
| trickles a chunk every 6 s on a fast link | holds mail for 4 min | the same |
| lies, and fills a thin link with a long text | holds mail for 4 min | holds it until that text has come, as an honest one would |
| is honest, but far slower than the link was measured to be | overtaken, and marked | the same; that is a third fault |

**Not chosen.** A long text could take its place at once, as an attachment does, and its body follow. That ends every wait for a body. But a program that reads by cursor would then be given a text without its body, or the body behind later mail.

**Tests.** `TestASavedBodyThatALiarDeniesBesideASilentOwnerKeepsItsPlace` has whole relays and a link that really is thin. It replaces an expected failure whose link was fast, and which was therefore the last row. `TestASavedBodyThatALiarDeniesBesideASilentOwnerStillComes` keeps that row's steps, and requires the marks.
