package workload

// The workloads in which relays are burned, crash or lie.

func demo(b *builder) {
	b.everyday()
	b.to(0.5, Burn, HomeOf(0).Seat(b.seat))
}

func burnAtPeak(b *builder) {
	b.everyday()
	b.to(0.4, Burn, b.relay(0, 0))
	for cell := 1; cell < b.Cells; cell += 3 {
		at, r := 0.2+0.5*b.chance.Float64(), b.relay(cell, b.chance.IntN(Seats))
		b.to(at, Crash, r)
		b.to(at+0.1, Restart, r)
	}
	for i, devices := range deal(b.draw(0.05), 10) {
		b.do(0.2+0.06*float64(i), CrashDevice, Args{Devices: list(devices...), DownMS: b.chance.Int64N(2000)})
	}
}

func burnInTurn(b *builder) {
	b.couriers(0.1, 0.3, 0.55)
	b.everyday()
	for seat := range Seats {
		for cell := range b.Cells {
			b.do(0.2+0.25*float64(seat), Burn, Args{Relay: new(b.relay(cell, seat)), After: "settled"})
		}
	}
}

// hostile burns the liars of half the cells near the end, and leaves the others to lie while the run settles.
func hostile(b *builder) {
	b.couriers(0.08, 0.2, 0.4, 0.6, 0.75)
	b.everyday()
	modes := []string{b.fault}
	if b.fault == "all" {
		modes = Modes
	}
	b.do(0.05, Renew, Args{}) // so that there is an older roster to offer
	for cell := range b.Cells {
		r := b.relay(cell, cell)
		b.do(0.15, Hostile, Args{Relay: &r, Modes: modes})
		if cell%2 == 1 {
			b.do(0.8, Burn, Args{Relay: &r, Destroy: new(false)})
		}
	}
	b.do(0.5, Renew, Args{})
}

// badDisks ends by burning the two sound relays of each cell, so that mail
// survives only if the damaged one has really been filled again.
func badDisks(b *builder) {
	b.couriers(0.05, 0.15, 0.28, 0.48)
	b.everyday()
	for cell := range b.Cells {
		r := b.relay(cell, 0)
		b.to(0.1, Snapshot, r)
		b.to(0.25, Crash, r)
		b.do(0.3, Restart, Args{Relay: &r, Disk: "old"})
		b.to(0.45, Crash, r)
		b.do(0.5, Restart, Args{Relay: &r, Disk: "empty"})
		b.do(0.7, Burn, Args{Relay: new(b.relay(cell, 1)), After: "settled"})
		b.do(0.85, Burn, Args{Relay: new(b.relay(cell, 2)), After: "settled"})
	}
	b.do(0.6, Renew, Args{}) // "settled" is said of a version, so the burns need one from after the damage
}

func cellOutage(b *builder) {
	b.couriers(0.1, 0.295, 0.5, 0.695)
	b.everyday()
	b.outage(0.3, 0.4, b.cell(0)...)
	b.outage(0.7, 0.72, b.cell(0)...)
}

func (b *builder) outage(from, to float64, relays ...Relay) {
	b.episode(from, Crash, to, Restart, relays...)
}

// episode does something to relays, and undoes it later.
func (b *builder) episode(from float64, do Op, to float64, undo Op, relays ...Relay) {
	for _, r := range relays {
		b.to(from, do, r)
		b.to(to, undo, r)
	}
}

// restore has one group go back twice to the same backup, and another go back together with its partners.
func restore(b *builder) {
	b.talk()
	groups := deal(b.draw(0.2), 4)
	twice, away, left, right := groups[0], groups[1], groups[2], groups[3]
	b.chat(twice, 2)
	b.chat(away, 2)
	for i := range min(len(left), len(right)) {
		b.poisson(0, 1, 2, func(at float64) { b.send(at, left[i], right[i], b.textSize()) })
		b.poisson(0, 1, 2, func(at float64) { b.send(at, right[i], left[i], b.textSize()) })
	}
	for _, group := range groups {
		b.do(0.15, SnapshotDevice, Args{Devices: list(group...)})
	}
	b.to(0.25, Burn, b.relay(0, 0)) // the backups hold an older roster
	b.do(0.3, CrashDevice, Args{Devices: list(twice...), DownMS: 200})
	b.do(0.35, Offline, Args{Devices: list(away...)})
	for _, group := range groups {
		b.do(0.5, RestoreDevice, Args{Devices: list(group...)})
	}
	b.do(0.6, Online, Args{Devices: list(away...)})
	b.do(0.75, RestoreDevice, Args{Devices: list(twice...)})
}
