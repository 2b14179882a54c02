# A deleted roll call left her row in doubt

**Who found it.** The load's checker, which then excused it (K20, `v5-known-deleted-roll-call-leaves-her-row-in-doubt`).

**How it showed.** She answered `safe` and deleted the roll call. After the caller was restored, or its cell went down, her row stayed `seen`, and she was not asked.

**Cause.** The trace of a deleted roll call ignored a request to confirm, unless it was about a call for help.

**Fix.** The trace keeps the id and the time of her last `safe`, and confirms that without showing her anything. If it cannot be sure, an open roll call comes back and asks her: after her own restore, with a copy of her phone running, or if 5.0.0 deleted it. The checker's excuse is gone.

Always bringing it back would have been simpler. But she may have deleted it for a checkpoint, and a closed roll call asks nobody.

**Cost.** A seized phone shows when she last answered `safe` to that caller. A caller that has lost the answer gets it back without its text and place.

**Tests.** `lastword_test.go` in `app/rollcall`.
