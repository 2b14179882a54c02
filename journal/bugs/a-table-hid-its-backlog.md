# A table did not say that answers were waiting

**Who found it.** A test at full size (`v5-peak-a-call-for-help-waits-behind-safe-answers`), and the list of known bugs (K22).

**How it showed.** Her row was `safe`, with no warning, while her `help` waited behind 8,000 answers. A copy claimed to be up to date meanwhile. In the first moments of a `run`, `rollcall show`, `rollcall list` and `calls` gave old news with no remark.

**Cause.** A device counted as up to date once it was connected, and a seat once it had read its mailbox a first time.

**Fix.** A device is `catching_up` while its lead relay says that mail waits in line, and for a second and a retry timeout after a home relay begins to serve it. Its tables then have `backlog`, and so do their copies, whose `as_of` stands still. `close` and `--not-safe-in` wait for that to end, or warn.

**Not chosen.** Showing nobody as `safe` in a backlog would blank a large table just when it is being filled. Sounding the three owners at every start would bring waiting mail down a thin link three times.

**Cost.** A copy goes stale in a backlog of over three minutes. A lead relay of 5.0.0 reports no backlog, and one that lies can hide it. `close` still asks two owners.

**Tests.** `backlog_test.go` in `app/rollcall`, and `flood` in `Musters`.
