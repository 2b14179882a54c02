# Each long text that could not be read cost two seconds

**Who found it.** An independent test of a device's folder, as a lead.

**How it showed.** With bad sectors under 20 long texts, each `inbox` or `search` of a stopped device took over 40 s.

**Cause.** The store [waits to tell a bad sector from a disk that is away](short-outage-of-a-card-erases-mail.md), and did so for each file.

**Fix.** Once one file has proved bad, another counts as away at once, provided that the disk answers elsewhere. Its row stays, so a wrong guess costs no mail.

**Failed attempt.** Skipping only the wait. Each failure still began the scan again, which read all the earlier bad files once more.

**Cost.** On such a disk, a read that fails for a moment leaves a text out of one listing, which reports it.

**Test.** `TestManyFilesThatCannotBeReadAreWaitedForOnce`.
