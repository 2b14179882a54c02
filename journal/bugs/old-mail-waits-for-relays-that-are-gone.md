# Mail from before the upgrade waits for relays that are gone

`cases/bug-ops-old-mail-waits-for-relays-that-are-gone` shows it.

**Who found it.** An independent test of the upgrade.

**How it shows.** Mail waits across the upgrade. One of two cells is retired and destroyed, and the other then moves to
three new servers. Every relay is sound and settled, yet the recipient holds that mail for 55 s.

**Cause.** By reading: the new relays never learn that the retired ones handed over (`learnHandOvers` in
`relay/replicate`). So `unheardOfFormerHome` in `relay/legacy/handon.go` keeps their replies partial, and the device
waits out its time.

**Fix.** [Removed relays now sign their hand-overs](second-evacuation-forgets-the-first.md), and any relay passes those on. That file has the cost and the test.
