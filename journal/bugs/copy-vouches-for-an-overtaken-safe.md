# A copy vouches for an overtaken `safe`

`cases/bug-client-copy-vouches-for-an-overtaken-safe` shows it.

**Who found it.** An independent check of a record of clients' requests.

**How it shows.** Someone's folder runs on two phones. One answers `safe`. The other then calls for help, and is lost. The caller is restored from an earlier backup,
and its table shows her as `safe` with no doubt.

**Cause.** A phone repeats its answer as `current` unless `unsure` is set (`app/rollcall/send.go`). That is not so for an answer that it gave while it knew that a copy was running.

**Fix.** While a copy runs, a phone vouches for no answer that it repeats. Once the copy has stopped, she is asked again.

**Cost.** Such a row keeps the doubt `mail_lost` until she answers.

**Test.** `TestAPhoneThatHasACopyVouchesForNoEarlierAnswer`.
