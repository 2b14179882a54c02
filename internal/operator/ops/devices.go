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
	Earlier    bool      // only its former relays saw it, and others that are gone may have seen it since
	Connected  bool
	Release    int // the major one that it was last seen with; 0 if no relay says
	Standing   wire.Standing
}

// StandingInWords is empty for a device that is enrolled.
func (d Device) StandingInWords() string {
	return map[wire.Standing]string{wire.Unadopted: "cut off until it is adopted", wire.Revoked: "revoked", wire.Disputed: "given to two devices, so neither works"}[d.Standing]
}

// A Census lists the enrolled devices.
type Census struct {
	Bundle  *roster.Bundle
	Taken   time.Time
	Copied  []string // the devices that, two relays say, run on two machines
	Devices []Device // in order of name, with those that wait to be adopted
	Former  []Device // the names that have no device now, in order
	Unknown []string // the cells of which fewer than two relays could answer

	Counts *Counts // if set, only some names are listed, and these are the numbers

	arrivals map[string][]arrival
}

// An arrival is the roster under which one relay first had a name.
type arrival struct {
	relay int
	since uint64
}

// A listing is what one relay says of one name.
type listing struct {
	wire.Sighting
	wire.Enrolment
	release int
}

// Everyone lists Devices and Former together, in order of name.
func (c *Census) Everyone() []Device {
	return slices.SortedFunc(slices.Values(slices.Concat(c.Devices, c.Former)), byName)
}

// Devices asks every relay about the devices of its cell. With a *QuorumError it returns what it
// did learn.
func (c Client) Devices(ctx context.Context, b *roster.Bundle) (*Census, error) {
	return c.census(ctx, b, func(int) ([]string, bool) { return nil, true })
}

// census asks each cell about all its devices, or about some names, which must be in order.
func (c Client) census(ctx context.Context, b *roster.Bundle, about func(cell int) (names []string, all bool)) (*Census, error) {
	rosters, targets := newTracker(b), seated(b.Roster)
	lists := make([][]listing, len(targets))
	names, all := make([][]string, len(b.Roster.Cells)), make([]bool, len(b.Roster.Cells))
	for cell := range names {
		names[cell], all[cell] = about(cell)
	}
	step := c.counter(len(targets))
	errs := c.fanOut(ctx, targets, quorumInEachCell(targets), func(ctx context.Context, i int) error {
		defer step(1)
		cell := targets[i].cell
		if !all[cell] && len(names[cell]) == 0 {
			return nil
		}
		return c.visitOwner(ctx, rosters, b, targets[i].Relay, func(s *session) (err error) {
			if all[cell] {
				lists[i], err = s.sightings()
			} else {
				lists[i], err = s.sightingsOf(names[cell])
			}
			return err
		})
	})
	census := &Census{Bundle: b, Taken: time.Now(), arrivals: make(map[string][]arrival)}
	for cell := range b.Roster.Cells {
		var answers [][]listing
		for i := 3 * cell; i < 3*cell+3; i++ {
			if errs[i] == nil {
				answers = append(answers, lists[i])
				for _, item := range lists[i] {
					if b.Roster.Home(item.Name) == cell {
						census.arrivals[item.Name] = append(census.arrivals[item.Name], arrival{i, item.Since})
					}
				}
			}
		}
		if len(answers) < quorum {
			census.Unknown = append(census.Unknown, b.Roster.Cells[cell].Name)
		}
		census.add(cell, answers, rosters.newest().Roster.Version)
	}
	slices.SortFunc(census.Devices, byName)
	slices.SortFunc(census.Former, byName)
	for cell := range b.Roster.Cells {
		census.addEarlier(cell, slices.Concat(lists[3*cell:3*cell+3]...), rosters.newest().Roster.Version)
	}
	return census, checkQuorum(b.Roster, targets, targets, errs)
}

func (s *session) statusWithCards() (*wire.Status, error) {
	status, err := s.status()
	if err == nil && (status.LacksRecords || status.LacksCards) {
		err = errors.New("it has yet to learn who is enrolled")
	}
	return status, err
}

func (s *session) page(request *wire.DevicesRequest, relayClock time.Time) (items []listing, err error) {
	if err := s.conn.Send(request); err != nil {
		return nil, err
	}
	page, err := await[*wire.Devices](s)
	if err != nil {
		return nil, err
	}
	after := request.After
	for i, item := range page.Items {
		if item.Name <= after {
			return nil, errors.New("it lists devices out of order")
		}
		item.Connected = item.IsConnected(relayClock)
		after, items = item.Name, append(items, listing{Sighting: item, Enrolment: page.Enrolments[i]})
		if i < len(page.Releases) {
			items[i].release = page.Releases[i]
		}
	}
	return items, nil
}

func (s *session) sightingsOf(names []string) (all []listing, err error) {
	status, err := s.statusWithCards()
	if err != nil {
		return nil, err
	}
	after := ""
	for batch := range slices.Chunk(names, wire.MaxBatch) {
		items, err := s.page(&wire.DevicesRequest{After: after, Names: batch, All: true}, status.Clock)
		if err != nil {
			return nil, err
		}
		for _, item := range items {
			after, all = item.Name, append(all, item)
		}
		s.progressed()
	}
	return all, nil
}

