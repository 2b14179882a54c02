# A folder of 2.x that was put back by hand used positions again after the upgrade

**Cause.** Its lost successor made no answer with a serial, so the greeting shows nothing. Only the owners' lists of old acks do, and new mail came before those. It took the lost folder's positions,
which a script without ids then skipped, and the gap was reported behind it. If the lists came only in a later run, the positions were not even declared void.

**Fix.** A converted store's first message waits for the list of each owner that is not away. If the sign still comes late, every position since the conversion counts as used twice.

**Weighed.** Every converted folder could leap, as those of 1.0.0 do. That needs no relay, but would change the positions of all devices for the sake of a few, and would still report the gap late.

**With one owner in reach (K22).** An old ack needs two owners' word, so mail still came first. Now one owner's word is enough for what does no harm: the positions leap, and that sender's next message comes behind an `unsure` gap.
A liar can cause both, once, while another owner has yet to speak.

**Tests.** `legacy_test.go` in `internal/endpoint/inbox`, and `TestReleaseFindsThatAnOldFolderWasPutBackByHand` in `e2e`.
