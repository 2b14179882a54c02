# A standby takes an old `safe` for a repeat

**Who found it.** An independent test of the clients.

**Promise.** After the caller is restored, each row has the doubt `mail_lost` until that phone has repeated its answers (`docs/roll-call.md`, CALL-10).

**How it showed.** Amina answered `safe`, which the relays saved. In a camp she then called for help, and that was delivered nearby. The caller's laptop was lost, and
its standby in town got the first answer from the relays. It showed her as `safe` with no doubt, though her phone had heard nothing of the restore.

**Cause.** `takeFromAnswerer` in `app/rollcall/receive.go` ends the doubt at any answer that is `current`. Each answer is that when it is first written, which may be before the restore.

**Script.** `cases/bug-client-standby-takes-an-old-safe-for-a-repeat`.

**Fix.** A caller that may have lost answers draws a number, its era, and puts it in each note. Only a note that brings it back ends the doubt. That also holds for a roll call that
is recovered from the answers. A phone of 3.0.0 brings none back, so its note counts once it has acknowledged one of the new era.

**Cost.** Up to 5 bytes a note. In a recovered roll call nobody is `safe` until her phone has had one more note, and has replied.

**Test.** `TestAnAnswerFromBeforeARestoreMakesNobodySafe`.
