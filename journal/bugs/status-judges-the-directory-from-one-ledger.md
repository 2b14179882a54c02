# `status --check` judges the directory from one ledger

**Open.** It was left over when [the same fault was mended for duty devices](status-judged-duty-from-one-ledger.md).

**How it shows.** One desk revokes the directory's last device. At another, `status --check` has no warning and passes.

**Cause.** `ledger.unstaffed` in `desk/unstaffed.go` goes by the desk's own rows. `status` has no key, so relays list no records for it, and the question that it asks them instead covers only duty cards.

**What was tried.** No fix. The directory has an ordinary card, and relays must not tell a stranger whether one of those is revoked (`TestAProbeTellsAStrangerNothingOfAPersonsRevocation`). They would first have to know that this one is the directory's.

**Test.** `TestKnownStatusSeesThatAnotherDeskRevokedTheDirectorysDevice`. It passes if the same desk revokes.
