# Repeats of one file freeze a device

Open.

**Who found it.** An independent test of large and odd input.

**How it shows.** A stolen phone sends 128 pairs of short letters, each pair under one tag. Each names one file of 100 MiB 16 times, with false hashes. Once the file has come, the device takes no mail, also after a restart.

**Cause.** `promoteStandIns` in `inbox/resends.go` reads and hashes each stand-in on the loop. `dismissWaiters` does that for 32 messages in a turn, which is 50 GiB. A stand-in whose hash is wrong stays, to be hashed again.

**Script.** `cases/bug-input-repeats-of-one-file-freeze-a-device`.
