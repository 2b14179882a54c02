# A slow clock after a restore marked mail late (open for the first mail)

Covers wrong-slow-clock-marks-all-mail-late.

**Who found it.** An independent load check with wrong clocks.

**How it showed.** A sender was restored on a phone whose clock was three minutes slow. Its messages arrived in order, and were marked `late` until that clock passed the lost phone's last start.
With a clock that was reset, that is for ever.

**Cause.** The recipient ordered two chains of one key by their senders' clocks alone.

**Fix.** A device that has been restored or replaced adds its home relays' time to each message, in the field `NotBefore`. The recipient notes when the name's last message came, by its own relays'
time. What was written after that is not late, and nor is anything that follows on its chain. The one time is a lower bound and the other an upper one, so no mail that is late loses its mark.

**Cost.** 8 or 9 bytes in each message of such a device. Release 2.0.0 skips the field.

**What is open.** A message is still judged by the clocks if it was written before the phone had reached its relays, or before the recipient had taken the lost phone's last. The first can't be mended: it looks,
to everyone, just like one that a standby with a true clock wrote earlier and could not send. The marks end with the first message that is written after both.

**Dropped.** Never marking the first message after a restore would hide mail that really is late. So would comparing two senders' relay times, since one that wrote offline has only a lower bound.
A stamp's number orders two stores only if both had reached the relays when they wrote.

**Tests.** `internal/endpoint/late_clocks_test.go`. `known_late_test.go` shows both cases that are open.
