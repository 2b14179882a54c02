package child

import (
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/lab/run/plan"
	"tideline.example/driftwood/internal/lab/run/shape"
)

// conditions are what the workload has done to a device's link.
type conditions struct {
	offline    bool
	rtt        time.Duration
	rate       float64
	confined   bool
	reaches    []string
	neighbours []string
	holds      int
}

func (p *pack) apply(cue plan.Cue) {
	switch cue.Kind {
	case plan.Watch:
		removed := maps.Clone(*p.removed.Load())
		removed[cue.Addresses[0]] = cue.Name
		p.removed.Store(&removed)
	case plan.Cut, plan.Settle:
		p.cut, cue.Devices = cue.Addresses, p.job.Devices
	}
	for _, number := range cue.Devices {
		p.devices[number].apply(cue)
	}
}

func (d *device) apply(cue plan.Cue) {
	d.due.handing.Wait() // sends that come earlier in the workload must not see the change
	switch cue.Kind {
	case plan.Offline:
		d.offline = cue.On
	case plan.Shape:
		d.rtt, d.rate = cue.Span, cue.Rate
	case plan.Confine:
		d.confined, d.reaches = cue.On, cue.Addresses
	case plan.Neighbours:
		d.neighbours = cue.Addresses
	case plan.Skew:
		d.skew.Store(int64(cue.Span))
	case plan.Hold:
		d.holds = nest(d.holds, cue)
		d.hold.Set(d.holds > 0)
	case plan.Doom:
		d.doom()
	case plan.Settle:
		d.conditions = conditions{neighbours: d.neighbours}
		d.skew.Store(0)
	}
	d.setLink()
	if client, ok := d.client.(*driftwood); ok && cue.Kind == plan.Neighbours {
		client.SetNeighbours(d.neighbours)
	}
}

// nest counts the holds that are in force after a cue.
func nest(holds int, cue plan.Cue) int {
	if cue.On {
		return holds + 1
	}
	return holds - 1
}

func (d *device) setLink() {
	c, cut := d.conditions, d.pack.cut
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.gone.Load() {
		return
	}
	d.link.Set(shape.Conditions{RTT: c.rtt, Rate: c.rate, Blocked: func(address string) bool {
		// A neighbour that dials in has already been judged at its own end.
		reached := !c.confined || address == "" || slices.Contains(c.reaches, address) || slices.Contains(c.neighbours, address)
		return c.offline || !reached || slices.Contains(cut, address)
	}})
}

// spared returns a shape.Link's Spared for a device, or for a relay if the number is negative.
func spared(cues []plan.Cue, device int) func(address string) bool {
	return func(address string) bool {
		return !slices.ContainsFunc(cues, func(c plan.Cue) bool {
			switch c.Kind {
			case plan.Offline, plan.Shape, plan.Confine:
				_, listed := slices.BinarySearch(c.Devices, device)
				return listed
			case plan.Cut:
				return Cut(c).Blocked(address)
			}
			return false
		})
	}
}

// Cut returns the conditions of a relay's or an operator's link after a Cut or Settle cue.
func Cut(cue plan.Cue) shape.Conditions {
	return shape.Conditions{Blocked: func(address string) bool { return cue.On || slices.Contains(cue.Addresses, address) }}
}
