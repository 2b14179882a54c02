package workload

import (
	"math"
	"slices"
)

// The workloads for a whole fleet.

// onFleetLinks runs a workload on the fleet's links, with its teams' posts.
func onFleetLinks(build func(*builder)) func(*builder) {
	return func(b *builder) {
		b.fleetLinks()
		build(b)
		b.teamLife()
	}
}

// fleetLinks gives the devices links from LTE to 30 kbit/s, and then slows one in 100 to 2 kbit/s.
func (b *builder) fleetLinks() {
	b.links(lte, thirdGen, edge, thinnest)
	var starved []int
	for n := b.dispatchers(); n < b.Devices; n += 100 {
		starved = append(starved, n)
	}
	b.do(afterSetUp, Link, Args{Devices: list(starved...), RTTMS: thinnest.rttMS, Kbit: 2})
}

// teamLife adds posts to teams, a tenth of all sends. One post in 20 has a photo.
func (b *builder) teamLife() {
	b.poisson(0, 1, b.rate/10/(teamSize-1), func(at float64) {
		first := b.traffic.IntN(b.people/teamSize) * teamSize
		team, speaker, attachment := numbers(first, first+teamSize), b.traffic.IntN(teamSize), 0
		if b.traffic.IntN(20) == 0 {
			attachment = photoBytes/2 + b.traffic.IntN(photoBytes)
		}
		b.postTo(at, first+speaker, slices.Delete(team, speaker, speaker+1), attachment)
	})
}

func fleetBurnStorm(b *builder) {
	b.fleetLinks()
	b.talk()
	b.teamLife()
	for _, n := range b.traffic.Perm(b.people - b.dispatchers())[:b.portion(0.25)] {
		b.StartOffline = append(b.StartOffline, b.dispatchers()+n)
	}
	b.to(0.25, Burn, b.relay(b.Cells-1, 0))
	b.do(0.6, ReplaceCell, Args{Cell: &Cell{}})
	b.do(0.6, Online, Args{Devices: list(b.StartOffline...)})
}

// fleetBlackout lasts until every device is sweeping, and goes on for P3's minute afterwards.
// Its second burn comes so late that the replacement is filled while everyone returns.
func fleetBlackout(b *builder) {
	const cut, back = 0.05, 0.5
	b.fleetLinks()
	b.talk()
	b.teamLife()
	everyone := Args{Devices: list(b.draw(1)...)}
	b.do(cut, Offline, everyone)
	b.to(0.3, Burn, b.relay(0, 0))
	b.to(back-0.005, Burn, b.relay(b.Cells-1, 1))
	b.do(back, Online, everyone)
	b.longReports(cut, back)
}

// longReports gives 5 to 900 kB to one in twelve of the texts that are written between two shares of the duration.
// It spares posts, and links below 3G, which would need longer than the run lasts.
func (b *builder) longReports(from, to float64) {
	const oneIn, shortest, longest = 12, 5e3, 900e3
	thin := map[int]bool{}
	for _, s := range b.Steps {
		if s.Op == Link && s.Kbit < thirdGen.kbit {
			for _, n := range s.Devices.List {
				thin[n] = true
			}
		}
	}
	for i, s := range b.Steps {
		between := s.T > float64(b.ms(from)) && s.T < float64(b.ms(to))
		if s.Op == Send && s.Post == 0 && between && !thin[s.From] && !thin[s.To] && b.chance.IntN(oneIn) == 0 {
			b.Steps[i].Size = int(shortest * math.Pow(longest/shortest, b.chance.Float64()))
		}
	}
}

// machines fails what one machine would hold: one seat of up to four cells, or a tenth of the devices.
func machines(b *builder) {
	b.couriers(0.05, 0.3, 0.5, 0.845)
	b.everyday()
	machine := func(first, seat int) (relays []Relay) {
		for i := range min(4, b.Cells) {
			relays = append(relays, b.relay((first+i)%b.Cells, seat))
		}
		return relays
	}
	b.outage(0.1, 0.17, machine(0, 0)...)
	b.episode(0.24, Pause, 0.31, Resume, machine(4, 1)...)
	b.episode(0.38, Cut, 0.45, Heal, machine(8, 2)...)
	for _, r := range machine(12, 0) {
		b.to(0.52, Crash, r)
		b.to(0.59, Burn, r)
	}
	tenths := deal(b.draw(0.2), 2)
	b.do(0.66, CrashDevice, Args{Devices: list(tenths[0]...), DownMS: b.ms(0.04)})
	b.do(0.74, Offline, Args{Devices: list(tenths[1]...)})
	b.do(0.79, Online, Args{Devices: list(tenths[1]...)})
	b.outage(0.85, 0.9, b.cell(b.Cells-1)...)
}

// backlog piles up three days' mail, times the scale, in the first 70% of the run.
func backlog(b *builder) {
	const threeDays = 650_000_000 / benchSize // messages
	absent := b.reserve(b.portion(0.1))
	b.StartOffline = absent
	b.talk()
	b.bench(0, 0.7, b.scale*threeDays/(0.7*b.Duration().Seconds()), func() (from, to int) {
		i := b.traffic.IntN(len(absent))
		return (i*teamSize + b.traffic.IntN(teamSize)) % b.people, absent[i]
	})
	b.to(0.78, Burn, b.relay(0, 0))
	b.outage(0.94, 0.941, b.relay(0, 1))
}

func headroom(b *builder) {
	b.talk()
	b.to(0.5, Burn, b.relay(0, 0))
}

// siteCut burns a relay, and later cuts off one seat of every cell, as the loss of a site would.
func siteCut(b *builder) {
	b.talk()
	b.to(0.15, Burn, b.relay(0, 0))
	b.episode(0.5, Cut, 0.75, Heal, b.site(0)...)
}

// site is one seat of every cell.
func (b *builder) site(seat int) (relays []Relay) {
	for cell := range b.Cells {
		relays = append(relays, b.relay(cell, seat))
	}
	return relays
}

// million takes the sector through a burst of five times its rate, a burn, and the loss of a site.
func million(b *builder) {
	b.talk()
	b.talkAt(0.15, 0.2, 4*b.rate)
	b.to(0.35, Burn, b.relay(0, 0))
	b.episode(0.6, Cut, 0.8, Heal, b.site(0)...)
}
