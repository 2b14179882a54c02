# A sender's thief can spoil saved mail (open)

Covers K1.

**Who found it.** A review of the design: see [spoiled-mail.md](../spoiled-mail.md).

**How it shows.** The thief signs another letter under a saved letter's number. An owner that lies, or lacks the true one, delivers it, and the ack deletes the true one.

**Cause.** The phone keeps one signing key for all its letters.

**Why it is open.** The chained keys of that design were not built, and no attempt was made. The header must commit to the first key, inside the segment's id, or the
thief just signs in the old way. Relays and devices of 2.0.0 work the id out without that field, and would refuse every such segment. So it needs a new protocol
version that a sender uses only once the recipient and all its owners speak it, and nothing tells a sender what its recipient runs.

**Test.** `TestKnownAThiefAndALiarCannotSpoilASavedLetter`.
