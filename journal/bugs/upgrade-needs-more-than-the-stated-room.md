# The upgrade of a 2.0.0 folder needs more than the stated room

Open. `cases/bug-ops-upgrade-needs-more-than-the-stated-room` shows it.

**Who found it.** An independent test of the upgrade.

**How it shows.** A folder of 2.0.0 with one short undelivered text is refused with 512 KiB free, where
`docs/devices.md` asks for about 2 KiB. Nothing is changed, and 1 MiB is enough. A folder of 2.1.0 upgrades with 16 KiB.

**Cause.** `store.Take` refuses in `legacy.Convert`. Why it does so only for 2.0.0 was not traced.
