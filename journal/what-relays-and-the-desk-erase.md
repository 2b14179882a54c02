# What relays and the desk erase

We searched `internal/relay`, `internal/operator` and their commands for each place that deletes or replaces stored data, and read what it acts on. The offline signer, the bridges' ledger and
the compactions inside the store were not part of this. Three places acted on too little, and are marked.

"Outlived" means that both the relay's clock and its roster's date are a roster's longest life past some time. So one wrong clock erases nothing.

## A relay's mail

| What goes | Where | On what evidence |
| --- | --- | --- |
| A delivered letter | `mailbox/answers.go` | Its recipient's ack of that id. For a lost phone, only one that counts. |
| A refused letter | `mailbox/refused.go` | Its recipient's refusal, once that is 30 days old by the clock and by the roster. |
| A false letter or answer, and the letters that rest on it | `mailbox/forged.go` | A failed check of that signature, against a verified card. |
| A mailbox that has moved | `mailbox/placement.go` | Two new owners held it at one moment, one in a sound store. It then stays until it is outlived, or the disk is short. |
| A lost phone's mailbox | the same | A record that ends its key, once that is outlived. **A short disk [used to be enough](bugs/passing-full-disk-erases-a-lost-phones-mail.md).** |
| A mailbox for a key that no card bears | the same | The name has another key, and no card for this one came in ten minutes. No upload for it is taken, so it earned no receipt here. It stays until it is outlived, or the disk is short. |
| An answer | `mailbox/expiry.go`, `flood.go`, `serials.go` | It is 30 days old by the clock and by the roster, or its name is past the stated cap. No letter or claim names it, and it is not its key's newest. |
| An answer that another replaces | `mailbox/answers.go` | The same key's later answer to the same thing. |
| A sender's card | `mailbox/senders.go` | No letter or claim of that key is here. Records themselves are never deleted. |

## A relay's files

| What goes | Where | On what evidence |
| --- | --- | --- |
| A held claim | `claims/acks.go` | Its recipient's acks of both the message and the claim. For an ended key, only ones that count. |
| A claim that is being handed off | `claims/custody.go` | Those two acks, shown by a new owner. **[A thief's used to do](bugs/a-thiefs-acks-ended-a-moving-claim.md).** |
| A claim with its mailbox, or for room | `claims/claims.go` | As for the mailbox. Only a spare one goes for room. |
| A held claim without a letter or an ack | the same | Its letter went on evidence above, 72 hours ago. |
| A claim whose file has failed | the same | Neither its disk nor any owner gave the file back before that was outlived. The relay reports a loss meanwhile. |
| A claim that was never held, a stage, or part of a file | `claims/quota.go`, `blobstore/stage.go`, `room.go` | No receipt rests on it, so its sender still has it. |
| A file | `blobstore/copy.go` | No claim or stage names it, and that is on disk. |
| A file that no row names at the start | `blobstore/blobstore.go` | The relay is settled, and peers have checked that its store did not go back. |

## A relay's folder

| What goes | Where | On what evidence |
| --- | --- | --- |
| A draft of a store | `storedir/rebuild.go` | The note does not name it, and its sources are unchanged. |
| A merged store | `storedir/others.go` | It was read to its end, the copy is synced, and its files have not changed since. |
| An older release's attachments | `storedir/upgrade.go` | All that is sound of each has been copied and synced. |
| A damaged store | `storedir/aside.go` | Damage was found in it. It is only moved, and the relay reports a loss. It goes after three later ones, or if the refill needs its room. |
| The note of a lost store | `stamps/stamps.go` | Both cellmates have offered everything, and each relay that left since has handed over. Or it is outlived. |

## The desk

| What goes | Where | On what evidence |
| --- | --- | --- |
| A record that was never published | `desk/resume.go` | Two owners that have caught up lack it, and show that the name has moved on. Its key is ended, and what it was to end is still owed. |
| The note of a revocation | `desk/note.go`, `republish.go` | Two such owners show that no key can hold the name, or the operator says `--keep`. |
| The mark that an end is unconfirmed | `desk/network.go`, `outstanding.go` | Every relay has shown it twice. |
| An invitation | `desk/invitations.go` | It is used, withdrawn or expired, and its name is invited again. |
| A ledger of the first release | `desk/storage.go`, `upgrade.go` | Every row was copied. A backup is converted only in a temporary copy. |
| A pass, an invitation's file or a link | `handouts.go` | The old file parses as one of the same kind. |
| A sheet of invitations | the same | It is a sheet, and the new list has everyone on it. |
| A row of an older sheet | the same | The ledger has replaced that invitation. **Such rows [used to stay](bugs/dead-invitations-stayed-in-a-sheet.md).** |
| A write-off | `ops/memory.go` | The operator's newest roster seats that relay. |
| The note of a dropped mirror | `ops/dropped.go` | That mirror has taken the roster. |
| A server's entry, its script, or a gate's certificate | `inventory/folder.go`, `servers.go`, `bridges.go` | Each is made again from the same secret. An entry that cannot be read stops the command. |
