# A relay could not start again, or stayed shut

Covers `jam-relay-needs-its-first-boot-ticket` (J6), `jam-delivered-mail-keeps-a-full-relay-shut` (J5), and `store-volume-cannot-be-set-aside`, which began as a lead.

**Who found it.** Independent tests of the desk and of the relays' disks.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Without its ticket a server never started again | Only the ticket excused the unit's missing `--roster` | Any roster of the folder's own does, and ends the wait for a first one | `TestARelayThatHasRunNeedsNeitherItsTicketNorItsFirstRoster` |
| A full relay stayed shut after a quarter of its mail was delivered | It compacted only for a third | With under 1 GiB free, it compacts for any garbage that is worth it | `TestOnATightDiskEvenAFifthOfTheStoreComesBack` |
| Damage on a volume at `data/store` stopped every start | A mount point can't be renamed | Its contents are set aside within it, the log last | `TestADamagedStoreOnAVolumeOfItsOwnIsSetAside` |

**Cost.** A nearly full relay compacts more often. A mistyped `--roster` that names no file is passed over by a relay that has one.
