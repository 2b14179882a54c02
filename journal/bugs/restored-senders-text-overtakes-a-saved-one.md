# A restored sender's new text overtakes a saved one

Found by an independent test of the core, on the programs of 3.0.0. It breaks promise 2 (send order).

**How it shows.** A backup holds a long text that has not left. The phone then sends it, saves a second long text, and is lost. The restored
phone writes a third text before it connects. The recipient was away, and returns on a link of 1 Mbit/s. It shows the first text, the third,
and then the second, marked `late`. No relay fails, and no wait runs out. It showed in 3 runs of 3 with texts of 100 kB. It did not show
with texts of 6 kB on a fast link.

**Cause.** The restored phone seals the first text again, under a new date, and the third just behind it in the same box.

1. `hasEarlier` in `internal/endpoint/inbox/earlier.go` lets that second sealing have its turn while the first sealing still waits for its
   body. It leaves out letters with the same id, and by `chainEnd` all that follow them.
2. `advance` in `turn.go` then notes the box in `unbroken`, as if all earlier mail had come.
3. `continuesBox` in `ask.go` therefore excuses the third text from waiting for earlier mail.

**Fix.** A letter that has gone ahead of any earlier one does not stand in for the letters behind it. That costs them one question.

**Test.** `TestASecondSealingDoesNotLetTheMailBehindItPassEarlierMail`.

**Script.** `cases/bug-core-restored-senders-text-overtakes-a-saved-one`
