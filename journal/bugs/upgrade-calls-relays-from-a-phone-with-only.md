# `upgrade --when-ready` calls relays from a phone that has `--only`

**Who found it.** An independent test of the fix for [`upgrade` beside a running 3.0.0](upgrade-says-done-beside-a-running-3.0.0.md).

**The promise.** A device that was dealt with `--only` "sends no packet or name look-up towards a relay or a mirror" (`bridges.md`).

**How it shows.** Release 3.0.0 runs a watched person's phone, and she runs today's `driftwood upgrade --when-ready`. It dials her home relays directly, which shows a watcher the phone and then its bridges.
By reading, under a block it also probes every relay and mirror, and goes on for ever.

**Cause.** Before that fix, the command ended at once beside any program of protocol 3. It now goes on to `changeover.Await`, which was written for releases without bridges, and knows only of a proxy. A folder of 3.0.0 has nothing to wait for.

**Script.** `cases/bug-ops-upgrade-calls-relays-from-a-phone-with-only`.

**Fix.** The wait ends, before any relay is called, as soon as the folder or the program that holds it shows protocol 3.

**Test.** `TestAnUpgradeBesideRelease3CallsNoRelay`.
