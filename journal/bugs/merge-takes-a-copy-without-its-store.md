# `merge` succeeds on a copy that lacks its store

`cases/bug-ops-merge-takes-a-copy-without-its-store` shows it.

**Who found it.** An independent test of `merge`.

**How it shows.** The copy of an old relay's folder breaks off after `data/blobs`, and before `data/store`. `merge`
prints that the attachments are merged, and exits with 0. An operator who then wipes the old disk loses every saved
text that only it held.

**Cause.** `Folder.Merge` in `relay/storedir/merge.go` fails only if it finds neither a store nor attachments. It
ignores the empty `store` folder, and the copy's `stores.toml`, which names that store.

**Fix.** `merge` exits with 1 for a data folder or a relay's folder that has no store, or not the one that its note names.

**Cost.** To merge attachments alone, name their folder or pass `--whole`.

**Test.** `TestAMergeFailsForACopyThatBrokeOffBeforeItsStore`.
