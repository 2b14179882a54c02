# Beside a silent mirror, `publish` went by seized relays

Covers what `trust-publish-outruns-the-mirror` left open.

**Who found it.** A review of the fix for that find.

**How it showed.** The only cell is seized, runs on, and is burned. A roster from before the burn is then published from a new folder while the mirror is down. `publish` passed it, which seats the seized relays again.

**Cause.** Two relays of a cell were enough to show the live roster, even when nothing else could have contradicted them.

**Fix.** A folder that remembers no roster needs a roster from each mirror and recovery address of the live one. `--unchecked` passes over that.

**Cost.** The first `publish` from a new folder fails while a mirror is down. So does a timer's, if it keeps no folder.

**Open.** A folder that remembers only a roster from before the burn still passes it. Such a folder, the signer and the relays all agree, just as they do when nothing is wrong and the mirror is down.
Refusing there would let one dead mirror stop every timer's renewal, and so the whole network within a week.

**Tests.** `ops/silentmirror_test.go`, which also shows what is open.
