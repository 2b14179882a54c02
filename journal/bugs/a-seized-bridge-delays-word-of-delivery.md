# A seized bridge and a liar delay word of a delivery

Open.

**Who found it.** The simulation: `Fickle` 61000084, on code that was never committed as it ran. Its story was kept, and the test below has the same faults.

**How it shows.** A sender uses only bridges. One stalls every call but those to a home relay that withholds acks. Long texts arrive, and their sender learns that up to 185 s later. Of 27 runs, 6 took so long, 3 took 55 s, and the rest under 5 s.

**Cause.** The device keeps dialling its honest relays on ways that stall, and has no lasting path to them for minutes. Its polls are 30 to 50 s apart by then, and most go to the liar. A long text needs two answers, of its letter and of its body.

**Not tried.** No fix was built. [The new choice among bridges](two-bridges-that-lead-only-to-liars.md) is only for visits, and does not help.

**Test.** `TestKnownASenderBehindASeizedBridgeSoonLearnsOfItsDeliveries`.
