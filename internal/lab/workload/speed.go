package workload

// The workloads that measure waits, bytes and power.

// strike applies the chosen fault to a relay, for the rest of the run.
func (b *builder) strike(at float64, r Relay) {
	ops := map[string]Op{"kill": Crash, "pause": Pause, "cut": Cut, "burn": Burn}
	if op, ok := ops[b.fault]; ok {
		b.to(at, op, r)
	} else if b.fault != "none" {
		b.do(at, Hostile, Args{Relay: &r, Modes: []string{b.fault}, KeepLinks: true})
	}
}

func oneCell(b *builder) {
	b.bench(0, 1, b.rate, b.zipfPairs())
	b.strike(10.0/22, b.relay(0, 0))
}

// connectStorm keeps three devices in four away until two fifths of the run have passed.
func connectStorm(b *builder) {
	crowd := b.reserve(b.portion(0.75))
	b.StartOffline = append(b.StartOffline, crowd...)
	b.bench(0, 1, b.rate, b.zipfPairs())
	b.do(0.4, Online, Args{Devices: list(crowd...)})
}

// oneCellRamp rises in finer steps at first, so that it also places a system that is ten times slower.
func oneCellRamp(b *builder) {
	b.climb(0.02, 0.04, 0.06, 0.08, 0.12, 0.2, 0.3, 0.4, 0.5, 0.6, 0.8, 1)
}

// oneCellStairs rises evenly, so that it places a fast system more exactly.
func oneCellStairs(b *builder) { b.climb(1.0/7, 2.0/7, 3.0/7, 4.0/7, 5.0/7, 6.0/7, 1) }

// climb gives each share of the rate an equal time.
func (b *builder) climb(shares ...float64) {
	pair, steps := b.zipfPairs(), float64(len(shares))
	b.strike(0, b.relay(0, 0))
	for i, share := range shares {
		b.bench(float64(i)/steps, float64(i+1)/steps, b.rate*share, pair)
	}
}

// runningPairs gives each of a tenth of the devices one partner.
func runningPairs(b *builder) {
	talkers := b.portion(0.1)
	b.bench(0, 1, b.rate, func() (from, to int) {
		from = b.traffic.IntN(talkers)
		return from, from + talkers
	})
}

func newPairs(b *builder) {
	b.bench(0, 1, b.rate, func() (from, to int) {
		from = b.traffic.IntN(b.Devices)
		return from, b.other(from, 0, b.Devices)
	})
}

func (b *builder) photoSize() int { return 30_000 + b.traffic.IntN(90_000) }

func fieldLinks(b *builder) {
	b.links(lte, thirdGen, edge, thinnest)
	b.talk()
	b.poisson(0, 1, b.rate/200, func(at float64) {
		from := b.other(-1, b.dispatchers(), b.people)
		b.send(at, from, from%b.dispatchers(), b.photoSize())
	})
	for cell := range b.Cells {
		b.strike(0.25, b.relay(cell, 0))
	}
}

// photo has one device send a photo and another receive one. Each takes about
// 45 s of the link, so one that starts again after the break is still late at the end.
func photo(b *builder) {
	const size = 160_000
	thin, ends := b.reserve(2), b.reserve(2)
	b.link(thinnest, thin...)
	b.talk()
	b.chat(thin, 0.2)
	b.send(0.05, thin[0], ends[0], size)
	b.send(0.05, ends[1], thin[1], size)
	b.do(0.2, Renew, Args{})
	b.do(0.4, Offline, Args{Devices: list(thin...)})
	b.do(0.55, Online, Args{Devices: list(thin...)})
}

func blocked(b *builder) {
	b.do(0, Reach, Args{Devices: list(numbers(0, b.Devices)...), Relays: []Relay{}})
}

func broadcast(b *builder) {
	for to := 1; to < b.Devices; to++ {
		b.send(0.2, 0, to, benchSize)
	}
}

func drain(b *builder) {
	b.StartOffline = []int{0}
	b.link(thirdGen, 0)
	const filling = 0.2 // the rest is for the drain, since settling lifts the link's limit
	waiting := b.rate * filling * b.Duration().Seconds()
	for i := range int(waiting) {
		b.send(filling*float64(i)/waiting, b.other(0, 0, b.Devices), 0, benchSize)
	}
	b.do(filling+0.04, Online, Args{Devices: list(0)})
}
