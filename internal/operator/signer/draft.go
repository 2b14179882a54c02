package signer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/roster"
)

// DefaultValidFor is a roster's life unless Terms say otherwise, or the key record allows less.
const DefaultValidFor = 7 * 24 * time.Hour

// Terms date a roster.
type Terms struct {
	Now      time.Time     // zero: the system's clock
	ValidFor time.Duration // zero: DefaultValidFor, or until the last roster's end if that is later
	// NewClockEpoch makes every device forget the dates of earlier rosters, one of which was wrong.
	NewClockEpoch bool
}

// A Draft is a roster that has passed every check, with what a person should know of it.
type Draft struct {
	Roster   roster.Roster
	Changes  []string
	Carried  []string // earlier rosters' changes, which may not be published
	Warnings []string

	spares []roster.Relay // to note when it is signed
	signed bool           // it describes a roster from the past
}

// A drafter makes the roster that follows the last one.
type drafter struct {
	head  *roster.Record
	last  *roster.Bundle // nil before the first
	log   log            // empty in a succession that has no folder yet
	notes *Signer        // has the notes of spares; nil in a succession

	abandoned uint64            // the highest version that was signed here on a stale base
	forgotten []roster.KeyStart // the spares that were given up here
}

var errNoRoster = errors.New("no roster has been signed here yet: start with 'driftwood-root sign', or 'catch-up' if the folder was restored")

func (d *drafter) lastRoster() *roster.Roster {
	if d.last == nil {
		return new(roster.Roster)
	}
	return d.last.Roster
}

func (d *drafter) nextVersion() uint64 {
	return max(d.lastRoster().Version, d.abandoned, d.head.Generation*roster.Window) + 1
}

// Renew drafts the last roster again, with the next version and new dates.
func (d *drafter) Renew(t Terms) (*Draft, error) {
	if d.last == nil {
		return nil, errNoRoster
	}
	return d.Plan(PlanOf(d.last.Roster), t)
}

// Burn drafts a roster in which the named relays' seats go to others, in order. A cell's name
// stands for its three relays.
func (d *drafter) Burn(names []string, with []roster.Relay, t Terms) (*Draft, error) {
	if d.last == nil {
		return nil, errNoRoster
	}
	plan := PlanOf(d.last.Roster)
	var seats []*roster.Relay
	for _, name := range names {
		named, err := d.seatsNamed(plan, name)
		if err != nil {
			return nil, err
		}
		for _, seat := range named {
			if slices.Contains(seats, seat) {
				return nil, fmt.Errorf("relay %s is named twice", seat.Name)
			}
			seats = append(seats, seat)
		}
	}
	if len(seats) != len(with) {
		return nil, fmt.Errorf("relays to burn: %d; replacements: %d. Give one --with for each relay, in the same order", len(seats), len(with))
	}
	for i, seat := range seats {
		if cell, place, ok := d.last.Roster.Find(with[i].Key); ok {
			return nil, fmt.Errorf("the replacement %s has the key of relay %s: make a new one with 'driftwood-relay init' in an empty folder",
				with[i].Name, d.last.Roster.Cells[cell].Relays[place].Name)
		}
		*seat = with[i]
	}
	return d.Plan(plan, t)
}

func (d *drafter) seatsNamed(plan Plan, name string) ([]*roster.Relay, error) {
	var cellSeats []*roster.Relay
	for _, cell := range plan.Cells {
		for i := range cell.Relays {
			if cell.Relays[i].Name == name {
				return []*roster.Relay{&cell.Relays[i]}, nil
			}
			if cell.Name == name {
				cellSeats = append(cellSeats, &cell.Relays[i])
			}
		}
	}
	if cellSeats != nil {
		return cellSeats, nil
	}
	for _, gone := range slices.Backward(d.last.Roster.Removed) {
		if gone.Name == name {
			return nil, fmt.Errorf("relay %s was already removed, by version %d", name, gone.Version)
		}
	}
	return nil, fmt.Errorf("version %d has no relay or cell named %.64q: 'driftwood-root show' lists them", d.last.Roster.Version, name)
}

