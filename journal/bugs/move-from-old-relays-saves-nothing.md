# A cell that took over from relays of 3.0.0 saved no mail during the move

Caused by [the fix for new owners](new-owners-vouched-for-revoked-phones.md).

**Who found it.** An independent test of mixed networks.

**How it showed.** A network's only cell runs 3.0.0, and is replaced by new relays. It holds 1,500 texts for an absent phone, and each of its relays can send 500 kbit/s.
A text for another phone stayed `queued` for 149 s. It is saved in 0.01 s if all six relays are old, or all are new.

**Cause.** A relay of 3.0.0 offers its revocations only after a round's mail. A new owner refuses every upload until it has them.

**Fix.** 3.0.0 offers them at once to a peer that is behind on the roster. So a new store that is offered mail ahead of the ends claims the version before its own on that link.
It says the true one when the ends have come, or after 30 s if they do not begin (`relay/replicate/endsfirst.go`).

**Weighed, and dropped.** Answering "held" under a false version. The old relay would then offer its answers, which the new one takes to mean that no letters are to come.

**Cost.** Such a hand-off starts later by the time that the ends take, or by up to 30 s. Its first cards still come behind its mail, as they do between relays of 3.0.0.

**Tests.** `TestANewCellPutsOffMailThatComesAheadOfItsSendersEnds`, and `cases/bug-mail-move-from-old-relays-saves-nothing` with the real 3.0.0.
