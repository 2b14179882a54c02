package check

import (
	"slices"

	"tideline.example/driftwood/internal/lab/workload"
)

// legTime is how long two devices must be together, or a courier online, for mail to have passed.
const legTime = 20 * second

// A camp is who is in it, and the world after each of its changes.
type camp struct {
	members, couriers []int
	contacts          [][]int
	eras              []world
	end               int64
}

// A leg says whether a message can make one part of its way.
type leg func(*world) bool

// campMail checks that a camp carries mail. The promises alone would be kept by mail that waits until the run settles.
func (j *judge) campMail() {
	c := j.newCamp()
	if c == nil {
		return
	}
	for _, d := range j.devices {
		for _, m := range d.sent {
			// A restored device takes no nearby mail until its relays have answered.
			if m.accepted == never || len(d.restores)+len(j.devices[m.to].restores) > 0 {
				continue
			}
			if due := c.due(m); m.received > due {
				j.violate(NotCarried, "%s had a way by %s", j.describe(m), j.when(due))
			}
		}
	}
}

func (j *judge) newCamp() *camp {
	c := &camp{end: min(j.settling, j.end)}
	for _, s := range j.steps {
		switch s.Op {
		case workload.Contacts:
			c.contacts = append(c.contacts, s.DeviceList)
		case workload.Camp:
			c.members = append(c.members, s.DeviceList...)
			if s.Courier {
				c.couriers = append(c.couriers, s.DeviceList...)
			}
		}
	}
	if len(c.members) == 0 {
		return nil
	}
	w, steps := j.newWorld(), j.steps
	for _, w.now = range j.changes() {
		for ; len(steps) > 0 && steps[0].at <= w.now; steps = steps[1:] {
			w.apply(&steps[0])
		}
		c.eras = append(c.eras, *w)
		w.states = slices.Clone(w.states)
	}
	return c
}

// due is when the message has first had a whole way, or never.
func (c *camp) due(m *message) int64 {
	due := c.after(m.accepted, c.together(m.from, m.to))
	holdsCard := slices.ContainsFunc(c.contacts, func(group []int) bool { return slices.Contains(group, m.from) && slices.Contains(group, m.to) })
	for _, courier := range c.couriers {
		if holdsCard {
			due = min(due, c.after(m.accepted, c.together(m.from, courier), online(courier, m.to)))
		}
		due = min(due, c.after(m.saved, c.together(m.to, courier), online(courier), c.together(m.to, courier)))
	}
	return due
}

// after returns when each leg in turn has been open for long enough, or never.
func (c *camp) after(t int64, legs ...leg) int64 {
	if len(legs) == 0 || t == never {
		return t
	}
	for i := range c.eras {
		end := c.end
		if i+1 < len(c.eras) {
			end = min(end, c.eras[i+1].now)
		}
		if !legs[0](&c.eras[i]) || c.eras[i].anyExpiredBy(t+legTime) {
			t = max(t, end)
		} else if t+legTime <= end {
			return c.after(t+legTime, legs[1:]...)
		}
	}
	return never
}

func (w *world) anyExpiredBy(t int64) bool {
	return slices.ContainsFunc(w.rosters, func(p *published) bool { return p.expires <= t })
}

func (c *camp) together(a, b int) leg {
	members := slices.Contains(c.members, a) && slices.Contains(c.members, b)
	return func(w *world) bool { return members && w.linked(a) && w.linked(b) && (w.names(a, b) || w.names(b, a)) }
}

func (w *world) names(device, neighbour int) bool {
	reach := w.states[device].confined
	return reach != nil && slices.Contains(reach.NeighbourList, neighbour)
}

func online(devices ...int) leg {
	return func(w *world) bool {
		return !slices.ContainsFunc(devices, func(n int) bool { return !w.linked(n) || w.states[n].confined != nil })
	}
}
