# A seized bridge and a liar delayed word of a delivery

**Who found it.** The simulation: `Fickle` 61000084, on code that was never committed as it ran. Its story was kept, and the test below has the same faults.

**How it shows.** A sender uses only bridges. One stalls every call but those to a home relay that withholds acks. Long texts arrive, and their sender learns that up to 185 s later. Of 27 runs, 6 took so long, 3 took 55 s, and the rest under 5 s.

**Cause.** The device did reach its honest relays, by tunnels through the liar. But it kept dialling them through the seized bridge, which let each handshake through. A direct path takes its tunnel's place as soon as it opens, and that one then stalled.
So no path to an honest relay lasted for more than seconds. Each tunnel also ended the shortage, and with it the bridge's trial. Most polls went to the liar.

**Fix.** After a direct path has opened and never been welcomed, a tunnel that works is left alone for two minutes (`links/stalled.go`). The test's nine runs now take 5 to 29 s.

Polls still took the paths in turn, so the first after the tunnels had opened could go to the liar. A path that is newer than the last poll now goes first. Of 90 runs, 6 take over 30 s, where 9 did, and one of those 81 s.

**Not chosen.** Keeping the tunnel until the direct path is welcomed would give one relay two ranked paths, which no count of relays expects.

**Test.** `TestASenderBehindASeizedBridgeSoonLearnsOfItsDeliveries`, whose limit is now one minute, and not two.
