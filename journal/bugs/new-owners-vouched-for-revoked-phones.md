# New owners took mail as if nobody were revoked

Covers LD5, LD6 and LD7.

**Who found it.** An independent test of moves, on the real programs.

**How it showed.** During a slow move a new cell saved a text for a phone that had been replaced, and it never arrived. It took a revoked phone's text, which
did. And `revoke` failed there for as long as the move lasted.

**Cause.** An owner took "I hold no record against this key" for "this key is good". Only delivery waited for [witnesses](../witnesses.md), so that a cell
without them could still save. The records were the last step of a round, behind all its mail, and no other round could start meanwhile.

**Fix.** An owner that may lack an end refuses letters, offers and claims, with a reason of its own, and gives no receipt. That includes one that has
restarted and has not yet heard a cellmate. A store without witnesses answers no look-up either. Ends have rounds of their own, for which a round of mail pauses. Every
relay that hands mail to a cell offers its ends first. First cards go to other cells beside the mail.

**Weighed, and dropped.** Receipts for letters that another relay had handed on. That would keep a cell with one informed relay saving, but `saved` would
rest on that one, which may lie.

**Cost.** A cell in which two relays lack witnesses saves nothing until they have them. With a sound cell elsewhere that takes a few round trips. In a
network of one cell it takes two faults, and may last until `republish --last-desk`. Mail stays `queued` at its senders meanwhile, and devices of 3.0.0 show the
reason as one that they do not know. Five tests and one script [were changed](../changed-scripts.md#blank-stores-no-longer-save-mail).

**Tests.** `internal/relay/move_revocation_test.go`.

**Beside 3.0.0.** Such a relay offers its ends last, which [stopped a new cell from saving](move-from-old-relays-saves-nothing.md).
