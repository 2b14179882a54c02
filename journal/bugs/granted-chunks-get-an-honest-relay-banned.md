# Chunks that were asked for got an honest relay banned

**Who found it.** The simulation: `Random` 57000103, at 8a16b88d.

**How it showed.** A device's link was cut for 2 s during two downloads, and one of them turned to another relay. About 200 kB of chunks, all of which it had asked for, then came at once. 40 ms later it banned their relay for sending too much.

**Cause.** A device allows for the chunks that a stopped download had been granted. It charges bytes before it looks at their frames, so the open download's chunks, which came first, used up that allowance. They then paid for themselves a second time.

**Fix.** Whatever pays for itself gives the allowance back (`Earned` in `endpoint/links/grant.go`).

**Test.** `TestWantedChunksDoNotUseUpWhatIsAllowedForUnwantedOnes`. The seed passes at its commit with this change alone.

**Cost.** None. New mail already paid for all that its relay had sent.

**Wrong guess.** That the ban came before the device had looked at the frames. It had looked at all of them.
