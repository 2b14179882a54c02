# A second laptop hid calls for help

REC1. Found by a checked record of clients' requests.

**How it showed.** The first laptop came back beside its standby, and took six calls for help. The standby showed six `safe` and no gap, even after the first was wiped.

**Cause.** Two live copies count one rollback in a run, or they would leap over each other for ever. So nothing looked for what the other took later.

**Fix.** Owners repeat `Twin` every ten seconds. While a copy is seen, nobody is `safe`. After 45 s with no sign of it the store counts as having gone back: it surveys the other's acks, above its own serials and then below, and asks every phone to repeat its answers.

Doubting the table for the day that the warning lasts was rejected, since the standby would be useless for the whole evacuation.

**Cost.** A frame of about ten bytes every ten seconds while two copies run, and one round of letters afterwards. Relays of 3.0.0 tell of a copy only once an hour. Beside them a row can be confirmed while both copies run, and go stale until the next notice.

**Tests.** `TestASecondCopyOfTheCallerHidesNoCallForHelp`, `TestTheCopyThatIsLeftReportsWhatTheOtherTook`.
