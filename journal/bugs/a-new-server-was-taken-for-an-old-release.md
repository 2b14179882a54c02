# A new server was taken for an old release

**How it showed.** `TestRunbooks` failed where it adds a cell. `publish` said that the three new relays had a release before 5.0.0.

**Cause.** `publish` had begun to refuse a roster that seats a relay of 4.0.0 once letters to many are allowed. A server that still waits for its first roster answers with a status of its own, which named no release.

**Fix.** That status names the release too. It was never released with the fault.