// Plan drafts the roster that carries out a plan.
func (d *drafter) Plan(plan Plan, t Terms) (*Draft, error) {
	last := d.lastRoster()
	draft := &Draft{Roster: roster.Roster{
		Network: d.head.Network, Version: d.nextVersion(), ClockEpoch: last.ClockEpoch,
		Mirrors: plan.Mirrors, Enrollers: plan.Enrollers, RetiredEnrollers: plan.RetiredEnrollers, FormerSpares: d.formerSpares(),
		Web: roster.Web{Authority: plan.Authority, Site: plan.Site, Push: roster.TidyPushHosts(plan.PushServices)},
	}}
	next := &draft.Roster
	switch {
	case plan.InnerDoor != nil:
		next.InnerDoor = *plan.InnerDoor
	case len(last.Cells) == 0:
		next.InnerDoor = roster.UsualInnerDoor
	default:
		next.InnerDoor = last.InnerDoor
	}
	next.LettersToMany = *cmp.Or(plan.LettersToMany, new(last.LettersToMany || len(last.Cells) == 0))
	if err := d.date(draft, t); err != nil {
		return nil, err
	}
	redated := d.redated(next.Issued)
	if slices.ContainsFunc(plan.Cells, func(c PlanCell) bool { return cellNamed(last, c.Name) == nil }) {
		next.Issued = redated.DateForNewCells(next.Issued)
	}
	for _, planned := range plan.Cells {
		cell, err := seat(planned, redated, next.Issued)
		if err != nil {
			return nil, err
		}
		next.Cells = append(next.Cells, cell)
	}
	if err := d.checkFresh(plan); err != nil {
		return nil, err
	}
	if err := d.checkKeys(next); err != nil {
		return nil, err
	}
	if err := next.Check(d.head); err != nil {
		return nil, err
	}
	if err := checkEnrollersApart(last, next); err != nil {
		return nil, err
	}
	next.Removed = removed(redated, next, d.head.MaxLife)
	next.NoteFormer(last)
	d.noteLoggedKeys(next)
	next.NoteLineage(last)
	if err := d.checkSpares(next, plan.Spares); err != nil {
		return nil, err
	}
	if err := d.checkSite(next); err != nil {
		return nil, err
	}
	draft.Changes, draft.Carried = next.Changes(last), d.carried()
	if err := d.planSpares(draft, plan.Spares); err != nil {
		return nil, err
	}
	draft.Warnings = append(draft.Warnings, cautions(last, next)...)
	if d.last != nil {
		for _, line := range d.last.UnknownLines() {
			draft.Changes = append(draft.Changes, "- "+line)
			draft.Warnings = append(draft.Warnings, fmt.Sprintf("This signer is too old to know the line %.80q, and drops it. Upgrade it first, unless a burn cannot wait.", line))
		}
	}
	return draft, nil
}

// longestNudge is how far rosters that add cells in quick succession may have moved the date ahead of a right clock.
const longestNudge = 5 * time.Second

func (d *drafter) date(draft *Draft, t Terms) error {
	if t.Now.IsZero() {
		t.Now = time.Now()
	}
	if t.ValidFor < 0 {
		return fmt.Errorf("a roster cannot be valid for %v", t.ValidFor)
	}
	life := cmp.Or(t.ValidFor, min(DefaultValidFor, d.head.MaxLife))
	next, last := &draft.Roster, d.lastRoster()
	next.Issued = t.Now.UTC().Truncate(time.Second)
	if lead := last.Issued.Sub(next.Issued); lead > 0 && lead <= longestNudge {
		next.Issued = last.Issued
	}
	next.Expires = next.Issued.Add(life).Add(time.Second - 1).Truncate(time.Second)
	// A burn must not cut short a roster that was signed to last through a holiday. The end of one
	// that was dated in the future means nothing.
	if t.ValidFor == 0 && last.Expires.After(next.Expires) && !last.Issued.After(next.Issued.Add(roster.ClockSlack)) {
		next.Expires = notAfter(last.Expires, next.Issued.Add(d.head.MaxLife))
	}
	if t.NewClockEpoch {
		next.ClockEpoch++
	}
	switch gap := next.Issued.Sub(last.Issued); {
	case d.last == nil:
	case gap < -roster.ClockSlack && !t.NewClockEpoch:
		return fmt.Errorf("this machine says that it is %s, but version %d is dated %s.\nSet the clock. If that roster's date was the wrong one, discard it with 'driftwood-root catch-up --discard' or, if it was published, add --new-clock-epoch",
			date(next.Issued), last.Version, date(last.Issued))
	case gap < 0:
		draft.Warnings = append(draft.Warnings, fmt.Sprintf("Today's date is before that of version %d, %s. Check the clock.", last.Version, date(last.Issued)))
	case gap > d.head.MaxLife:
		draft.Warnings = append(draft.Warnings, fmt.Sprintf(
			"Version %d is dated %s, long ago. Check the clock and, if this folder was restored, run 'catch-up' first.", last.Version, date(last.Issued)))
	}
	return nil
}

