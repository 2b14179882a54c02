package ops

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// maxCellDevices bounds what one relay can make an operator's machine hold.
const maxCellDevices = 1 << 20

// A Device is what its home relays remember of a device.
type Device struct {
	Name, Cell string
	Version    uint64    // the newest roster that it was seen with; 0 if it is unheard from
	Witnesses  int       // how many relays saw it with that roster
	Confirmed  uint64    // the newest that two relays, and so an honest one, saw it reach
	Seen       time.Time // zero if it is unheard from
	Connected  bool
}

// A Census lists the enrolled devices.
type Census struct {
	Bundle  *roster.Bundle
	Taken   time.Time
	Copied  []string // the devices that, two relays say, run on two machines
	Devices []Device // in order of name
	Unknown []string // the cells of which fewer than two relays answered
}

// Devices asks every relay about the devices of its cell. With a *QuorumError it returns what it
// did learn.
func (c Client) Devices(ctx context.Context, b *roster.Bundle) (*Census, error) {
	rosters, targets := newTracker(b), seated(b.Roster)
	lists := make([][]wire.Sighting, len(targets))
	step := c.counter(len(targets))
	errs := c.fanOut(ctx, targets, quorumInEachCell(targets), func(ctx context.Context, i int) error {
		defer step(1)
		return c.visitUnder(ctx, rosters, b, targets[i].Relay, func(s *session) (err error) {
			lists[i], err = s.sightings()
			return err
		})
	})
	census := &Census{Bundle: b, Taken: time.Now()}
	for cell := range b.Roster.Cells {
		var answers [][]wire.Sighting
		for i := 3 * cell; i < 3*cell+3; i++ {
			if errs[i] == nil {
				answers = append(answers, lists[i])
			}
		}
		if len(answers) < quorum {
			census.Unknown = append(census.Unknown, b.Roster.Cells[cell].Name)
		}
		census.add(cell, answers, rosters.newest().Roster.Version)
	}
	slices.SortFunc(census.Devices, byName)
	return census, checkQuorum(b.Roster, targets, targets, errs)
}

func (s *session) sightings() ([]wire.Sighting, error) {
	var all []wire.Sighting
	for after, credited := "", 0; len(all) <= maxCellDevices; {
		if err := s.conn.Send(&wire.DevicesRequest{After: after}); err != nil {
			return nil, err
		}
		page, err := await[*wire.Devices](s)
		if err != nil || len(page.Items) == 0 {
			return all, err
		}
		for _, item := range page.Items {
			if item.Name <= after {
				return nil, errors.New("it lists devices out of order")
			}
			after, all = item.Name, append(all, item)
		}
		// Pages of one name each would otherwise buy a relay all the time that it wants.
		if len(all)-credited >= wire.MaxBatch/4 {
			credited = len(all)
			s.progressed()
		}
	}
	return nil, errors.New("it lists more devices than a cell can have")
}

// add merges what the relays of one cell say. A name that only one of three lists is left out,
// so a liar cannot invent devices, and neither can it report a roster that does not exist.
func (c *Census) add(cell int, answers [][]wire.Sighting, newest uint64) {
	r := c.Bundle.Roster
	devices, listings := make(map[string]Device), make(map[string]int)
	copies := make(map[string]int)
	for _, sighting := range slices.Concat(answers...) {
		if roster.CheckName(sighting.Name) != nil || r.Home(sighting.Name) != cell {
			continue
		}
		listings[sighting.Name]++
		if sighting.Copied {
			copies[sighting.Name]++
		}
		d := devices[sighting.Name]
		d.Name, d.Cell = sighting.Name, r.Cells[cell].Name
		if sighting.Version > 0 && sighting.Version <= newest {
			d.Confirmed = max(d.Confirmed, min(d.Version, sighting.Version))
			if sighting.Version > d.Version {
				d.Version, d.Witnesses = sighting.Version, 0
			}
			if sighting.Version == d.Version {
				d.Witnesses++
			}
			if sighting.Seen.After(c.Taken) {
				sighting.Seen = c.Taken.UTC().Truncate(time.Second)
			}
			if sighting.Seen.After(d.Seen) {
				d.Seen = sighting.Seen
			}
			d.Connected = d.Connected || sighting.Connected
		}
		devices[d.Name] = d
	}
	for name, d := range devices {
		if len(answers) < 3 || listings[name] >= quorum {
			c.Devices = append(c.Devices, d)
		}
		if copies[name] >= quorum {
			c.Copied = append(c.Copied, name)
		}
	}
	slices.Sort(c.Copied)
}

// FillFrom adds, as an earlier census had them, the devices of the unknown cells that this one
// lacks. A device that can't be asked about has not left.
func (c *Census) FillFrom(earlier *Census) {
	if earlier == nil || len(c.Unknown) == 0 {
		return
	}
	r, listed := c.Bundle.Roster, c.Devices
	for _, d := range earlier.Devices {
		d.Cell, d.Connected = r.Cells[r.Home(d.Name)].Name, false
		if _, found := slices.BinarySearchFunc(listed, d, byName); !found && slices.Contains(c.Unknown, d.Cell) {
			c.Devices = append(c.Devices, d)
		}
	}
	slices.SortFunc(c.Devices, byName)
}

func byName(a, b Device) int { return strings.Compare(a.Name, b.Name) }

// Behind lists the devices that two relays have not seen with this version or a newer one. One
// relay's word is not enough, since a liar would hide the devices that it keeps frozen.
func (c *Census) Behind(version uint64) []Device {
	return slices.DeleteFunc(slices.Clone(c.Devices), func(d Device) bool { return d.Confirmed >= version })
}

// A Share is how many devices were last seen with one version. Version 0 is the unheard from.
type Share struct {
	Version            uint64
	Devices, Connected int
}

// Adoption counts the devices by version, newest first.
func (c *Census) Adoption() []Share {
	shares := make(map[uint64]Share)
	for _, d := range c.Devices {
		share := shares[d.Version]
		share.Version = d.Version
		share.Devices++
		if d.Connected {
			share.Connected++
		}
		shares[d.Version] = share
	}
	return slices.SortedFunc(maps.Values(shares), func(a, b Share) int { return cmp.Compare(b.Version, a.Version) })
}
