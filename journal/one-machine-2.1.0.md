# The fault tests for rosters, on one machine

Each had about eight of 32 cores, beside other work that often filled the rest. Every run is listed, but for the experiments in the bugs' own files.

| Test | Scale | Before [the dials were slowed](bugs/a-slowed-link-was-swept-as-a-quick-one.md) | After |
| --- | --- | --- | --- |
| Audit, `new-keys`, seed 403901 | full: 89 devices, 26,171 sends | passed; roster in 16 s | passed; 13 s |
| Audit, `one-honest-relay`, seed 605549 | full: 72 devices, 21,905 sends | **failed**: two texts from 2 kbit/s had arrived, and still showed `saved`; roster in 57 s | passed; 51 s |
| `fleet-mixed-window`, `--links packets` | 0.05: 2,000 devices, 60 relays | **failed**: 102 s | passed; 35 s |
| `fleet-mixed-window`, shaped above TCP | the same | **failed**: 60.5 s | **failed** once, at 66 s, and passed once. [Open](bugs/a-slowed-link-that-drops-nothing.md). |

The pass of `one-honest-relay` is partly luck. With 60 devices on its 2 kbit/s link, about one roster in eight [still comes late](bugs/throttled-links-jam.md).

**The audit.** Each host was a network namespace. The outside faults were those of `mixed.toml`, and the thin links lost 3%. The kernel had no `netem`, so the delay of 15 to 40 ms was left out.
A power cut was a kill and a cut, so no disk lost what it had not synced.

**The fleet.** Its devices kept no disks, and shared processes by 250. With packets, the lab delivered 14 to 18% of them late, by up to 8 s, so that scale is at its limit.

**The scripts.** Once [the search dropped its stale claims](bugs/search-fetched-updates-for-an-old-roster.md), `link-roster-on-a-thin-link`, `roster-one-honest-relay-on-a-lossy-thin-link` and
`roster-one-lost-packet-costs-a-minute` each passed five runs of five. In five more runs of the last two, on the final code and an overloaded machine, the lossy thin link **failed once**: one phone of 75 took 64 s.
It had missed as rarely before, and [that is open](bugs/datagrams-that-are-late-or-lost.md).
