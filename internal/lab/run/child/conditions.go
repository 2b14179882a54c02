package child

import (
	"maps"
	"slices"

	"tideline.example/driftwood/internal/lab/run/plan"
	"tideline.example/driftwood/internal/lab/run/shape"
)

func (p *pack) apply(cue plan.Cue) {
	switch cue.Kind {
	case plan.Watch:
		removed := maps.Clone(*p.removed.Load())
		removed[cue.Addresses[0]] = cue.Name
		p.removed.Store(&removed)
	case plan.Cut, plan.Settle:
		cue.Devices = p.job.Devices
	}
	for _, number := range cue.Devices {
		p.devices[number].apply(cue)
	}
}

func (d *device) apply(cue plan.Cue) {
	d.due.handing.Wait() // sends that come earlier in the workload must not see the change
	d.state.Apply(cue)
	switch cue.Kind {
	case plan.Meet:
		d.contacts = append(d.contacts, cue.Contacts...)
	case plan.Skew:
		d.skew.Store(int64(cue.Span))
	case plan.Hold:
		d.holds = nest(d.holds, cue)
		d.hold.Set(d.holds > 0)
	case plan.Doom:
		d.doom()
	case plan.Settle:
		d.holds = 0
		d.skew.Store(0)
	}
	d.setLink()
	if client, ok := d.client.(*driftwood); ok && cue.Kind == plan.Neighbours {
		client.SetNeighbours(d.neighbours())
	}
}

// nest counts the holds that are in force after a cue.
func nest(holds int, cue plan.Cue) int {
	if cue.On {
		return holds + 1
	}
	return holds - 1
}

// setLink leaves a link that carries packets to the lab's own process.
func (d *device) setLink() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.gone.Load() && d.link.Namespace == nil {
		d.link.Set(shape.Conditions{RTT: d.state.Quality.RTT, Rate: d.state.Quality.Rate, Blocked: d.state.Blocks})
	}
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
