# Beside a silent mirror, `publish` went by seized relays

Covers what `trust-publish-outruns-the-mirror` left open.

**Who found it.** A review of the fix for that find.

**How it showed.** The only cell is seized, runs on, and is burned. A roster from before the burn is then published from a new folder while the mirror is down. `publish` passed it, which seats the seized relays again.

**Cause.** Two relays of a cell were enough to show the live roster, even when nothing else could have contradicted them.

**Fix.** A folder that remembers no roster needs a roster from each mirror and recovery address of the live one. `--unchecked` passes over that.

**Cost.** The first `publish` from a new folder fails while a mirror is down. So does a timer's, if it keeps no folder.

**The rest (N24).** A folder that remembered only a roster from before the burn still passed it. Beside a silent mirror, such a folder now needs two relays in each of two cells, since
a burned cell cannot hide its burn from another. A network of one cell therefore needs `--unchecked` while a mirror is down, and a timer's renewal fails there until the mirror is back.
With every cell seized, what is seen is exactly what a sound network shows. That is a limit of the threat model.

**Tests.** `ops/silentmirror_test.go`.
