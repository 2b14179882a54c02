# Ports that browsers refuse, or wait at

**Found by** an independent test against public reports and specifications.

**`v5-report-nobody-is-told-of-ports-that-browsers-refuse`.** With relays on 993, nothing warned, and the app could not join. `roster.BrowsersRefuse` has the Fetch standard's list. The signer refuses a new site
if its port, or every relay's, is on it. Otherwise it only warns, so that no burn is stopped. `status` warns too, and invitations leave those addresses out.
`TestPortsThatBrowsersRefuseAreNamedAndStopNoBurn`, `TestARelayOnAPortThatBrowsersRefuseIsNamed`.

**`v5-report-firefox-waits-at-a-blocked-first-port`.** Firefox opens one WebSocket at a time to a host, so a dropped port held up the next for 20 s. In the web app, a dial that has held up another port for 3 s now starts again,
behind it. It does so only once: with turns that go on, or double, a link that needs 30 s to connect would take 48 s or never. `TestADroppedPortHoldsUpNoOtherInABrowser`.

**Cost.** Where a relay has two ports on one host and connecting takes over 3 s, a first connection can take 3 s longer, or 6 s in Firefox.

**A recovery address that no browser can read** now gets the warning that mirrors get. `TestARecoveryAddressThatNoBrowserCanReadIsNamed`.

**A slip in `site --number`** could use up a root's releases. A number may now leap by 100,000 at most. `TestAReleasesNumberIsNeverSignedTwice`.
