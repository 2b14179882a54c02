# The second desk heard of a dead phone's call after ten minutes

**Fixed.** Found by an independent load (`cases/load-mixed`, seed 8983545).

The second address's cell was down. The first acknowledged her call, and her phone died with the other copy unsent. Seats spoke for her only after ten minutes of silence.
One seat now hands each new version to all the others after 40 s to two minutes.

Held by `TestTheSecondDeskRingsInTimeThoughHerPhoneDiedWithItsCopyUnsent`.
