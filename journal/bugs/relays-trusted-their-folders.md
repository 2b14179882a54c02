# A relay trusted that the folder it saw was the one that it wrote, whole

Covers `relay-hung-blob-volume-freezes-it`, `relay-files-put-back-are-never-read`, `relay-lacking-a-file-will-not-start`, `relay-mount-hides-saved-mail`,
`mail-disk-copied-to-stand-in-overwrites-saved-mail` and K8.

**Who found it.** An independent test of the relay's earlier fixes. Only the first four names were kept, so each was shown again on the real programs, with real mounts,
a fault at all three relays, and the sender gone.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With `data/blobs` hung, no text was saved and `/health` did not answer | The loop measured that volume's room. A start listed it, and a stop waited for its jobs. | Every call to it has a deadline, and none starts while one is overdue. The room is measured beside the loop. |
| A table, log or manifest was away for one start. Put back, 0 of 6 messages arrived. | Opening the store made new files, or set the rest aside. The folder was looked at only at a start. | A store is inspected without a write. One that lacks files is left alone, and the relay runs on a stand-in and watches it. |
| Attachments that were put back in `data/blobs` were never read | One missing file had moved the relay to its stand-in, which took in no files | Files are moved to wherever the relay reads, also while it runs |
| A relay that lacked a file on a read-only volume did not start | A volume that took no files passed for a plain folder, and moving it failed | The test for a mount needs no write. A failed move, or a failed copy of files, stops no start. |
| After a mount over `data/blobs`, 1 of 3 files arrived | Receipts went to whatever the path named, and what lay beneath was forgotten | The relay holds its folders open, syncs in no other, and copies from one that has lost its path. `volumes` lists the mount points, and nothing is stored beneath an empty one. |
| A disk that was copied to `stand-in/`, as 2.0.0's manual said, overwrote saved mail | The relay ran there | It runs in `stand-in/own/`, and merges what is copied beside that |
| K8: two blank volumes took mail and were swapped for the old ones | A blank volume was used at once | The relay stays beside its key until the loss has ended |

**Cost.** A refill after a new volume is written twice, up to 1 GiB of it, and the relay restarts once to merge it. A start reads the manifest twice. A hung volume
delays a start or a stop by 20 s. Attachments are copied once more in memory. The volume of attachments is busy while the relay runs. 2.0.0 does not see `stand-in/own/`.

**What no fix can do.** Saved means two disks. Take both away from stopped relays while the third lacks the mail, and it is on those disks only. That is what is left of K8:
volumes that the relays had moved to, since their loss had ended or the stand-in was full. A volume that is mounted over a stopped relay's only store is the same. The
relays then report a lost store, and `merge/` brings the mail back.

**Dropped.** No receipts from a lost store: a cell with three new volumes would save nothing for a week. Setting an incomplete store aside and starting a new one in its place:
the file that is put back would land on one of the new store's.

**A wrong guess.** The first script kept the sender running, and it passed without the fix, since the sender uploaded its files again.

**Tests.** `internal/relay/daemon/putback_test.go` and `internal/platform/blobdir/volume_test.go`.
