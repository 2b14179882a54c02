package workload

import (
	"slices"
	"time"
)

// Catalogue lists the named workloads.
func Catalogue() []Entry {
	const s = time.Second
	relayFaults := []string{"kill", "pause", "cut", "slow", "withhold", "burn"}
	returnFaults := []string{"none", "cut", "burn"}
	fieldFaults := []string{"pause", "cut", "slow", "withhold", "kill", "burn"}
	benchFaults := slices.Concat([]string{"none"}, relayFaults)
	modes := slices.Concat([]string{"all"}, Modes)
	return []Entry{
		// name, about, devices, cells, rate, duration, faults, fewest cells, steps
		{"demo", "a small network under load, and one burn", 60, 3, 200, 12 * s, nil, 1, demo},
		{"everyday", "dispatchers, teams, broadcasts and absent devices, with no fault", 200, 4, 200, 20 * s, nil, 1, (*builder).everyday},
		{"burn-at-peak", "a burn at peak load while devices and other relays crash", 2000, 20, 2000, 40 * s, nil, 1, burnAtPeak},
		{"burn-in-turn", "every seat of every cell is burned in turn while mail waits whose senders are gone", 100, 2, 100, 30 * s, nil, 1, burnInTurn},

		{"freeze", "3% of devices reach only a burned, hostile relay, past expiry, with restarts and clocks turned back", 200, 4, 100, 110 * s, nil, 1, freeze},
		{"seized-cell", "a cell's devices reach only its three burned, hostile relays, which go on giving receipts", 100, 3, 50, 85 * s, nil, 2, seizedCell},
		{"path-relay", "all three home relays lie; the only honest path is one relay of another cell", 200, 20, 50, 75 * s, nil, 2, pathRelay},
		{"path-mirror", "all three home relays lie; the only honest path is the mirror", 100, 4, 50, 75 * s, nil, 2, pathMirror},
		{"path-neighbours", "all three home relays lie; the only honest path is a chain of four neighbours", 100, 4, 50, 75 * s, nil, 2, pathNeighbours},
		{"via-relay", "a roster is handed to a single relay", 200, 20, 50, 15 * s, nil, 1, viaRelay},
		{"via-devices", "a roster is handed to a relay that reaches only devices, so they must carry it", 100, 4, 50, 70 * s, nil, 1, viaDevices},
		{"lost-root", "the root is lost three times while some devices sleep, and the last one burns a relay", 100, 3, 100, 30 * s, nil, 1, lostRoot},
		{"expiry", "the roster lapses for everyone, devices restart with clocks turned back, and it is renewed", 100, 3, 100, 30 * s, nil, 1, expiry},
		{"clocks", "clocks are wrong by minutes, days and decades, both ways, and are then put right", 100, 3, 100, 30 * s, nil, 1, clocks},

		{"mixed-window", "for three minutes a third of devices and some relays miss a burn, an added cell and a retired one", 200, 4, 100, 200 * s, nil, 2, mixedWindow},
		{"away-and-back", "mailboxes move to a new cell and back, twice, while some devices and relays lag", 150, 2, 100, 60 * s, nil, 1, awayAndBack},
		{"replace-cell", "one roster replaces a whole cell, and later ones add and retire a cell", 150, 3, 150, 40 * s, nil, 1, replaceCell},
		{"hostile", "one relay in every cell is hostile, and senders are destroyed once their mail is saved", 150, 3, 150, 30 * s, modes, 1, hostile},
		{"bad-disks", "a relay of every cell returns with an old disk, then an empty one; then its cellmates are burned", 150, 3, 150, 40 * s, nil, 1, badDisks},
		{"cell-outage", "all three relays of a cell are killed at once, twice", 150, 3, 150, 30 * s, nil, 1, cellOutage},
		{"restore", "senders and recipients are restored from old backups, some twice and some together", 100, 3, 100, 40 * s, nil, 1, restore},
		{"camp", "half the devices lose their uplink and write on; a courier makes two trips, past a burn", 41, 3, 20, 160 * s, nil, 1, camp},
		{"random", "a seeded mix of every fault that the promises cover", 150, 4, 150, 60 * s, nil, 1, random},

		{"one-cell", "the comparison: 256-byte bodies, Zipf senders and recipients, and a fault at 10 s", 2000, 1, 2000, 22 * s, benchFaults, 1, oneCell},
		{"one-cell-ramp", "the same, with the rate rising every 5 s to the one given; a fault comes at the start", 2000, 1, 50000, 60 * s, benchFaults, 1, oneCellRamp},
		{"one-cell-stairs", "the same, in seven equal steps", 2000, 1, 28000, 35 * s, benchFaults, 1, oneCellStairs},
		{"connect-storm", "the same traffic among a quarter of the devices, while the rest all connect at once", 8000, 1, 16000, 50 * s, nil, 1, connectStorm},
		{"running-pairs", "256-byte bodies in a few long conversations", 2000, 1, 2000, 20 * s, nil, 1, runningPairs},
		{"new-pairs", "256-byte bodies, nearly each between a new pair of devices", 2000, 1, 2000, 20 * s, nil, 1, newPairs},
		{"field-links", "links from LTE to 2 s at 30 kbit/s, photos among the texts, and a fault in every cell", 600, 3, 60, 80 * s, relayFaults, 1, fieldLinks},
		{"photo", "photos cross the thinnest link, beside texts, a new roster and a break", 20, 1, 2, 90 * s, nil, 1, photo},
		{"idle", "connected devices with nothing to say", 60, 3, 0, 180 * s, nil, 1, func(*builder) {}},
		{"blocked", "devices that reach no relay and no mirror", 20, 20, 0, 180 * s, nil, 1, blocked},
		{"broadcast", "one device sends a notice to all the others at once", 2001, 3, 0, 5 * s, nil, 1, broadcast},
		{"drain", "a device on a 1 Mbit/s link returns to 10,000 waiting messages", 100, 1, 1000, 50 * s, nil, 1, drain},

		{"field-texts", "couples chat on links from LTE to satellite, and a relay of every cell fails", 200, 3, 50, 40 * s, fieldFaults, 1, fieldTexts},
		{"field-loss", "the same links lose 5% of packets, singly or in fades of 50 ms", 300, 3, 75, 60 * s, nil, 1, fieldLoss},
		{"field-busy", "everyday traffic on the same links, first contacts included", 600, 3, 60, 60 * s, nil, 1, fieldBusy},
		{"full-outbox", "two devices at 64 kbit/s each have 10,000 messages waiting for absent people", 2000, 3, 2000, 100 * s, nil, 1, fullOutbox},
		{"network-change", "every phone's address changes, unannounced, as a text comes or goes", 41, 1, 0, 90 * s, nil, 1, networkChange},
		{"short-break", "phones lose their links for 10 s, unannounced, and a text waits each way", 128, 3, 0, 80 * s, returnFaults, 1, returning(1.0/8, 1)},
		{"long-break", "the same for two minutes", 128, 3, 0, 200 * s, returnFaults, 1, returning(0.6, 1)},
		{"break-backlog", "a break of 10 s, and 200 texts wait each way", 32, 3, 0, 200 * s, returnFaults, 1, returning(1.0/20, 200)},
		{"wakes", "phones regain their links for 1 to 5 s, with a text waiting each way", 256, 3, 0, 100 * s, returnFaults, 1, wakes},
		{"silent-home", "a home relay of idle devices falls silent", 100, 1, 0, 120 * s, nil, 1, silentHome},
		{"team-photo", "a phone on 256 kbit/s posts a text, and then a photo, to everyone else", 13, 3, 0, 30 * s, nil, 1, teamPhoto},
		{"photo-links", "a photo and then a text go up, down and between links from LTE to satellite", 56, 3, 0, 90 * s, []string{"none", "loss", "fall", "shared", "break", "pause", "cut", "withhold", "burn"}, 1, photoLinks},
		{"team-posts", "couples chat on LTE and 3G, and teams are sent photos", 600, 3, 30, 60 * s, []string{"none", "pause", "withhold", "tamper", "drop", "burn"}, 1, teamPosts},
		{"ordinary-day", "devices on LTE write at the pace of 75 texts a day", 200, 3, 0, 300 * s, nil, 1, ordinaryDay},
		{"held-back", "a third of the devices are kept from a newer roster", 600, 3, 30, 120 * s, nil, 1, heldBack},
		{"thin-start", "phones start at 2 s and 2 kbit/s, with mail waiting", 20, 20, 0, 120 * s, nil, 1, thinStart},
		{"thin-roster", "a burn reaches phones at 2 kbit/s with mail waiting, half of them back from a break", 24, 20, 0, 150 * s, nil, 1, thinRoster},
		{"thin-chain", "a burn reaches the end of a chain of four neighbours at 2 kbit/s", 20, 20, 0, 150 * s, []string{"early", "late"}, 1, thinChain},
		{"one-honest", "one relay of 60 passes a burn on to phones at 2 and 30 kbit/s", 40, 20, 0, 110 * s, []string{"silent", "stale", "vouching", "lying"}, 2, oneHonest},

		{"fleet-burn-storm", "a burn; then a cell is replaced as a quarter of the fleet regains its links", 40000, 20, 2000, 70 * s, nil, 1, fleetBurnStorm},
		{"fleet-blackout", "every device is cut off for a minute, through two burns, and all return at once with long texts", 40000, 20, 2000, 130 * s, nil, 1, fleetBlackout},
		{"fleet-mixed-window", "mixed-window on the fleet's links", 40000, 20, 2000, 200 * s, nil, 2, onFleetLinks(mixedWindow)},
		{"fleet-freeze", "freeze on the fleet's links", 40000, 20, 2000, 110 * s, nil, 1, onFleetLinks(freeze)},
		{"fleet-machines", "machines of relays and of devices crash, pause, are cut off and are lost; a whole cell crashes", 40000, 20, 2000, 150 * s, nil, 1, onFleetLinks(machines)},
		{"fleet-burn-everything", "all relays are replaced, one seat of every cell at a time", 40000, 20, 2000, 120 * s, nil, 1, onFleetLinks(burnInTurn)},
		{"backlog", "650 MB of mail waits for absent devices; then a relay is burned and another restarts", 2000, 1, 100, 360 * s, nil, 1, backlog},
		{"headroom", "the whole sector, through a burn", 500000, 40, 25000, 40 * s, nil, 1, headroom},
		{"site-cut", "the whole sector through a burn; then a third of all relays are cut off for 20 s", 500000, 40, 25000, 80 * s, nil, 1, siteCut},
		{"million", "a million devices through a burst of five times the rate, a burn, and the loss of a site for 20 s", 1000000, 100, 10000, 100 * s, nil, 1, million},
		{"big-cell", "one cell with ten times its share of devices and load, through a burn", 20000, 1, 1000, 40 * s, nil, 1, headroom},
	}
}
