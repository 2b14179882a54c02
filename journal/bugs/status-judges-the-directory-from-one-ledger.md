# `status --check` judges the directory from one ledger

**Fixed.** It was left over when [the same fault was mended for duty devices](status-judged-duty-from-one-ledger.md).

**How it shows.** One desk revokes the directory's last device. At another, `status --check` has no warning and passes.

**Cause.** `ledger.unstaffed` in `desk/unstaffed.go` went by the desk's own rows. `status` has no key, so relays list no records for it, and the question that it asks them instead covered only duty cards.

**Fix.** Relays must not tell a stranger whether an ordinary card is revoked (`TestAProbeTellsAStrangerNothingOfAPersonsRevocation`). But each now keeps the desks' mark that names the directory, so it answers that question for the directory's cards too.

**Test.** `TestStatusSeesThatAnotherDeskRevokedTheDirectorysDevice`.
