# A liar can fill the survey of stranded mail (open)

**How it shows.** A replacement phone reports an `unsure` gap when two owners list mail that only its predecessor could open. If a liar lists 4,096 invented senders
before either honest owner has listed the true one, that survey ends without the gap. Owners take turns at 32 senders a page, so the liar needs 128 turns first,
as when the other two are out of reach. The next survey, an hour later, starts afresh.

**Cause.** `takeStranded` in `endpoint/inbox/survey.go` keeps what one owner has said in a map of 4,096 entries, which all three share.

**A possible fix.** Give each owner its own share.

**Test.** `TestKnownALiarsLongListHidesNoStrandedMail` in `internal/endpoint/inbox`. With 100 invented senders the gap is reported.
