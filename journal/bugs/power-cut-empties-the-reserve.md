# A power cut empties the reserve, and deleting then fails on a full disk

Found by an independent test of the core, on the programs of 3.0.0. It breaks rule 21 ("deleting always fits"). No mail is lost.

**How it shows.** A device on ext4 joins, takes two texts of 3 kB, and loses power within seconds. `mail.reserve` then has 0 bytes. Another
program fills the disk before the next start, and `delete` exits with 1 for want of room. It showed in 3 runs of 3, but not with texts of one word.

**Cause.** `resizeReserve` in `internal/platform/kv/sqlitekv/room.go` grows the file without a sync.

**Script.** `cases/bug-record-power-cut-empties-the-reserve`

**Fix.** The file and its folder are synced whenever its first MiB grows.

**Cost.** Two syncs after each commit that has used the reserve.

**Test.** `TestTheReserveOutlastsAPowerCut`.
