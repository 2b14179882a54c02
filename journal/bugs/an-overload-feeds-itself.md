# An overload can feed itself (K24, K25, K60, RS9)

**Open.** Found by [runs of large fleets](../fleet-3.0.0.md), the simulation (K60), and an independent test of the roster's paths (RS9, which is not traced).

**Cause.** Every device probes and dials each relay that misses the roll, in each of promise 3's minutes. That load does not fall while the silence lasts. No fix has been tried since.

**Tests.** `TestKnownDialsToStalledRelaysFallWhileTheStallLasts` shows that cause, but not a collapse. `TestKnownEveryDeviceHasALinkAMinuteAfterAMassStart` shows K60.
