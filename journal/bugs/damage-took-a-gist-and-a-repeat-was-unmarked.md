# Damage took a gist, and a repeat was shown unmarked

**Who found it.** `FAULTS=all cases/load`, seed 1010213, once.

**How it showed.** A phone took an order that was sent under a key. A bad sector then cost it that message, which it named as lost. The sender was restored, and repeated the order 18 s after the first. The phone showed it with no mark.

**Cause.** The record cannot show rows, so this is the cause of a script with the same outcome. The store keeps a gist only once (`rows.Expendable`). The key's mark would have told, but the phone had put that off,
and its own word of arrears counts only after a restore. We first guessed that it had not asked the owners, and a script with a minute between the two sends passed.

**Fix.** A resend whose gist is missing is marked `may_repeat` if the phone still owes that very mark.

**A month later.** The owners keep a mark for 30 days, and a gist serves for 150. A script showed the repeat unmarked in between. So a resend is also marked if the store's report of damage names its gist, or may have left it out.
That report ends after a week, so each gist that it names is replaced by an empty trace. Rows that the store could not name are covered for that week only, unless the repair counts as going back.

**Tests.** `TestARepeatIsHiddenOrMarkedThoughDamageTookItsGist` and `TestARepeatIsMarkedIfTheStoreHasReportedItsGistLost`.
