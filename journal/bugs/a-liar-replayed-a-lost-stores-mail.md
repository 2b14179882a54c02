# A liar replayed mail that a lost store had taken

`Harsh`, seed 2013430 at 971443d2. A restored phone had reported its gap and taken later mail. Then both its honest owners lost power. A liar pushed a letter from
the gap, the lying owner said that it had no ack of it, and the phone showed the message again, marked `late`.

**Cause.** One owner's reply was enough for any letter, if no other was in reach. That is right for new mail, which may be a call for help.

**Fix.** A letter that is late already, and that a lost store may have taken, waits for two owners without a limit. It holds up nothing: mail after a break does not wait for it, and if new mail names it,
one reply is enough as before. Waiting for all three would let a liar keep true late mail back for good.

**Tests.** `replay_test.go` in `endpoint/inbox`.
