# A store over 1 GiB could not be backed up (D1)

**Cause.** SQLite keeps the page at byte 2³⁰ for locks, and never writes it. The check before a backup read every page, took that one for damage, rewrote the store and failed again.
A restore makes the same check. The repair and the comparison with the list of ages also counted it as a bad page.

**Fix.** All three go through `writtenPages`, which leaves it out.

**Test.** `TestAStorePast1GiBHasNoBadPage` in `sqlitekv`, with the tag `long`, since it writes a gigabyte.
