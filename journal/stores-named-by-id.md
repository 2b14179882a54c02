# A relay's store: named by id, and never guessed

**Problem.** A relay that missed its store ran on a stand-in beside its key, watched `data/`, and guessed when a store there had finished arriving. Five rounds of
independent tests each found a copy that fooled the guess, and each fix added a flag. `choosePlace` both decided and moved data, and two goroutines passed five flags.
Three losses were still open (N1, N17, N28), and the merge deleted its source after a failed sync (D5).

**Rule.** `stores.toml`, beside the key, names the store, and no name is used twice. `storedir.decide` maps what a start sees to one of four actions.

| It sees | It does |
| --- | --- |
| A mount point without its volume | Waits, and hangs up on callers |
| No roster, stamp or store | Makes `data/store` |
| The noted store, with all its files | Runs on it |
| Anything else | Makes `data/store-ID` from all that it can read, and then switches the note |

The last is also the upgrade. Whether mail is missing is never the folder's question: the stamps answer it. Every other store is only read, so a wrong verdict on a
half-finished copy costs nothing. The copy is run again, the store has changed, and it waits for another `merge`.

| Option | Why not, or why |
| --- | --- |
| Refuse every empty disk | Each dead disk would wait for a person, with its cell on two relays. |
| An id for the first store too | Tools and volumes that name `data/store` would break, and nothing is gained: the point is only that no name is used twice. |
| `data/store` as a link to the current store | A copy into it would overwrite the live store, which is the very bug. |
| Run in place on the one store that is found | That is the guess again: a second run of the copy would write over a live log. |
| Merge by itself whatever turns up | It would have to guess when a copy has ended. A start that lacks its own store does read the others, since it has nothing else. |
| Set a store aside at once if it lacks a file | What is set aside goes when the disk is tight, and it may be the only copy. It stays until the relay is refilled. |
| Keep rescuing a folder that is mounted over, through its open descriptor | 60 lines for Linux alone. The store is still beneath the mount, and `merge` can read it. |

**Cost.** An upgrade needs room for a second copy of the store. A volume that stays away takes its relay out, where the stand-in kept it serving, and so does a volume of
attachments. A disk that comes back needs a command. A volume that the relay has never seen can still hide a store, and the relay then reports a loss.

**What went wrong on the way.**

- A rebuilt store that had been waiting for its cell's records called them complete: the merge had always had a store of the relay's to merge into, never an empty one.
- With the old volume swapped back for a new one and the new one then merged, the loss never ended, since the new store's own loss came along. The stamp's note now
  says that the two had only taken each other's place. In a network of one cell, such relays still wait for `republish`.
- An older release would not find a store with an id, and would start on an empty one. A marker in `data/store` would have spoiled any store that is copied back there.
  So `lock` becomes a folder, which every release fails to open.

**Tests.** `internal/relay/storedir`: a table of decisions, and an upgrade that is stopped at each of its writes. `merge_test.go`, `volumes_test.go` and `incomplete_test.go` in
`internal/relay/daemon`, and `relay_upgrade_test.go` in `internal/testkit/formats`.
