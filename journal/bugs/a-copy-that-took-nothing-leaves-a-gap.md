# A copy that took nothing leaves a gap

**Who found it.** An independent test of the fixes to gaps.

**The promise.** BAK-8 and MSG-7: the other copy "reports as gaps what it took".

**How it shows.** A laptop takes 20 texts. Its backup is restored on a standby, which runs beside it for 20 s and takes nothing. A minute later the laptop reports an `unsure` gap, though it has every text.
That happens for each sender from whom it has had about nine messages since its own start.

**Cause.** The laptop is shown the standby's start first, and leaps. So `twinSplit` is the end of that second leap, while `twinFrom` is the start of the first, and the laptop's own acks of this run lie between them.
`outliveTwin` in `endpoint/inbox/twin.go` has `lookBehind` take those for the twin's, and after eight rounds that reports a gap. The field `twinFrom` is new, so no release has this.

**Script.** `cases/bug-order-a-copy-that-took-nothing-leaves-a-gap`.

**Fix.** The survey looks behind acks below the split only if this run had taken no mail when it saw the copy. [A later rule](a-copys-repeated-ack-hid-a-gap.md) replaced that, and `twinFrom`.

**Test.** `TestACopyThatTookNothingLeavesNoGap`.
The same rounds kept a device from rest in `Harsh` 43000936 at 06d7d760.
