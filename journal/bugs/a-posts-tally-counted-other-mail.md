# A post's tally counted other mail

**Who found it.** `FAULTS=all cases/load`, seed 960141, on a very slow disk.

**How it showed.** For a moment a post of 16 messages had 19 queued and 4 saved.

**Cause.** The tally goes through the waiting messages between a post's first and last. It took each one that was not yet on disk for the post's own. Other mail lies between them if a post gains messages later.

**Fix.** It reads such a message's row (`countsFor`).

**Test.** `TestAPostsTallyLeavesOutOtherMailThatIsNotYetOnDisk`.
