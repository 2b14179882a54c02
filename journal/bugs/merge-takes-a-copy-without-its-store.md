# `merge` succeeds on a copy that lacks its store

Open. `cases/bug-ops-merge-takes-a-copy-without-its-store` shows it.

**Who found it.** An independent test of `merge`.

**How it shows.** The copy of an old relay's folder breaks off after `data/blobs`, and before `data/store`. `merge`
prints that the attachments are merged, and exits with 0. An operator who then wipes the old disk loses every saved
text that only it held.

**Cause.** `Folder.Merge` in `relay/storedir/merge.go` fails only if it finds neither a store nor attachments. It
ignores the empty `store` folder, and the copy's `stores.toml`, which names that store.
