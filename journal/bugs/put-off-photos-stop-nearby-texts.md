# Photos that were put off stopped nearby texts

Found by an independent test of the clients and connectors, in 3.0.0.

**How it showed.** Behind 1,024 files that a fetch limit had put off, a neighbour's long text never came.

**Cause.** A link had 1,024 places for claims, the oldest first, and files that were put off kept theirs.

**Fix.** The last 128 places are for texts. A recipient keeps up to 8,192 offers, and gives their places back.

**Cost.** One small frame for each offer past the 512th. Past 8,000 or so waiting files from one neighbour, further files wait, though no text does.

**Test.** `TestFilesThatArePutOffKeepOutNoLaterNearbyMail`, `cases/bug-ways-put-off-photos-stop-nearby-texts`.
