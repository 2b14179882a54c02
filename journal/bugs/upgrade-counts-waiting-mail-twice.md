# Mail that waited at the upgrade is counted twice

Open. `cases/bug-ops-upgrade-counts-waiting-mail-twice` shows it.

**Who found it.** An independent test of the upgrade.

**How it shows.** Ten texts wait at the switch from 2.1.0. Once their sender has upgraded, `status` shows 20 as queued,
and `revoke` says that 20 letters wait.

**Cause.** The sender sends each again in the new format (`endpoint/legacy/convert.go`), and relays count the converted
letter and the new one alike.

**Why it is open.** Both letters do wait, and only their recipient can tell that they are one message: the link between them is inside the seal. A relay could
guess that each letter which is sealed again repeats a converted one. That counts too few after a sender's restore, and too low a count is the one that misleads an operator.

**Test.** `TestKnownOldMailThatIsSentAgainIsCountedOnce`.
