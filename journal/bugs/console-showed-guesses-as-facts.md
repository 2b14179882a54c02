# The console showed guesses as facts, and kept alarms too long

**Found by** an independent test of the pages in a browser. The tests are in `internal/operator/console/unmeasured_test.go`, and use a browser and real relays.

| Id | How it showed | Cause and fix |
| --- | --- | --- |
| P37 | The alarm of two rosters stayed after a higher one. | The tracker never cleared it. It now shares the relays' rule, `ForkError.EndsAt`. |
| P39 | A former cell's sighting passed for the last. | Relays that are gone may have seen her since. The page and `devices` say whose sighting it is, and "at least" of its roster. The console does not list her as behind. |
| P41 | Two paused relays made every answer up to 40 s old. | Each census waited for them twice, and then paused for long. It now leaves out relays that the survey found down, and is taken again when one falls or returns. A search result over 5 s old says so. |
| P42 | "101 unknown" of 25,700. | It counted the names that it had fetched. In a large network that group has no number, and while a cell is unknown the others say "at least". |
| P43 | A full name found nobody. | The search knows only devices' names. It now says so, and points to the staff list. |
| P44 | A publish raised a warning of its mirror. | The mirror was compared with an older survey. A new warning is looked at again 2 s later, and a new roster brings a new look. |
| P45 | "0 on roster 1", and "0 of 6" for relays not yet reached. | They are "unknown", with a banner. For a gate's zeros, see [bridges](bridges-were-judged-gate-by-gate.md). |
| P46 | A revoked person "has not joined"; an old link was not named; a reopened page showed an old census; "," matched all; "last seen never"; states were cut off on a phone. | Each is mended in the page. |

**Cost.** A new warning of a mirror comes 2 s later. A reopened page says "Counting…" for a moment.

**K69.** "Unheard from by its present relays" is all that is known of a device whose three relays were replaced. Only the removed relays know more, and all three may be seized, so their word is no evidence.
But the row also said "offline", which was a guess: the device may be online with those very relays. It now says "unknown". `TestADeviceThatOnlyBurnedRelaysHaveSeenIsNotCalledOffline`.
