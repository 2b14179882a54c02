# Deleted messages came back with an old page (K38)

**Who found it.** The project's own [journal](../repair-in-place.md).

**How it showed.** A page of `mail.db` was put back from an earlier moment, and the index was damaged too, or the power failed during a repair in place. The messages that had been deleted from that page were listed again.

**Cause.** Only their absence from SQLite's index showed that they were deleted.

**Fix.** Each box keeps the positions that it has erased, in rows that are stored twice. A repair erases such a message again, with its text, before the repaired store takes the damaged one's place.

**Cost.** One small row for each run of erased positions. What an earlier release deleted has none. If the page with a message and both copies of that row all go back, the store is as it was before the deletion,
and nothing in it could tell. The device then warns of damage.

**Test.** `TestAnOldPageBesideADamagedIndexBringsBackNoDeletedMessage`.
