# A busy recipient loses key marks

Open.

**Who found it.** An independent test of the fixes to repeats.

**How it shows.** Both ends are restored, and the sender repeats its sends under their keys. Of 1,500 that had come at once, about 20 are shown again with no mark. Of those that had come at one a second, most are, though they were a minute old.

**Cause.** `unreportedKey` in `endpoint/inbox/unreported.go` files a waiting mark under two bytes, so marks overwrite each other. And `leaveKeyMark` starts the wait for a lull again at each, so under steady mail they never leave.

**Script.** `cases/bug-mail-busy-recipient-loses-key-marks`, and the same with `STEADY=1`.
