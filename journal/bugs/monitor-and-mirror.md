# The monitor and a mirror got stuck

Covers `wrong-monitor-stays-with-a-seized-cell`, `wrong-accept-under-sudo-stops-the-monitor`, and the lead that a damaged kept roster stops a mirror.

**Who found it.** Independent tests of the desk and the package.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The monitor watched seized relays for good. | It learned rosters only from them. | It also goes by the mirrors and its folder. |
| `status --accept` as root left the alarm on, and the monitor unable to start. | Root's files were unreadable to the service. | Root is refused another user's folder, a failed `--accept` fails, and the alert gives the command. |
| A mirror with a damaged file did not start, so `publish` could not mend it. | It refused to start lower. | It starts, and serves nothing until it has a newer roster or is given the live one. |

Serving its start roster at once was ruled out: in a network of two cells, that would vouch for a burned one.

**Tests.** `TestAWatcherGoesOnFromAMirror`, `TestRootKeepsOutOfAServicesFolder`, `TestAMirrorThatLostItsRosterServesNoOlderOne`, `mirror-damaged.txtar`.