// seat keeps each relay in the seat that it has, whatever the plan's order, because receipts
// name seats.
func seat(planned PlanCell, last *roster.Roster, now time.Time) (roster.Cell, error) {
	cell := roster.Cell{Name: planned.Name}
	if len(planned.Relays) != len(cell.Relays) {
		return cell, fmt.Errorf("cell %.64q must have 3 relays, and has %d", planned.Name, len(planned.Relays))
	}
	if old := cellNamed(last, cell.Name); old != nil {
		cell.Added = old.Added
	} else if len(last.Cells) > 0 {
		cell.Added = now
	}
	copy(cell.Relays[:], planned.Relays)
	for _, relay := range planned.Relays {
		was, seat, ok := last.Find(relay.Key)
		if !ok {
			continue
		}
		if from := last.Cells[was].Name; from != cell.Name {
			return cell, fmt.Errorf("relay %s of cell %s has the key of relay %s of cell %s: a relay needs a new key to join another cell",
				relay.Name, cell.Name, last.Cells[was].Relays[seat].Name, from)
		}
		at := slices.IndexFunc(cell.Relays[:], func(r roster.Relay) bool { return r.Key == relay.Key })
		cell.Relays[at], cell.Relays[seat] = cell.Relays[seat], cell.Relays[at]
	}
	return cell, nil
}

func cellNamed(r *roster.Roster, name string) *roster.Cell {
	if i := slices.IndexFunc(r.Cells, func(c roster.Cell) bool { return c.Name == name }); i >= 0 {
		return &r.Cells[i]
	}
	return nil
}

// leavers returns the relays of a cell that have no seat in the next roster.
func leavers(cell roster.Cell, next *roster.Roster) []roster.Relay {
	gone := slices.Clone(cell.Relays[:])
	if now := cellNamed(next, cell.Name); now != nil {
		for _, stays := range now.Relays {
			gone = slices.DeleteFunc(gone, func(r roster.Relay) bool { return r.Key == stays.Key })
		}
	}
	return gone
}

// removed lists the relays that left within a roster's longest life, oldest first. A full list
// never stops a burn: the oldest that nobody waits for make room, and then the oldest.
func removed(last, next *roster.Roster, maxLife time.Duration) []roster.Removed {
	var list []roster.Removed
	// A gap of more than a roster's longest life more likely means a wrong clock. Removed relays then stay
	// listed, since one that is off the list cannot hand in its mail.
	doubted := next.Issued.Sub(last.Issued) > maxLife
	for _, gone := range last.Removed {
		if doubted || next.Issued.Sub(gone.At) <= maxLife {
			list = append(list, gone)
		}
	}
	earlier := len(list)
	for _, cell := range last.Cells {
		left := leavers(cell, next)
		for _, relay := range left {
			list = append(list, roster.Removed{Relay: relay, Cell: cell.Name, Version: next.Version, At: next.Issued, Awaited: len(left) > 1})
		}
	}
	for ; (&roster.Roster{Cells: next.Cells, Removed: list}).Overfull(); earlier = max(earlier-1, 0) {
		i := max(slices.IndexFunc(list[:earlier], func(r roster.Removed) bool { return !r.Awaited }), 0)
		list = slices.Delete(list, i, i+1)
	}
	return list
}
