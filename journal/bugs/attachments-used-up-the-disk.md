# Attachments used up a relay's room, and nothing freed it

Covers `jam-half-files-fill-the-disk`, `jam-handed-off-files-keep-the-room` and `jam-full-attachment-volume-causes-endless-uploads` (J5), and
`wrong-hung-disk-is-called-healthy`.

**Who found it.** An independent test of the relays on small, separate and frozen volumes.

**How it showed.** Eight uploads each stopped at 31 of 50 MiB, for good. Files that were handed off kept a cell shut for 30 days. A full volume of
attachments had one file uploaded without end. A frozen disk was called healthy.

**Cause.** A blob was admitted against the room of the moment, on the store's disk alone. What was set aside went only at the letters' lower
threshold. A failed write started the transfer again. Only a commit that returned could fail.

**Fix.** A copy books the rest of its size when it begins to grow, on both disks, and loses the booking after 30 s without a chunk. A refusal
clears room: first of set-aside files, then of parts that stand still. Blobs of up to 64 KiB have room that larger ones leave. After a failed write
blobs are refused until a probe succeeds. `/health` shows all that, and a commit or a file's job that has taken 20 s.

**Cost.** On a full disk an interrupted upload may have to start again.

**Tests.** `internal/relay/room_test.go`, `TestADiskThatHangsIsCalledFailing`.
