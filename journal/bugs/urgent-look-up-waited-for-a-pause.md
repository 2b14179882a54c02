# An urgent look-up waited for a pause

**How it showed.** `TestTheCardForUrgentMailIsLookedUpFirst` failed from 37109905 on.

**Cause.** A long list's look-ups leave in bursts, and the pause between them also held the name of a call for help.

**Fix.** A lone urgent name passes the pause, as it passes the link's budget.
