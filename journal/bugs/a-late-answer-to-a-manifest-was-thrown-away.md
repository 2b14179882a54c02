# A late answer to a manifest was thrown away, so a slow move never settled

The scripts are `cases/bug-core-move-to-a-slow-cell-strands-saved-files` and `cases/bug-core-burn-with-a-slow-replacement-never-settles`.

**Who found it.** An independent test of the core.

**How it showed.** 80 texts with a small file each moved to a cell whose relays take 512 kbit/s. After 240 s each new relay had been sent 15 MB, and nothing had settled. A slow replacement in a burn did the same.

**Cause.** A relay sent a new manifest every 10 s, answered or not, and took an answer only to the latest. Each claim carries its letter, so a manifest may have 256 KiB. Once one answer was late, the repeats kept all others late.

**Fix.** One manifest is under way. It is repeated under the same number, after twice as long each time, and the next one's patience follows the last answer's time.
A letter goes to a peer only until that has admitted its claim, and between cellmates once for all its files.

**Cost.** After a slow answer, a manifest that is lost on a link that stays open is repeated later than before, within ten minutes. In the simulation the move settles in 64 s, and the burn's script sends 3 MB.

**Test.** `TestFilesFollowTheirMailboxToACellWithSlowLinks`.
