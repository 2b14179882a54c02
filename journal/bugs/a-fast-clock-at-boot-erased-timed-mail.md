# A fast clock at boot erased timed mail (L6, T4)

**Who found it.** An audit of the stated limits. `bug-known-fast-clock-at-boot-erases-timed-mail` shows it on the programs.

**How it showed.** A phone started with its clock two days fast, and within a millisecond erased an unread message that had a day to live. Three relays with the
right time answered a second later.

**Cause.** The time that a machine was off was counted on the wall clock's word alone, and for good. [An earlier entry](a-boots-clock-was-stored-late.md) held that
no rule could mend this, since expired mail must not be shown. But not showing it does not need erasing it.

**Fix.** That time is only claimed at first (`expiry/offtime.go`). A message whose life it would end is hidden, at both ends. Once two relays have said the time, the claim
counts as far as they bear it out, so a life that was only shortened gets its time back too. Relays can never add to the claim. After a minute of trying to reach them, which adds
up over short runs, what is hidden is erased.

**Cost.**
- Expired mail stays on the disk, hidden, for up to a minute of running. A command that does not connect hides it, and does not erase it.
- Meanwhile a listing of the inbox by position ends before the first hidden message. Otherwise a script could go past one that then comes back.
- Two relays with slow clocks can lengthen a life, by no more than the time that the phone was off.

**The check (T4).** `watchLives` excused a shortened life for good after one boot with a wrong clock. The excuse now ends when two honest home relays have told the device the time.

**Tests.** `lives_boot_test.go` in `internal/endpoint`.

**Two mistakes in the first fix.** Both let a message outlive its time. Two relays may agree though a minute apart, and the earlier one counted (`Fickle` 61000181); the wall clock now
bears the later out. And the time off was measured from the relays' last word, even when that had been years ahead (`Harsh` 61000876 at f81e3639). `TestTimeOffCountsThoughTheRelaysHadBeenFast` holds the second.
