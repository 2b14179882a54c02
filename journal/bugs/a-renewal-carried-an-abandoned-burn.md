# A renewal carried an abandoned burn

Release 4.0.0 has this fault.

**How it shows.** An officer signs a wrong burn, deletes its file, and skips `catch-up --discard`. Her next renewal says "Nothing else changes", `publish` asks nothing, and the relay is burned for good.

**Cause.** The signer compared a draft with the last roster that it had signed, and `publish` showed only warnings. Nobody compared it with the live one aloud.

**Fix.** `publish` prints the difference from the live roster, and at a terminal asks if there is any. The signer lists every earlier change that it does not know to be published (`signer/carried.go`).
It knows that only of a roster that `catch-up` was given, and of changes from over a roster's longest life before the last one.

**Not chosen.** Building each roster on the last published one would need a trip to the signer after every `publish`, and a forgotten trip would undo a real burn.

**Cost.** For 30 days after a burn, each draft names it again, unless `catch-up` has been run on the published file.

**Tests.** `cmd/driftwood-root/testdata/operate.txtar` and `cmd/driftwood-ops/testdata/changes.txtar`.
