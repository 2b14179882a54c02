# A retired cell took its acks along

Covers `mail-retired-cell-takes-its-acks-along`.

**Who found it.** An independent test of the relay's earlier fixes. Only its name was kept, so it was shown again in the simulation.

**How it showed.** A cell was retired, and destroyed as soon as it was called safe to destroy. A replacement phone then got delivered mail again: files from a sender
that had been away, and texts from one that was restored.

**Cause.** No verdict waited for the acks of claims or of lost phones, which go at 2,560 a second. Trimmed segments' acks were never handed on, since they can't be checked without their headers.

**Fix.** Those are now stored under the recipient's name too, and go with the claims'. A new owner keeps one when two relays of one cell have sent the same. Each frame is followed by
an empty manifest, whose answer says that the peer has stored it. A relay whose whole cell is removed is not settled until two owners in each cell concerned have answered the last.
Relays of 2.0.0 skip the frame and answer the manifest.

**Cost.** A trimmed segment takes about 400 bytes of disk, not 130, and twice that at an owner that was handed it. Each new link between owners carries them all, at up to 10,000 a second.
A retired cell with a million waits about five minutes longer to be destroyed. Both figures are worked out, not measured.

**Left.** A relay with a seat is settled without waiting for acks, or every renewal would hold up burns for minutes. So a burn that follows another before the acks have crossed
can leave a trimmed one with a single relay, whose word is not enough. Mail is then repeated only to a replacement phone, by a sender whose backup is over 64 starts old.

**Tests.** `internal/endpoint/handed_acks_test.go`.
