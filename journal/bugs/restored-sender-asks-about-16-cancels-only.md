# A restored sender asks about 16 cancels only

`cases/bug-mail-restored-sender-asks-about-16-cancels-only` shows it.

**Who found it.** An independent test of a device's mail.

**How it shows.** Forty orders are queued, backed up and cancelled, and the relays have the marks. The backup is restored just after a renewal, while one home relay is down.
The last 24 orders arrive, although both other relays answer at once.

**Cause.** Owners say `Unsure` for a minute after a roster or a start, if a cellmate is down. `takeMarks` in `endpoint/outbox/cancelmarks.go` counts no such reply, so the search
stays at its first 16 messages. After 20 s `askForMarks` frees all the others, about which it has never asked.

**Fix.** If any relay has replied, a time-out frees only the messages that were asked about. The search then goes on, and takes unsure replies too.

**Cost.** Beside a relay that is linked but silent, with the third down, each 16 messages wait 20 s.

**Test.** `TestUnsureRelaysAreAskedAboutEveryCancel`.
