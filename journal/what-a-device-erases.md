# What a device erases, and on what evidence

A device may erase or replace the only copy of anything only on evidence about that thing. This lists the places that do, from a search of the device's packages for each deletion, removal, rename and
truncation. The folder, the store, files and keys were read in full. For the last table, the code around each deletion was read, except where a team drops a kept change.

## The folder

| What goes | Where | Evidence |
| --- | --- | --- |
| Everything | `devicedir/wipe.go` | The user's command, an enroller's signed order, or the mark of such a wipe. |
| An earlier backup | `save.go` | The new one reads back, and names the earlier among the copies since which nothing was lost. Otherwise that is renamed. |
| A draft of a backup, a restore or a repair | `save.go`, `restore.go`, `sqlitekv` | Its name, and that its source is still there. |
| `mail.db` | nowhere | A restore and a join refuse a folder that has one. |
| The log and the ages of a `mail.db` that is gone | `adoptDraft`, `Create` | The user's restore or join. The log has at most 3 s of commits, and would keep mail that she deletes later. |
| The roster, the card | `restore.go`, `join.go` | A signed one that is newer, or two copies that both fail their sums. |
| The key file | `key.go`, `restoreLock` | The present secret. A restore replaces only one that is unprotected or damaged. |
| An identity that a restore cannot open | `restoreKeys` | The key file is there, and the backup is this device's. Without that file it is [kept](bugs/folder-put-back-after-a-new-passphrase-does-not-open.md). |
| The plain files of 1.0.0 | `convert.go` | Their sealed selves are on disk. |
| `secrets.db` | `sparekv` | `mail.db` is there, and has taken all that it lacked. One that cannot be read stops a damaged or restored store. **Was a guess:** [one that no key opens](bugs/a-locked-file-was-taken-for-a-damaged-one.md). |

## The store

| What goes | Where | Evidence |
| --- | --- | --- |
| A bulk file | `commit.go` | The commit that deleted its last row is on disk. |
| A bulk file without a row | `litter.go` | The commit that made or deleted it never ended. **Was a guess:** [any such file](bugs/a-restore-swept-the-earlier-stores-files.md). |
| The row of a bulk file | `skippingLost`, a salvage | Its bytes were read twice, and are wrong. **Were guesses:** [a week's absence](bugs/a-week-gave-up-mail-that-was-away.md), and [a failed read](bugs/short-outage-of-a-card-erases-mail.md). |
| A row that is kept twice, with both files missing | `missing.go` | The user's file `mail.bulk/lost`. |
| A page of `mail.db`, or the end of its log | `salvage.go`, `log.go` | It fails its authentication or is of another moment. Or it cannot be read for two seconds, while the disk itself answers elsewhere. Only Linux can ask past the cache. |
| A row in an older page | `dropDeleted`, `rows.EraseAgain` | A whole index lacks it, or its position is [stored as erased](bugs/deleted-messages-came-back-with-an-old-page.md). |

## Mail, files and keys

| What goes | Where | Evidence |
| --- | --- | --- |
| A message, a draft, an unsent text | `inbox`, `outbox`, `unsent` | The user's call. A sent one must be stored as ended. |
| A timed message | `expiry` | Time that the device has measured, or that two relays confirm. After a minute without relays, its clock, as the manual says. |
| An attachment | `shelf.Release` | Its last holder has let go. |
| An attachment of a lost message | `strayfiles.go` | Every row that could have its key was read, and none is away. |
| A file that was stored and not sent | `shelf.Open` | Its key was only in the memory of a run that has ended. |
| The second copy of a file to send | `shelf.Sent` | Its message is saved or has ended. |
| Part of a long text | `fetch/bodies.go` | None is needed: it is not acknowledged, so it can be fetched again. |
| A file at the relays | the answer to its claim | It was read back whole, or declined. A restored device's "missed" **is a guess**, so relays [set that file aside](bugs/a-standby-gave-up-the-first-laptops-file.md). |
| A letter at the relays | an ack; a refusal | Its id is on disk; none, so relays keep it for 30 days. |
| A message's key | `grants.Erase` | Its letter has opened, and its id is stored in the same commit. |
| Skipped keys | `grants/calendar.go` | 32 days with two home relays, by the relays' time. Never for room. |
| The seed | `renewSeed` | A sender has no tree, after both files were consulted. Every granted tree has left the seed already. |

## Other rows

| What goes | Evidence |
| --- | --- |
| A waiting message's letter and progress | Its ack, or the user's cancel. After damage, the loss of both copies of its row, which is reported. |
| Rows of the index | They are made from the messages. A post's tally keeps those that are gone. |
| Traces of keys, gists and files | 180 days that have surely passed. **A file's two traces went apart,** which [gave a wrong answer](bugs/a-declined-file-was-said-to-have-come.md). |
| A grant that the device holds, an ask that it owes | The recipient's refusal; that it has left. Either is asked for again. |
| A pouch that it carries | None is needed: its sender keeps the mail until the ack. |
| What it keeps of a message that was delivered nearby | Two owners count its acks. Or those are too old for owners to keep, and two relays show that the key has not ended. |
| The key to a pouch's reply | A later reply, or the bound on their number. None is needed: mail comes again until its ack. |
| The parts of a long text of 2.1.0 or earlier | The whole text has come, and begins with them. |
| A wish for a team's list; an ended team; an invitation | The list has come; or the stated bounds on what one member or founder can make it keep. |
| A roll call; a camp's code | The user's call. A call that others brought also goes once their name has brought 256 later ones. |
