package workload

import "slices"

// A storm draws faults at random and keeps them within what the promises cover:
// in each cell only one seat, the weak one, ever lies or loses its disk.
type storm struct {
	*builder
	cells      []*stormCell // those in service
	nextCell   int
	deviceFree []float64 // when each device's last fault ends
}

type stormCell struct {
	number, weak int
	lying        bool
	free         float64 // when its last fault ends
}

const (
	stormFaults = 60
	stormMargin = 0.06 // between two faults of one cell or device, for the first to be carried out
)

func random(b *builder) {
	b.couriers(0.08, 0.25, 0.45, 0.65, 0.85)
	b.talk()
	s := &storm{builder: b, deviceFree: make([]float64, b.people)}
	for range b.Cells {
		s.addCell(0)
	}
	for i := range stormFaults {
		at := 0.05 + 0.8*(float64(i)+b.chance.Float64())/stormFaults
		until := at + 0.01 + 0.12*b.chance.Float64()
		if b.chance.IntN(2) == 0 {
			s.deviceFault(at, until)
		} else if c := pick(b.chance, s.cells); c.free <= at {
			c.free = s.cellFault(c, at, until) + stormMargin
		}
	}
}

func (s *storm) addCell(free float64) {
	s.cells = append(s.cells, &stormCell{number: s.nextCell, weak: s.chance.IntN(Seats), free: free})
	s.nextCell++
}

// cellFault returns when the fault that it drew ends.
func (s *storm) cellFault(c *stormCell, at, until float64) float64 {
	weak, victim := s.relay(c.number, c.weak), s.relay(c.number, s.chance.IntN(Seats))
	if c.lying {
		victim = s.relay(c.number, c.weak+1+s.chance.IntN(Seats-1))
	}
	switch kind := s.chance.IntN(14); {
	case kind == 0:
		s.outage(at, until, victim)
	case kind == 1:
		s.episode(at, Pause, until, Resume, victim)
	case kind == 2:
		s.do(at, Cut, Args{Relay: &victim, CutFrom: pick(s.chance, []string{"all", "relays", "devices"})})
		s.to(until, Heal, victim)
	case kind == 3:
		s.do(at, HoldRoster, Args{Relays: []Relay{victim}, ForMS: s.ms(until - at)})
	case kind == 4 && !c.lying:
		s.to(at, Snapshot, weak)
		s.to((at+until)/2, Crash, weak)
		s.do(until, Restart, Args{Relay: &weak, Disk: pick(s.chance, []string{"old", "empty"})})
	case kind == 5 && !c.lying:
		s.outage(at, until, s.cell(c.number)...)
	case kind <= 8 && !c.lying:
		modes := slices.DeleteFunc(slices.Clone(Modes), func(string) bool { return s.chance.IntN(3) > 0 })
		s.do(at, Hostile, Args{Relay: &weak, Modes: modes})
		c.lying = true
		return at
	case kind <= 10:
		s.do(at, Burn, Args{Relay: &weak, Destroy: new(s.chance.IntN(2) == 0)})
		c.lying = false
		return at
	default:
		s.reshape(c, at)
		return at
	}
	return until
}

// reshape publishes a roster that is not a burn.
func (s *storm) reshape(c *stormCell, at float64) {
	switch kind := s.chance.IntN(5); {
	case kind == 0:
		s.do(at, AddCell, Args{})
		s.addCell(at + stormMargin)
	case kind == 1 && len(s.cells) > 2:
		s.do(at, RetireCell, Args{Cell: &Cell{Number: c.number}})
		s.cells = slices.DeleteFunc(s.cells, func(other *stormCell) bool { return other == c })
	case kind == 2:
		s.do(at, ReplaceCell, Args{Cell: &Cell{Number: c.number}})
		c.lying = false
	case kind == 3:
		s.do(at, LoseRoot, Args{})
	default:
		s.do(at, Renew, Args{})
	}
}

func (s *storm) deviceFault(at, until float64) {
	free := slices.DeleteFunc(s.draw(0.05), func(n int) bool { return s.deviceFree[n] > at })
	for _, n := range free {
		s.deviceFree[n] = until + stormMargin
	}
	devices := list(free...)
	start := func(op Op, a Args, undo Op) {
		a.Devices = devices
		s.do(at, op, a)
		if undo != "" {
			s.do(until, undo, Args{Devices: devices})
		}
	}
	switch s.chance.IntN(7) {
	case 0:
		start(Offline, Args{}, Online)
	case 1:
		start(CrashDevice, Args{DownMS: s.ms(until - at)}, "")
	case 2:
		start(SnapshotDevice, Args{}, RestoreDevice)
	case 3:
		start(HoldRoster, Args{ForMS: s.ms(until - at)}, "")
	case 4:
		start(Clock, Args{OffsetMS: pick(s.chance, []int64{-dayMS, -hourMS, hourMS, dayMS})}, Clock)
	case 5:
		start(Link, Args{RTTMS: edge.rttMS, Kbit: edge.kbit}, Link)
	case 6:
		// A cell that has been there from the start, or for a while, is sure to be running.
		if c := pick(s.chance, s.cells); c.free <= at {
			start(Reach, Args{Relays: []Relay{s.relay(c.number, s.chance.IntN(Seats))}, Mirror: new(s.chance.IntN(2) == 0)}, Reach)
		}
	}
}