func (s *session) sightings() ([]listing, error) {
	status, err := s.statusWithCards()
	if err != nil {
		return nil, err
	}
	var all []listing
	for after, credited := "", 0; len(all) <= maxCellDevices; {
		items, err := s.page(&wire.DevicesRequest{After: after, All: true}, status.Clock)
		if err != nil || len(items) == 0 {
			return all, err
		}
		after, all = items[len(items)-1].Name, append(all, items...)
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
func (c *Census) add(cell int, answers [][]listing, newest uint64) {
	r := c.Bundle.Roster
	devices, listings := make(map[string]Device), make(map[string][]wire.Standing)
	copies, releases := make(map[string]int), make(map[string][]int)
	for _, sighting := range slices.Concat(answers...) {
		if roster.CheckName(sighting.Name) != nil || r.Home(sighting.Name) != cell {
			continue
		}
		listings[sighting.Name] = append(listings[sighting.Name], min(sighting.Standing, wire.Disputed))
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
			if sighting.release > 0 {
				releases[d.Name] = append(releases[d.Name], sighting.release)
			}
		}
		devices[d.Name] = d
	}
	for name, d := range devices {
		if said := releases[name]; len(said) > 0 {
			slices.Sort(said)
			d.Release = said[(len(said)-1)/2] // so that one relay cannot hide an old one
		}
		// Of three standings it is the middle one. Of two it is the one nearer to a device that works.
		slices.Sort(listings[name])
		switch d.Standing = listings[name][(len(listings[name])-1)/2]; {
		case len(answers) == 3 && len(listings[name]) < quorum:
		case d.Standing <= wire.Unadopted:
			c.Devices = append(c.Devices, d)
		default:
			c.Former = append(c.Former, Device{Name: d.Name, Cell: d.Cell, Standing: d.Standing})
		}
		if copies[name] >= quorum {
			c.Copied = append(c.Copied, name)
		}
	}
	slices.Sort(c.Copied)
}

// addEarlier takes what one cell's relays say of names whose mailboxes have left it, for the devices that their present
// relays have not heard from. One relay may lie, so it takes the second latest time, and the second newest roster.
func (c *Census) addEarlier(cell int, said []listing, newest uint64) {
	byDevice := make(map[int][]listing)
	for _, item := range said {
		at, found := slices.BinarySearchFunc(c.Devices, Device{Name: item.Name}, byName)
		if found && c.Bundle.Roster.Home(item.Name) != cell && item.Version > 0 && item.Version <= newest && c.Devices[at].Version == 0 {
			byDevice[at] = append(byDevice[at], item)
		}
	}
	for at, items := range byDevice {
		if len(items) < quorum {
			continue
		}
		d := &c.Devices[at]
		slices.SortFunc(items, func(a, b listing) int { return b.Seen.Compare(a.Seen) })
		d.Seen, d.Earlier = items[quorum-1].Seen, true
		slices.SortFunc(items, func(a, b listing) int { return cmp.Compare(b.Version, a.Version) })
		d.Version, d.Confirmed, d.Witnesses = items[quorum-1].Version, items[quorum-1].Version, quorum
	}
}

// FillFrom takes the names of the unknown cells as an earlier census had them, since one relay's word,
// or none, undoes nothing that two have said. None of those counts as connected.
func (c *Census) FillFrom(earlier *Census) {
	all, r := c.Everyone(), c.Bundle.Roster
	if listed := len(all); earlier != nil {
		for _, d := range earlier.Everyone() {
			if d.Cell = r.Cells[r.Home(d.Name)].Name; !c.Knows(d.Cell) {
				if at, found := slices.BinarySearchFunc(all[:listed], d, byName); found {
					all[at] = d
				} else {
					all = append(all, d)
				}
			}
		}
	}
	slices.SortFunc(all, byName)
	c.Devices, c.Former = nil, nil
	for _, d := range all {
		if d.Connected = d.Connected && c.Knows(d.Cell); d.Standing <= wire.Unadopted {
			c.Devices = append(c.Devices, d)
		} else {
			c.Former = append(c.Former, d)
		}
	}
}

// Connected has the names of the listed devices that are. The census may be nil.
func (c *Census) Connected() map[string]bool {
	if c == nil {
		return nil
	}
	names := make(map[string]bool)
	for _, d := range c.Devices {
		names[d.Name] = d.Connected
	}
	return names
}

// Knows reports whether two relays of a cell have answered.
func (c *Census) Knows(cell string) bool { return !slices.Contains(c.Unknown, cell) }

func byName(a, b Device) int { return strings.Compare(a.Name, b.Name) }

// Behind lists the devices that two relays have not seen with this version or a newer one. One
// relay's word is not enough, since a liar would hide the devices that it keeps frozen.
func (c *Census) Behind(version uint64) []Device {
	return slices.DeleteFunc(slices.Clone(c.Devices), func(d Device) bool { return d.Confirmed >= version })
}

// A Share is how many devices were last seen with one version.
type Share = wire.Share

// Adoption counts the devices by version, newest first.
func (c *Census) Adoption() []Share {
	if c.Counts != nil {
		return c.Counts.Shares
	}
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

// Total is the number of devices, listed or not.
func (c *Census) Total() int {
	if c.Counts != nil {
		return c.Counts.Devices
	}
	return len(c.Devices)
}
