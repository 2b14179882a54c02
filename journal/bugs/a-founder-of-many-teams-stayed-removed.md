# A founder of many teams stayed removed

**Fixed.** A run of the earlier scripts on 5.0.0 found it (K36).

**How it showed.** A founder of 70 teams was added to one of them again. Her device stayed `removed`.

**Cause.** `checkRoom` exempted her from the limit of 64 teams of one founder, and `hasRoom` did not.

**Fix.** Both do. The bounds on the memory of all teams still hold.

**Test.** `TestAFounderOfManyTeamsCanBeAddedToOneAgain`. Script: `v5-known-founder-of-many-teams-stays-removed`.
