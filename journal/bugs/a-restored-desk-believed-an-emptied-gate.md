# A restored desk believed a gate that a retirement had left empty

**How it showed.** All the bridges of one gate of two are retired. That gate is not told, since it may be seized. The desk is restored before `shut` has run, and the other gate is down. It then deals the retired bridge, with only a warning of the silent gate.

**Fix.** If a retirement empties half of the gates or more, `retire` ends by leaving them a new edition. Every deal leaves them one, so that shows a seized gate no retirement.
A desk that finds itself behind deals only if more than half of its gates answer.

**Cost.** In that one case the desk calls a gate that may be seized, as the runbook's `shut` does anyway. If the gate is down, `retire` says to keep it stopped.

**Not chosen.** A majority for every deal would let one dead gate of two stop all deals and passes.

**What is left.** A seized gate can deny the edition. If it is the only one of two that answers, a restored desk sees just what a current one sees beside a dead gate. Three gates end that.

**Test.** `cmd/driftwood-ops/testdata/bridges-emptied.txtar`.
