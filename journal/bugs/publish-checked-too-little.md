# `publish` passed a roster that it had not checked, and two lesser faults

**Who found them.** An independent test of the operator's tools. Each row is its script.

| Script | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| `trust-publish-outruns-the-mirror` | A succession from before a burn was published from a new folder, and devices went back to the seized cell. | The mirrors were cut short once most of the new roster's relays had answered. Those were the seized ones. | Every mirror is heard out. | `TestAReviewWaitsForAMirrorThatIsSlowerThanTheRelays` |
| `trust-drop-check-is-empty-when-every-relay-leaves` | A roster dropped a retired enroller that was not adopted from, and replaced every relay. A revoked phone worked again. | Only relays that stay were asked, and asking nobody passed. | With nobody to ask it is refused, as when one is silent. Those that leave may be seized, so they still have no say. | `drop-with-every-relay.txtar` |
| `trust-fresh-folder-takes-the-left-roster-for-its-own` | A thief's roster, which a refused `publish` had left, became the operator's own. `--override` was then refused. | The guard fell back on the remembered roster, and a new folder has none. | Commands refuse that file until `status --accept`. | `fresh-folder.txtar` |
| `roster-mirror-goes-back-after-a-full-disk` | A mirror served an old roster after a clean restart. | A failed write was not tried again. | It is, every second. | `TestAMirrorKeepsItsRosterOnceTheDiskWorksAgain` |

**Cost.** A silent mirror delays every `publish`, a burn too, by 5 s, or 17 s if its name servers are silent. A retired enroller cannot be dropped together with every relay without `--override`.

**What cannot be known.** A mirror that does not answer shows nothing, and must not stop a burn. A folder that has not seen the live roster then has only the relays' word.
A mirror that restarts before its disk has room serves what it last kept, and `status` warns of that.
