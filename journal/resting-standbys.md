# Standbys that rest

Every third keep-alive goes through each home relay, so a standby is heard every 78 s without any heartbeat. A device can now ask its
standbys for one only after that long (`Prefer.Resting`). These figures are from `bench/field/bytes.py idle`, with no mirror:

| | MB a day | Packets a minute | A silent home relay is given up after |
| --- | ---: | ---: | ---: |
| Every relay sends heartbeats | 2.07 | 18.9 | 3 to 20 s |
| Standbys rest | 1.27 | 12.0 | 5 s for the lead, 66 to 81 s for a standby |

It is not the default, since a dead standby goes unseen for longer. A fetch limit already says that a link is metered, so that asks for it.

**Rest on every link lost.** At 2 s and 12 kbit/s, with three datagrams lost, 5 of 60 seeds then missed the roster's minute, against 1 of 60
(`TestASlowLinkThatLosesThreeDatagramsGetsTheRosterInAMinute`). So a link with a retry timeout over 1 s does not rest.

An address translator may forget a link that is quiet for 78 s. If a resting standby falls silent, none rests for an hour.
