# A store that is put back slowly is set aside (open)

Covers mail-store-copied-back-slowly-is-set-aside and mail-stand-in-lacking-a-file-is-set-aside.

**Who found it.** An independent test of the fix for files that are put back. Both need the fault at all three relays, and the sender gone.

**How it shows.** A table's copy pauses for 9 s. The relay opens the store, finds it damaged and sets it aside, and none of its saved mail arrives. The same follows if the
stand-in's tables are away for one start. That one was seen only while the disk was nearly full, when the relay also removed what it had set aside.

**Cause.** Only a file that is wholly missing from the data folder's store counts as one that may come back.

**Not tried yet.** To count a short file as missing, and to inspect the stand-in too.

**Test.** `TestKnownAStoreThatIsHalfCopiedBackIsLeftAlone` shows the first.
