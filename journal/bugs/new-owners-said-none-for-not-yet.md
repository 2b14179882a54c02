# New owners said "none" where they meant "not yet" (L3, COR4, U9)

**Who found it.** An audit of the stated limits (L3), an independent test of the relays (COR4), and a test of a fortnight's use (U9).

**How it showed.** A mailbox moved while its old cell paused, and a restored sender's second text came before her first. A new phone gave up a long text that was
still being handed over, and reported a gap. A swap in town counted "replies from two relays" that brought no mail.

**Cause.** An owner serves a mailbox as soon as a roster gives it one. Its empty list of earlier mail, its "I have none of that blob" and its reply to a pouch looked the same before the hand-over as after.

**Fix.**
- Each relay tells each peer whether it still owes it letters or files (`Owing`). An owner has taken over once all but one relay of each possible former home owe it nothing, and stores that (`replicate/takeover.go`).
- Until then it says "not yet": for 55 s, or for up to an hour while two of those relays are in touch. After that it says "unknown".
- After a sender's break, only two owners that have taken over prove a letter's place (`inbox/place.go`). A letter waits while they say "not yet", for four minutes at most. One that is taken without the proof is marked `order_unknown`.
- An owner that is being handed files says `Mending`, which devices of 3.0.0 heed too, and says so again when that ends.
- A courier is told in clear which replies lack the mail, and does not count them. After a "not yet" it posts again.

**Cost.** A restored or replaced sender's first mail waits for a move. Each roster costs one more small frame between any two relays. A courier learns that a member's mailbox has moved.
Owners of 3.0.0 never say "not yet", so the fault lasts until they are upgraded.

**Wrong guesses.**
- Waiting for two replies without `Unsure` was proposed. That flag is also set for a minute whenever one cellmate is down, and is cleared after a minute with no evidence.
- The first draft let one cellmate's "I still owe you" keep a lost store at "not yet". A liar then held mail for minutes (`Harsh` 5200142).

**The check.** `checkOrderByName` excused all marked disorder if the mailbox had ever moved, its cell had had a fault, or the mail had been sealed again. That is gone. It now allows that new owners
do the minute's wait in the phone's place, if the phone marks the message. Mail that only a former phone's backup opens may still come `late`. The storms have L3's steps (`moveAcrossBreak`).

**Tests.** `takeover_test.go` and `TestTownCountsOnlyRepliesThatHaveTheMail` in `internal/endpoint`.
