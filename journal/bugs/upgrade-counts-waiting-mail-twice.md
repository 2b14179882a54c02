# Mail that waited at the upgrade was counted twice

Covers OP12.

**Who found it.** Two independent tests of the upgrade.

**How it showed.** Ten texts waited at the switch from 2.1.0. Once their sender had upgraded, `status` showed 20 as queued, and `revoke` said that 20 letters wait.
A sender with 9,600 files waiting, of a quota of 16,384, could not have its next photo saved (OP12).

**Cause.** The sender sends each message again in the new format (`endpoint/legacy/convert.go`). Relays counted the converted letter or claim and the new one alike.

**Fix.** Converted claims have quotas of their own, and converted letters count against no upload. Of a key's converted letters and the new ones that joined them, a relay reports only the larger
number (`relay/mailbox/converted.go`).

**Why that is no guess.** The link between two letters is inside the seal. But a sender that has lost nothing sends every undelivered message again, so either set has a letter for each message so far.
One that was restored or replaced marks its letters `break`, and those still count in full. Too low a count is the one that misleads an operator.

**Cost.** Until the old mail is delivered, a sender can take twice its quota of disk. One flag in a letter's row. Letters that a relay of 3.0.0 stored lack it, and count twice as before. Bytes are still reported as stored.

**Tests.** `TestOldMailThatIsSentAgainIsCountedOnce` and `TestConvertedMailLeavesItsSenderTheWholeQuota`. The cases are `bug-ops-upgrade-counts-waiting-mail-twice` and `bug-ops-upgrade-doubles-a-senders-claims`.
