# A busy recipient loses key marks

**Who found it.** An independent test of the fixes to repeats.

**How it shows.** Both ends are restored, and the sender repeats its sends under their keys. Of 1,500 that had come at once, about 20 are shown again with no mark. Of those that had come at one a second, most are, though they were a minute old.

**Cause.** `unreportedKey` in `endpoint/inbox/unreported.go` files a waiting mark under two bytes, so marks overwrite each other. And `leaveKeyMark` starts the wait for a lull again at each, so under steady mail they never leave.

**Fix.** A mark is filed under its whole id, and waits 30 s whatever follows it.

**Cost.** A device with no link keeps one more small row for each message with a key, until it has one.

**Test.** `TestABusyRecipientLeavesAMarkForEveryKey`.

**Script.** `cases/bug-mail-busy-recipient-loses-key-marks`, and the same with `STEADY=1`.
