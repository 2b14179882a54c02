# A later deal dropped `--direct`

Fixed, as [the entry on `--only`](an-older-desk-took-only-back.md) says. Release 3.0.0 does not have it.

**Who found it.** An independent test of camps and bridges.

**How it showed.** A phone with `--only` was offline while the desk dealt with `--direct` and then retired a bridge. Its user added her present link, and the phone stayed on its bridges.

**Cause.** Only the first of the two deals had `Direct`, and the phone refused that one as old.

**Script.** `cases/bug-ways-later-deal-drops-direct`.
