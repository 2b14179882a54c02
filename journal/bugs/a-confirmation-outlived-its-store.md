# A hand-off ended on the word of a store that was gone

Covers LD1.

**Who found it.** An independent test of moves, on the real programs.

**How it showed.** The first new owner got 8,000 texts and lost its disk. When the second had them, the former owners were called safe to destroy and the cell safe to burn. After one burn 480 arrived.

**Cause.** A courier kept a peer's confirmation across links, and across later rounds that found mail lacking. So did its note that the peer had copied the answers.

**Fix.** Both end with their link, and a confirmation also with a round that leaves mail lacking. That is not enough, since a link to a machine that has lost its power looks open for 30 s. So once a second owner has
confirmed, both are asked once more. Two answers show that both had the mail at one moment, and from then on either refills the other.

**Cost.** One more round trip at the end of a hand-off, and the mail is listed again to an owner whose link has broken.

**Test.** `TestAHandOffCountsNoStoreThatIsGone`.
