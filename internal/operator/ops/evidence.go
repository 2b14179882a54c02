package ops

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Evidence is what the network can say of a burn afterwards.
type Evidence struct {
	Removed []roster.Removed // all of one roster
	Devices []DeviceEvidence // in order of name, with the names that have none now

	Total, Held int       // all devices, and those that have held the roster of the burn
	HeldBy      time.Time // by when those did
}

// DeviceEvidence says how a burn touched one device.
type DeviceEvidence struct {
	Device
	HeldBy   time.Time // by when it held the roster of the burn; zero if it is not known to
	Exposure Exposure
}

// Removals returns the relays that the newest removal with this relay's or cell's name took out.
func Removals(r *roster.Roster, name string) ([]roster.Removed, error) {
	named := slices.DeleteFunc(slices.Clone(r.Removed), func(old roster.Removed) bool { return old.Name != name && old.Cell != name })
	if len(named) == 0 {
		return nil, fmt.Errorf("version %d lists no removed relay, and none from a cell, named %q: relays stay listed for a roster's longest life", r.Version, name)
	}
	newest := named[len(named)-1].Version
	return slices.DeleteFunc(named, func(old roster.Removed) bool { return old.Version != newest }), nil
}

// Evidence asks every relay about its devices. With a *QuorumError it returns what it did learn.
func (c Client) Evidence(ctx context.Context, b *roster.Bundle, removed []roster.Removed) (*Evidence, error) {
	census, missed := c.Devices(ctx, b)
	devices := census.Everyone()
	names := make([]string, len(devices))
	for i, d := range devices {
		names[i] = d.Name
	}
	mailboxes, err := c.Mailboxes(ctx, b, names)
	if missed == nil {
		missed = err
	}
	e := c.exposures(census, removed)
	e.Total = census.Total()
	for i := range e.Devices {
		d := &e.Devices[i]
		d.HeldBy = mailboxes[d.Name].HeldBy(removed[0].Version, b.Roster.Version)
		if !d.HeldBy.IsZero() {
			e.Held++
		}
		if d.HeldBy.After(e.HeldBy) {
			e.HeldBy = d.HeldBy
		}
	}
	return e, missed
}

// CountEvidence is Evidence by the relays' own counts. It lists only the cells that can have an exposed mailbox, and no device's time.
func (c Client) CountEvidence(ctx context.Context, b *roster.Bundle, removed []roster.Removed) (*Evidence, error) {
	burn, cells := removed[0], b.Roster.Cells
	counts, missed := c.Count(ctx, b, wire.CensusRequest{Burn: burn.Version})
	older, _ := c.Memory.cellsBefore(b, burn)
	retired := !slices.ContainsFunc(cells, func(cell roster.Cell) bool { return cell.Name == burn.Cell })
	census, err := c.census(ctx, b, func(cell int) ([]string, bool) {
		return nil, retired || cells[cell].Name == burn.Cell || !slices.Contains(older, cells[cell].Name)
	})
	if missed == nil {
		missed = err
	}
	e := c.exposures(census, removed)
	e.Total, e.Held, e.HeldBy = counts.Devices, counts.Held, counts.HeldBy
	return e, missed
}

func (c Client) exposures(census *Census, removed []roster.Removed) *Evidence {
	burn := removed[0]
	sure, possible := c.Memory.cellsBefore(census.Bundle, burn)
	exposed, enrolled := exposure(sure, possible, burn), census.enrolledBefore(burn.Version, slices.Concat(sure, possible))
	e := &Evidence{Removed: removed}
	for _, d := range census.Everyone() {
		found := DeviceEvidence{Device: d, Exposure: exposed(d.Name)}
		if before, known := enrolled(d); known && !before {
			found.Exposure = NotExposed
		} else if !known && found.Exposure == Exposed {
			found.Exposure = ExposedIfEnrolled
		}
		e.Devices = append(e.Devices, found)
	}
	return e
}

// enrolledBefore tells whether a name is older than a roster. Only a relay that had some name before
// that roster can say that another came later, and it takes two, since a liar would hide whom it exposed.
// Their cell must have been one of the name's keepers among all that there may have been then. Any other gets an old card
// only when it becomes one.
func (c *Census) enrolledBefore(version uint64, cells []string) func(Device) (before, known bool) {
	then := withCells(slices.Compact(slices.Sorted(slices.Values(cells))))
	wasThere := make(map[int]bool)
	for _, arrivals := range c.arrivals {
		for _, a := range arrivals {
			wasThere[a.relay] = wasThere[a.relay] || a.since < version
		}
	}
	return func(d Device) (before, known bool) {
		witnesses := 0
		for _, a := range c.arrivals[d.Name] {
			before = before || a.since < version
			if wasThere[a.relay] {
				witnesses++
			}
		}
		kept := slices.ContainsFunc(then.Keepers(d.Name), func(cell int) bool { return then.Cells[cell].Name == d.Cell })
		return before, before || (kept && witnesses >= quorum)
	}
}
