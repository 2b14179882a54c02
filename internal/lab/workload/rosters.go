package workload

import "slices"

// The workloads that test how rosters spread, expire and move mailboxes.

var freezes = []string{"freeze"}

// freeze gives the victims a roster that runs out 70 s after the burn, so that
// they have 60 s to warn, and 10 s more in which nothing may be shown as saved.
func freeze(b *builder) {
	victims := b.reserve(max(4, b.portion(0.03)))
	b.everyday()
	b.chat(victims, 0.5)
	liar := Relay{Name: "liar"}
	b.do(0.01, Renew, Args{TTLMS: b.ms(0.73)})
	b.do(0.07, Hostile, Args{Relay: new(HomeOf(victims[0]).Seat(b.seat)), Modes: freezes, As: liar.Name})
	b.do(0.08, Reach, Args{Devices: list(victims...), Relays: []Relay{liar}})
	b.do(0.1, Burn, Args{Relay: &liar, Destroy: new(false)})
	// The first hand is left alone. The next turns its clocks back before expiry, and the
	// others restart after it, the last with its clocks turned back too.
	hands := deal(victims, 4)
	b.do(0.5, Clock, Args{Devices: list(hands[1]...), OffsetMS: -hourMS})
	b.do(0.79, Clock, Args{Devices: list(hands[3]...), OffsetMS: -hourMS})
	b.do(0.8, CrashDevice, Args{Devices: list(slices.Concat(hands[2], hands[3])...), DownMS: 500})
	b.do(0.9, Reach, Args{Devices: list(victims...)})
}

const (
	hourMS = 3600 * 1000
	dayMS  = 24 * hourMS
)

// seize makes all of a cell's relays freeze, and burns them while they keep running.
func (b *builder) seize(cell Cell) (liars []Relay) {
	for seat, name := range []string{"first", "second", "third"} {
		liar := Relay{Name: name}
		b.do(0.02, Hostile, Args{Relay: new(cell.Seat(seat)), Modes: freezes, As: name})
		b.do(0.1, Burn, Args{Relay: &liar, Destroy: new(false)})
		liars = append(liars, liar)
	}
	return liars
}

// seizedCell has devices write to absent ones of their own cell, for whom only receipts of burned relays could show "saved".
func seizedCell(b *builder) {
	b.StartOffline = b.reserve(b.portion(0.4))
	b.poisson(0, 1, b.rate, func(at float64) {
		from := b.traffic.IntN(b.people)
		b.send(at, from, b.other(from, 0, b.Devices), b.textSize())
	})
	b.do(0.05, Reach, Args{Devices: Devices{Cell: &Cell{}}, Relays: b.seize(Cell{})})
}

func pathRelay(b *builder) {
	b.talk()
	honest := b.relay(1+b.chance.IntN(b.Cells-1), b.chance.IntN(Seats))
	b.do(0.05, Reach, Args{Devices: Devices{Cell: &Cell{}}, Relays: append(b.seize(Cell{}), honest)})
}

func pathMirror(b *builder) {
	b.talk()
	b.do(0.05, Reach, Args{Devices: Devices{Cell: &Cell{}}, Relays: b.seize(Cell{}), Mirror: new(true)})
}

// pathNeighbours leaves only the last of the chain its other links.
func pathNeighbours(b *builder) {
	chain := b.reserve(5)
	b.talk()
	b.chat(chain[:1], 0.5)
	liars := b.seize(HomeOf(chain[0]))
	for i, n := range chain[:len(chain)-1] {
		b.do(0.05, Reach, Args{Devices: list(n), Relays: liars, Neighbours: list(chain[i+1])})
	}
}

// hideMirror leaves every device all the relays but no mirror, which copies any roster that a relay has.
func (b *builder) hideMirror(at float64) {
	var relays []Relay
	for cell := range b.Cells {
		relays = append(relays, b.cell(cell)...)
	}
	b.do(at, Reach, Args{Devices: list(numbers(0, b.Devices)...), Relays: relays})
}

func viaRelay(b *builder) {
	b.talk()
	b.hideMirror(0.2)
	b.do(0.3, Burn, Args{Relay: new(b.relay(0, 0)), Via: []Relay{b.relay(b.Cells-1, 1)}})
}

