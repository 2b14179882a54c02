# A file that came after two recoveries was called missed

**Who found it.** The simulation: `Random` 1799547372 at 9c0ff8c4.

**How it showed.** A phone was lost while a photo was still to come, and so was the phone that had recovered that message. The third phone recovered it again, and fetched all of the photo.
It then told the sender that it had missed the photo. Nothing was lost, but the sender was shown a wrong state.

**Cause.** A device answers for a file by a trace that is kept under its sender's key, so that nobody else can find out which files it has. A message from a backup has no letter, and took the key of that name's latest phone in the backup.
The second phone had never had a letter from that name, so its backup had no key. With no trace, the file looked like one whose message had fallen into a gap. A sender that had changed phones would have given the same fault after one recovery.

**Fix.** Such a message also leaves its traces under its own id, which the owner's notice names too (`namedBy`).

**Test.** `TestAFileThatCameAfterTwoRecoveriesIsNotCalledMissed`.
