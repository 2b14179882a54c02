# A message's state was made up

**Who found it.** Independent tests of the clients, the library and the device's folder, and a record of calls under load.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `mail-repeated-post-says-delivered` | A post's key knew only its first member, and a missing row meant `delivered`. | Each member's message has the hash, and a repeat is answered from one that is left. |
| `mail-reused-id-after-delete` | With the hash erased, any name and text passed for a repeat. | The key's trace notes the name, the terms and the size modulo 64, and the answer says `erased`. |
| `mail-delivered-message-called-cancelled` | A row was read before a sync, and judged after it. | It is read after. |
| `mail-same-id-drops-the-timer` | The hash left out the timer and the quote. | They are compared with the row. |
| `mail-one-id-serves-a-send-and-an-alert`, `wrong-alert-rerun-gets-a-second-post-id` | Lists had keys of their own, made outside the outbox. | `send/keys.go` owns both kinds, and a list's key keeps its post. |
| `mail-cancel-after-restore` | "May have left" was raised only in memory. | It is stored. |
| `mail-cancelled-shown-before-the-disk` | Only `saved` and `delivered` waited for the sync. | `cancelled` does too, in tallies as well. |
| `mail-refused-alert-is-sent-anyway` | Any error of a recipient was called a refusal. | Only one for which nothing was stored is. |
| `mail-sync-says-true-with-mail-queued` | Going back to `queued` made no event, and a recount did not count as work. | Both do, and `SyncUntil` looks once more. |
| `mail-saved-names-no-relays-after-a-burn`, K13 | Receipts of former and present owners were added up. | A message is saved when the present owners have vouched for every open claim. |
| `mail-piped-text-dropped-beside-a-file` | Standard input was not read. | If it has anything, the send is refused. |
| A repeat with a file, on a tight disk, said "no room". | The file was stored before the key was looked at. | A repeat's file is only hashed. |

**Cost.** A key's trace grows by about 35 bytes. After a burn, or a restart, a message with files that was not yet shown as saved waits
for one more round of receipts. A script that leaves `send --attach` an open pipe and no text now waits for it, and must give `""`.

**Wrong guess.** The first fix sent piped input as the text. An independent attack showed a loop over a list of names then sending
the rest of the list to its first name.

**What can't be fixed.** Another text of the same size, name and terms under the id of an erased message is still taken for a repeat, and
the answer says that it could not compare. Even a few bits of a hash would let whoever seizes the phone test guesses of a gate code.
Failing every such repeat was dropped: a script that retries a disappearing message would never end.

**Tests.** `device/repeat_test.go`, `device/tight_repeat_test.go`, `internal/endpoint/states_test.go` and `cmd/driftwood/answers_test.go`.
The audit has lost its excuse for `saved` on nobody's word.
