# A cut brings back someone whom a manager has removed

Open.

**Who found it.** An independent test of the fixes to teams.

**How it shows.** A manager removes someone with no link, and stays away while another manager's phone cuts the history. That phone is off when she returns. The person is back on her own list, and gets her next post.

**Cause.** The cut drops her removal. `repeatMissed` in `endpoint/teams/take.go` does not repeat it at her own phone. Why not has yet to be traced.

**Script.** `cases/bug-team-cut-brings-back-whom-a-manager-removed`.