func viaDevices(b *builder) {
	b.talk()
	b.hideMirror(0.02)
	only := HomeOf(0).Seat(b.seat)
	b.do(0.03, Cut, Args{Relay: &only, CutFrom: "relays"})
	b.do(0.07, Renew, Args{Via: []Relay{only}})
}

func lostRoot(b *builder) {
	sleepers := b.reserve(b.portion(0.1))
	b.everyday()
	b.chat(sleepers, 0.5)
	b.do(0.1, Offline, Args{Devices: list(sleepers...)})
	for _, at := range []float64{0.2, 0.35, 0.5} {
		b.do(at, LoseRoot, Args{})
	}
	b.do(0.55, CrashDevice, Args{Devices: list(b.draw(0.1)...), DownMS: 200})
	b.to(0.65, Burn, b.relay(0, 0))
	b.do(0.8, Online, Args{Devices: list(sleepers...)})
}

func expiry(b *builder) {
	b.everyday()
	b.do(0.05, Renew, Args{TTLMS: b.ms(0.35)})
	hands := deal(b.draw(0.3), 3)
	b.do(0.25, Clock, Args{Devices: list(hands[0]...), OffsetMS: -hourMS})
	b.do(0.5, Clock, Args{Devices: list(hands[1]...), OffsetMS: -dayMS})
	b.do(0.55, CrashDevice, Args{Devices: list(slices.Concat(hands...)...), DownMS: 200})
	b.do(0.75, Renew, Args{})
}

func clocks(b *builder) {
	b.everyday()
	offsets := []int64{-5 * 60_000, 5 * 60_000, -3 * dayMS, 3 * dayMS, 30 * dayMS, -50 * 365 * dayMS, 70 * 365 * dayMS}
	wrong := b.draw(0.35)
	for i, devices := range deal(wrong, len(offsets)) {
		b.do(0.1, Clock, Args{Devices: list(devices...), OffsetMS: offsets[i]})
	}
	b.do(0.3, CrashDevice, Args{Devices: list(deal(wrong, 2)[0]...), DownMS: 200})
	b.to(0.45, Burn, b.relay(0, 0))
	b.do(0.6, Clock, Args{Devices: list(wrong...)})
	b.do(0.7, Renew, Args{})
}

// laggards returns a relay of every second cell, and a second one of the last cell.
func (b *builder) laggards() []Relay {
	relays := []Relay{b.relay(b.Cells-1, 2)}
	for cell := b.Cells - 1; cell >= 0; cell -= 2 {
		relays = append(relays, b.relay(cell, 1))
	}
	return relays
}

func mixedWindow(b *builder) {
	b.couriers(0.03, 0.12, 0.31, 0.51, 0.8)
	b.everyday()
	b.do(0.05, HoldRoster, Args{Devices: list(b.draw(1.0 / 3)...), Relays: b.laggards(), ForMS: b.ms(0.9)})
	b.to(0.1, Burn, b.relay(0, 0))
	b.do(0.3, AddCell, Args{})
	b.do(0.5, RetireCell, Args{Cell: &Cell{Number: 1}})
}

// awayAndBack has one group miss the move away, and another miss the move back.
func awayAndBack(b *builder) {
	b.couriers(0.05, 0.17, 0.32, 0.57, 0.68)
	b.everyday()
	hands := deal(b.draw(0.5), 2)
	for round, at := range []float64{0.15, 0.55} {
		b.do(at-0.02, HoldRoster, Args{Devices: list(hands[round]...), Relays: []Relay{b.relay(0, round)}, ForMS: b.ms(0.3)})
		b.do(at, AddCell, Args{})
		b.do(at+0.1, HoldRoster, Args{Devices: list(hands[1-round]...), Relays: []Relay{b.relay(b.Cells-1, 2)}, ForMS: b.ms(0.2)})
		b.do(at+0.15, RetireCell, Args{Cell: &Cell{Number: b.Cells + round}})
	}
}

func replaceCell(b *builder) {
	b.couriers(0.1, 0.2, 0.45, 0.7)
	b.everyday()
	b.do(0.2, ReplaceCell, Args{Cell: &Cell{}})
	b.do(0.45, AddCell, Args{})
	b.do(0.7, RetireCell, Args{Cell: &Cell{Number: b.Cells - 1}})
}
