# A device that ran only briefly never got the roster

Covers `roster-send-never-fetches-the-renewal`, `roster-sends-alone-never-ask-the-mirror`,
`roster-restarts-never-search-for-the-roster` and K23.

**Who found it.** An independent test of the 60 seconds, on real packets.

**How it showed.** 109 sends in two minutes were all `saved` on burned relays, while the mirror had the burn. On a satellite link
every send was refused as expired, though the relays had the renewal.

**Cause.** Each visit of the search is as late as the minute allows, counted from the start of the process. `send` gave a renewal 3 s on any link.

**Fix.** The trust state now holds when the last whole search began, and whether one is unfinished. A command searches at once unless
one did in the last 30 s, counts no receipt before that, and does not exit before it. Any device hurries if its last run left a search unfinished. The wait
for a renewal follows the link.

**Cost.** The first command in 30 s takes about a second longer, and 3 s plus some round trips if a relay or a mirror is silent. Two small writes at a start.

**A slow mirror.** An independent attack on this fix found that a mirror which needs over 3 s was cut off at every run (`roster-short-sends-never-wait-for-a-slow-mirror`).
The command after one that was cut short now waits 13 s for it (20 s made `send --timeout 15s` fail: `roster-silent-mirror-holds-a-quick-send-20-s`; a shorter timeout still can). So with a silent mirror the second command of a series is slow.

**A slow link.** There the wait grew to a minute, so beside a silent mirror every `send` timed out (`roster-silent-mirror-times-out-every-slow-send`).
It now ends 40 s after the start. Such a send took 11 to 19 s before the search was added.

**A long link.** Before any connection had opened, the wait was a flat 3 or 8 s (`roster-send-decides-before-a-long-link-connects`). While the home relays are being dialled
it is now 30 s under an expired roster, and 8 s after a reboot. A network that drops everything costs a command that long.

**Many dials.** A search that had not dialled every relay counted as whole (`roster-short-search-ends-before-every-relay-is-dialled`). It now counts as cut short too.

**`saved` before the search was complete.** After those fixes the first command could still show `saved` on burned relays, before a slow mirror or a late dial, and
so could any command if that took over 13 s. One wait served two ends: when the command may stop, and when receipts count. They are now apart. Receipts count only once every relay has
been heard or dialled, each dial has ended or had 13 s and the link's time, and each mirror has answered, failed or had 40 s. Only such a search spares later
commands, for 30 s from its oldest answer.

That costs a `send` to an absent recipient 40 s beside a silent mirror, and 13 s beside a silent home relay, where it was 3 s. A shorter `--timeout` then ends with
"not saved yet", which reverses the choice made for `roster-silent-mirror-holds-a-quick-send-20-s`. On a thin link with many silent relays their dials can outlast the default minute.
`TestADeadRelayAndADeadMirrorHoldUpAShortCommandForSecondsOnly` asserted the old figure, and now holds it for a command with nothing to save.

Some bound must stay, since silence and slowness look alike, and a seized mirror could otherwise stop every `send`. A device that runs on polls every 30 s at most, so a mirror
that needs over 40 s misses the minute there too.

**Dropped.** Hurrying at every start: a fleet that boots together would dial whichever relay is too busy for the roll. Searching before the message
is taken: on a thin link that holds an urgent message for half a minute.

**Tests.** `shortruns_test.go` and `shortruns_saved_test.go` in `internal/endpoint`.
