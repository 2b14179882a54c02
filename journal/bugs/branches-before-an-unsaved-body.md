# Restores that branched off before an unsaved body lost their order

Covers `Harsh` 78009450 and mail-branches-before-an-unsaved-body.

**Who found it.** Fresh seeds of the simulation. It was then shown on the real programs, with a folder that was copied while it ran.

**How it showed.** A saved message came after one that its name had sent later, and was marked `late`.

**Cause.** A sender was lost while it uploaded a large body, and restored twice from a copy that ended earlier in the same segment. The recipient told the owners that
nothing need wait for that segment, since its body would never come. They left out all its successors too. But those of the two restores followed a letter that was
acknowledged, so each could be taken, and whichever asked first went first.

**Fix.** An owner leaves out a successor only if it waits for a letter that is not acknowledged (`chainFrom` in `relay/mailstore/order.go`). One upgraded owner is enough for a message
that its sender has marked.

**Cost.** None measured. No format changes.

**Wrong guess.** That the retired cell or the number of restores mattered. Two restores in one cell will do.

**Test.** `TestMailThatBranchesOffBeforeAnUnsavedBodyKeepsItsOrder` in `internal/endpoint`.
