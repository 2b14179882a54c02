# Photos that are put off stop nearby texts

**Open.** Found by an independent test of the clients and connectors, in 3.0.0.

**How it shows.** A member's `--fetch-limit` has put off 1,024 files from a neighbour. That neighbour's next long text does not arrive, nor does the
mail behind it. The outbox gives no reason.

**Cause.** `offerFiles` and `noteOffer` in `endpoint/nearbymail` allow 1,024 open claims on a link, the oldest first. Files that are put off keep
their places, so the text's body is never offered.

**Script.** `cases/bug-ways-put-off-photos-stop-nearby-texts`.
