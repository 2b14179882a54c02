# A move delayed word of stranded mail

**Who found it.** [The storms of moves](../moving-storms.md), in 3 of 2,800 seeds.

**How it showed.** Two minutes after a slow move had ended, a replacement phone still reported no gap for its predecessor's mail.

**Cause.** It asks ever less often while its owners' lists may still grow, and went on at that pace with new owners.

**Fix.** The pace starts again when an owner changes.

**Cost.** A few more small questions after a move or a burn.

**Test.** `TestAReplacementSoonHearsOfStrandedMailThatMoves`.
