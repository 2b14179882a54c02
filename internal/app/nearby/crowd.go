package nearby

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	maxMembers    = 512
	maxStrangers  = 128
	maxNeighbours = 8                // that have a link at one time
	allTurns      = 32 * time.Second // in which each stranger gets its link
	forgetAfter   = 5 * round        // Wi-Fi loses many multicast packets
)

// A crowd is the devices that have been heard lately. Members and strangers have room of their own, so no
// number of junk adverts displaces a member. Those that may hold another roster get a link a few at a time,
// by turns, since any one of them may be the only device with the newest, or even of the same network.
type crowd struct {
	line []*device // in the order of their turns
}

type device struct {
	Sighting
	instance     string
	named, heard time.Time // when that name was first and last heard
}

// hear reports whether the sighting is news.
func (c *crowd) hear(self Self, instance, address string, now time.Time) bool {
	if at := slices.IndexFunc(c.line, func(d *device) bool { return d.Address == address && d.instance == instance }); at >= 0 {
		c.line[at].heard = now
		return false
	}
	heard := &device{self.Read(instance, address), instance, now, now}
	var alike []int
	for at, d := range c.line {
		if d.InCamp != heard.InCamp {
			continue
		}
		if d.Address == address {
			c.line[at] = heard
			return true
		}
		alike = append(alike, at)
	}
	if len(alike) >= maxMembers || (!heard.InCamp && len(alike) >= maxStrangers) {
		// Those who answer last must get a place as often as those who answer first.
		at := alike[maxNeighbours+rand.N(len(alike)-maxNeighbours)]
		c.line = slices.Delete(c.line, at, at+1)
	}
	c.line = append(c.line, heard)
	return true
}

// reread is for a device whose camp or roster has changed.
func (c *crowd) reread(self Self) {
	for _, d := range c.line {
		d.Sighting = self.Read(d.instance, d.Address)
	}
}

func (c *crowd) those(wanted func(*device) bool) []*device {
	return slices.DeleteFunc(slices.Clone(c.line), func(d *device) bool { return !wanted(d) })
}

func (d *device) isMember() bool  { return d.InCamp }
func (d *device) needsLink() bool { return !d.SameRoster }

// endTurn forgets the silent, and returns the length of the next turn.
func (c *crowd) endTurn(now time.Time) time.Duration {
	c.line = c.those(func(d *device) bool { return now.Sub(d.heard) < forgetAfter })
	waiting := c.those((*device).needsLink)
	if len(waiting) > maxNeighbours {
		next := slices.Index(c.line, waiting[maxNeighbours])
		c.line = slices.Concat(c.line[next:], c.line[:next])
	}
	turns := (min(len(waiting), maxStrangers) + maxNeighbours - 1) / maxNeighbours
	return allTurns / time.Duration(max(turns, 4))
}

func (c *crowd) found() (found Found) {
	waiting := c.those((*device).needsLink)
	for _, d := range waiting[:min(len(waiting), maxNeighbours)] {
		found.Neighbours = append(found.Neighbours, d.Address)
	}
	slices.Sort(found.Neighbours)
	members := c.those((*device).isMember)
	slices.SortStableFunc(members, func(a, b *device) int { return b.named.Compare(a.named) })
	for _, d := range members {
		found.Members = append(found.Members, d.Member)
	}
	return found
}
