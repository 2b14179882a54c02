# Keeping a thief from spoiling saved mail

**Problem.** A phone keeps what it needs to seal and sign its undelivered letters, since it offers them again to new owners. Its thief can
make another letter under the same number. An owner that holds the true one ignores that. But one that lies, or still lacks the letter,
delivers it, and the recipient's ack then deletes the true one everywhere.

These were weighed on paper.

| Option | Why not |
| --- | --- |
| The recipient waits until two owners agree | A liar and an owner that lacked the letter are two. It would also add a wait to every text. |
| A sealing key for each letter, erased after use | The thief can still sign a garbled letter. The recipient must acknowledge those, or they would block the pair. |
| A signing key for each letter, chained from the header | It works. It adds 96 bytes to a letter, and a signature check to each owner, which now checks one HMAC. A rival successor to a full segment needs a rule too. |
| Acks name the content, and both versions are delivered | Only the recipient may vouch for the content, so an ack that one owner passes to another could delete nothing. Each ack would go to all three, and every round would compare contents. |

We built a variant of the second: a MAC under a key that is erased after use, 12 bytes a letter. The recipient refuses a letter without a true one until all
three owners have shown it such a letter, which answers the objection. It needs nothing of the relays, so it works beside 2.0.0. Only the third option would let owners
check too. [The bug's file](bugs/thief-spoils-saved-mail.md) says what that leaves.
