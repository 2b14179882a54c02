# A folder that was put back took an old reply again (K77)

**Who found it.** [The tests of camps](../camps-under-test.md).

**How it showed.** A member's folder was put back without `restore`. The stick still had the replies that its lost copy had taken, and it showed their mail again.

**Cause.** It could not tell that from a reboot.

**Fix.** The lost copy had left a newer pouch with the same carrier. A pouch's id now holds its count, which only the device can read. A count that the store has not reached shows the rollback, before any reply is opened.
The id keeps its size, and still looks random to others.

**What no design avoids.** A carrier that the lost copy never met has no such sign, but then that copy took no reply from it either. And mail whose ack reached no relay still comes again, after the warning of a restore.

**Test.** `TestAFolderThatIsPutBackTakesNoReplyAgainThatItsLostCopyHad`.
