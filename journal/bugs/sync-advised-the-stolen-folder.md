# After a theft, `sync` asked for the stolen folder

Found by an independent test of the desk's fixes. It was in 5.0.0 too.

**How it showed.** Someone joined after the last backup, and the desk was stolen. `sync` at the new desk stopped, and advised only the stolen folder, its `people.csv`, or revoking her.

**Cause.** Her name was drawn with the old key, so only she can say whose it is. A `device` column settles that, but nothing said so.

**Fix.** The refusal and the runbook say so. It still stops, since it would otherwise invite her twice and miss her leaving. That costs nothing new.

**Test.** `TestANameThatALostDeskDrewIsLinkedAsTheRefusalAdvises`, and the script `bug-ops-sync-stops-at-someone-hired-since-the-backup`.
