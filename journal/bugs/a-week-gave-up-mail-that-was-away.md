# A week by the clock gave up mail that was only away

**Who found it.** An independent test of a device's folder, as a lead.

**How it showed.** A file of `mail.bulk` was away. The first `status` a week later, or under a clock that was a week fast, erased the only key to it. That included the files of mail that had yet to leave.

**Cause.** `ForgetDamage` took the passing of time to show that the file would not come back. It was [a guard](a-file-that-was-away-lost-its-key.md) against a key that stays for good beside a message which nobody can see.

**Fix.** Such a row stays until it is deleted or expires. The warning still ends after a week, but `inbox` and `status` go on naming the position, and every kind of deletion takes it. So the guard holds too.

**Cost.** Outgoing mail whose two files are really lost stays `queued`, with that reason, until its sender cancels it.

**Tests.** `TestAMessageThatIsAwayForAMonthComesBackWithItsPhoto`, `TestAFileThatIsAwayKeepsItsRowThoughTheDamageIsForgotten`.
