# A standby takes an old `safe` for a repeat

**Who found it.** An independent test of the clients.

**Promise.** After the caller is restored, each row has the doubt `mail_lost` until that phone has repeated its answers (`docs/roll-call.md`, CALL-10).

**How it showed.** Amina answered `safe`, which the relays saved. In a camp she then called for help, and that was delivered nearby. The caller's laptop was lost, and
its standby in town got the first answer from the relays. It showed her as `safe` with no doubt, though her phone had heard nothing of the restore.

**Cause.** `takeFromAnswerer` in `app/rollcall/receive.go` ends the doubt at any answer that is `current`. Each answer is that when it is first written, which may be before the restore.

**Script.** `cases/bug-client-standby-takes-an-old-safe-for-a-repeat`.

Open.
