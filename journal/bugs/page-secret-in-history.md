# The chat page's secret stays in the browser's history

Covers K47. **No fix gains anything.**

**Who found it.** The design of the page's guard (`../local-page-guard.md`).

The link works only from the same machine, and only until the program stops. So it serves whoever can both read this user's browser
profile and open a loopback port there. That is the user's own account or root, and either can already use the folder's socket,
which needs no secret.

Two fixes were worked through. A link that is good once must lead to some address, which the history keeps in its place. A cookie
beside the link would shut out the user's second browser, and is stored in the same profile as the history.
