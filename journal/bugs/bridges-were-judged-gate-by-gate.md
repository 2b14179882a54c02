# Bridges were judged gate by gate, and two alerts stayed silent

**Found by** an independent test of the pages in a browser, and D15 by a review of the code. The tests are in `internal/operator/console/bridges_test.go` and `packaging/prometheus/alerts_test.yml`.
The first use a browser, real relays and real gates. They tell each gate how many links it has, and the bridges are plain web servers.

| Id | How it showed | Cause and fix |
| --- | --- | --- |
| P36 | With one dealt bridge at each gate, a blocked or stopped one was "unknown". | A gate compared only its own. The desk and the alert now compare those of all gates. |
| P36, K70 | With all bridges blocked, there was no warning. | There is one now. The console drops it while the people who were dealt bridges are connected, as after a block has ended. |
| P38 | After 40 s of outage, "probably blocked" for good. | Devices stay where they moved. A console that saw the bridge down calls it "unknown" until its links are back. |
| P40 | A retired bridge with 48 links showed "0 0", or not at all. | Its gate is asked, and the bridge is still not called. A gate with only retired bridges may be seized, and is not asked, so those links are "unknown". |
| P45 | A dead gate's bridges had "0" links. | They are "unknown", and `counted` is false in JSON. |
| D15 | `DriftwoodGateFull` missed silent links, and any dead scrape target switched `DriftwoodRelayCutOff` off. | Gates export `driftwood_gate_open_links`. A relay is cut off if it misses more relays than there are seated ones down. |

We did not have the console call all bridges when all fall quiet: a first night would show them all to a watcher of the desk's network.

**Cost.** A first quiet night can raise the new warning. In `bridges`, and in a console of over 50,000 devices, it stays for up to a week after a block has ended.

**The rest of P38 and K70.** A bridge whose team slept, or whose outage no running console saw, still showed as "probably blocked". Counts of links cannot tell these from a block, and nor can the census,
since the people of a blocked bridge are connected through their other two. So the state now says only what was measured: `deserted`. Its warning says that the cause is unknown, and how to find it out, and ends when the links are back.
The runbook has that check before it retires anything. The metric and the alert keep their names. `TestABridgeThatItsPeopleHaveLeftIsNotCalledBlocked`.

**An outdated, read-only desk.** `bridges` failed there, since it could not store what the gates had told it. It now warns, and goes by their word. `TestAnOutdatedDeskThatCannotBeWrittenIsStillRead`.
