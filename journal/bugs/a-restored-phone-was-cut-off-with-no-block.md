# A restored phone was cut off, though nothing was blocked (K31)

**Found by** the project's own [note of what a fix cost](a-restore-forgot-only.md). The seeds `Harsh` 91000654 and 1799480314, at 17cefac5, are this too: each leaves a restored phone one relay, and no bridge.

**Cause.** A restore set the deal's own `Only`, so only the operator could end it, and the phone did not say why it was cut off.

**Fix.** The caution is stored apart from the signed mode, in the store and in the spare copy. When no bridge works, the warning says why. The user's answer (`driftwood bridge direct`) ends the caution, and never a signed `--only`.
So does a link that she adds, or a deal with `Direct`. Any other deal in a message no longer does, since it may be older than the one that was lost.

**Cost.** A phone that was restored under 3.0.0, and is still cautious at its upgrade, cannot tell that from `--only`. It needs `--direct`.

**Test.** `TestARestoredDeviceWhoseBridgesHaveGoneAsksItsUser`.
