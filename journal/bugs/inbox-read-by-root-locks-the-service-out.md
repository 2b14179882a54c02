# An inbox that root reads locks a service out

**Who found it.** An independent test of the fixes to stores.

**Promise.** DEV-3: commands work with or without `run`.

**How it shows.** A stopped device of another user is on btrfs, and this release has yet to open it there. Root runs `driftwood inbox`, which exits with 0.
That user then gets "permission denied" for `mail.db`. On another file system the device goes on working.

**Cause.** `pin` in `sqlitekv` replaces the store's files with [marked copies](full-btrfs-disk-cannot-delete.md), which belong to root. Only `passphrase` calls `cli.CheckOwner`.
On any file system, root's first command in a folder of 3.0.0 also leaves `secrets.db`, `identity.copy` and `card.copy` as its own. The device then runs without those copies, and `status` does not say so.

**Script.** `cases/bug-ops-inbox-read-by-root-locks-the-service-out`.

**Fix.** Each file or folder that root makes for a device goes to the owner of its `identity`. Refusing root would have broken commands that worked in 3.0.0.

**Left.** The hints for reaching relays, and a `local/` that root is the first to make, are still root's.

**Test.** `TestWhatRootMakesInAServicesFolderIsTheServices`, which takes root.
