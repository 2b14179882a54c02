# Verdicts and counts forgot mail that was moving

Covers COR1, LD2, LD8 and P35.

**Who found it.** Independent tests of the relays, of moves and of the console, on the real programs.

**How it showed.** During a slow move both holders of a saved file were called safe to destroy (COR1), or a lost store was called made good and then the
last holder safe (LD2). `enrol --replace` said nothing of 800 texts that were on their way to the phone's new cell (LD8). The console said "none" on the word of a
relay that had missed the mail and of an empty spare (P35).

**Cause.** `Finished` covered only the mail that stays in a cell. Two relays with nothing to hand off were thus settled, and both reported the cell as mended. A count
needed only two relays that were ready, which any two make each other, and `revoke` doubted it only if the roster awaited a removed relay.

**Fix.** A relay that still owes letters, files or answers to another cell says `Lacking` in its `Finished`, and says it again when it is done. Its cellmates are not
settled until then. A count needs two relays that have compared their mail, and at most one unheard relay that may hold some. The commands always survey the network, and do so before they count.

**Weighed, and dropped.** Noting a fault as mended only after all three have said that they are settled. The cell would be called safe to burn a moment before that was on disk, and a
fault in that moment would need a write-off. A new flag would not have bound cellmates of 3.0.0, which `Lacking` does.

**Cost.** A burn or a lost store during a move is mended only when the move ends, so a new cell that is down holds up the old one's verdicts. `enrol --replace` and `invite --replace` wait for
one survey, which takes 5 s if a relay is silent. `revoke` does so after it has revoked. A count is "unknown" while a replacement is being filled. A holder that runs 3.0.0 still says too little.

**Tests.** `internal/relay/move_verdicts_test.go`, and [the storms of moves](../moving-storms.md).
