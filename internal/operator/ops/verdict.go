package ops

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A CellState says whether a cell can afford to lose a relay.
type CellState struct {
	Name     string
	Safe     bool // to burn again
	HeldUpBy []Holdup
}

// A Holdup is a relay that keeps a cell from being safe to burn.
type Holdup struct {
	Relay string `json:"relay"`
	Why   string `json:"why"` // follows the relay's name in a sentence

	key roster.Key
}

func (h Holdup) String() string { return h.Relay + " " + h.Why }

// Holdups is HeldUpBy in words. It names the first few, since a new cell may wait for hundreds.
func (c CellState) Holdups() string {
	const named = 6
	var parts []string
	for _, h := range c.HeldUpBy[:min(named, len(c.HeldUpBy))] {
		parts = append(parts, h.String())
	}
	if more := len(c.HeldUpBy) - named; more > 0 {
		parts = append(parts, fmt.Sprintf("%d more relays", more))
	}
	return strings.Join(parts, "; ")
}

// Judge gives the verdicts on what relays say under a roster. It does no I/O and reads no clock.
// A relay that said nothing is down.
func Judge(b *roster.Bundle, said map[roster.Key]wire.Status, now time.Time) *Survey {
	reports := make(map[roster.Key]report, len(said))
	for _, relay := range b.Roster.AllRelays() {
		reports[relay.Key] = report{err: errSilent}
		if status, answered := said[relay.Key]; answered {
			reports[relay.Key] = report{status: &status, holds: *trust.VersionOf(b), at: now}
		}
	}
	s := newSurvey(b, reports, nil)
	s.Taken = now
	return s
}

// Settled reports whether every cell is safe to burn again.
func (s *Survey) Settled() bool {
	return !slices.ContainsFunc(s.Cells, func(c CellState) bool { return !c.Safe })
}

// WriteOff stops waiting for the removed relays, and for the lost stores, that have these names
// or are of these cells. It makes nothing safe to destroy: what only they hold is given up.
func (s *Survey) WriteOff(names []string) error {
	for _, name := range names {
		if err := s.checkNamesakes(name); err != nil {
			return err
		}
		found := false
		for i := range s.Relays {
			relay := &s.Relays[i]
			if relay.Name != name && relay.Cell != name && relay.Key.String() != name {
				continue
			}
			relay.WrittenOff = relay.Removed
			relay.LossWrittenOff = !relay.Status.LostStore.IsZero()
			found = found || relay.WrittenOff || relay.LossWrittenOff
		}
		if !found {
			return fmt.Errorf("version %d lists no removed relay, and none from a cell, named %q: only a relay that was burned or retired, or that says that it lost its store, can be written off",
				s.Bundle.Roster.Version, name)
		}
	}
	s.judge()
	return nil
}

// checkNamesakes keeps one relay's write-off from giving up the mail of another that has its name.
func (s *Survey) checkNamesakes(name string) error {
	var meant []string
	for _, relay := range s.Relays {
		if relay.Name == name && (relay.Removed && !relay.SafeToDestroy && !relay.WrittenOff || relay.lostStore()) {
			meant = append(meant, fmt.Sprintf("\n  %s for %s", relay.Key, relay.Title))
		}
	}
	if len(meant) < 2 {
		return nil
	}
	return fmt.Errorf("%q names more than one relay that may hold mail, so give a key in its place:%s", name, strings.Join(meant, ""))
}

// judge fills in what is safe to destroy and to burn. What it finds of a removed relay's past
// stays true, so it builds on what is filled in already.
//
// Only a relay's own hand-over makes it safe to destroy. Cellmates that look whole prove nothing
// about it, since one of them may have gone back to an older copy of its disk without a sign.
func (s *Survey) judge() {
	r, removed := s.Bundle.Roster, s.RemovedRelays()
	recordsSeated := s.recordsSeated()
	for i, gone := range r.Removed {
		relay := &removed[i]
		saysSo := relay.hasSoundStore() && relay.Status.Settled && relay.Status.Version >= gone.Version
		// Other relays remember that it settled, but it may have found out since then that its store was lost. So
		// their word counts only if it does not answer, or its store is sound.
		witnessed := (relay.Err != nil || relay.hasSoundStore()) && s.handOverWitnessed(gone)
		handedOver := relay.SafeToDestroy || recordsSeated && (saysSo || witnessed)
		relay.SafeToDestroy = handedOver && !s.handsOverAgain(*relay, gone)
		relay.Mended = relay.Mended || s.settledAfter(gone) || s.mendingWitnessed(gone)
	}
	for i, gone := range r.Removed {
		relay := &removed[i]
		relay.Replaced = s.mendedBetween(gone.Cell, gone.Version, math.MaxUint64)
		relay.Awaited = gone.Awaited || s.sharesItsFault(i)
	}
	s.judgeCells()
}

// handsOverAgain reports whether a relay that a former root removed has yet to settle under the
// present one. The former may have been stolen, and have sent its mail to a thief.
func (s *Survey) handsOverAgain(relay RelayState, gone roster.Removed) bool {
	generation := s.Bundle.Roster.Version / roster.Window
	settled := relay.Status.Settled && relay.Status.Version/roster.Window == generation
	return gone.Version/roster.Window < generation && relay.hasSoundStore() && !settled
}

// recordsSeated reports whether all three relays of some cell know who is revoked, and one of each name's keepers
// has its card. Until then the removed relays may be needed: a new store needs two witnesses, and one of a cell's three may lie.
func (s *Survey) recordsSeated() bool {
	whole, short := 0, 0
	for cell := range s.Bundle.Roster.Cells {
		current := slices.DeleteFunc(slices.Clone(s.Seats(cell)), func(relay RelayState) bool { return !relay.Current })
		lacking := slices.ContainsFunc(current, func(relay RelayState) bool { return relay.Status.LacksRecords || relay.Status.LacksCards })
		switch {
		case lacking || len(current) < quorum:
			short++
		case len(current) == len(s.Seats(cell)):
			whole++
		}
	}
	return whole > 0 && short < roster.KeepingCells
}

func (s *Survey) judgeCells() {
	r := s.Bundle.Roster
	exists := make(map[string]bool)
	for _, cell := range r.Cells {
		exists[cell.Name] = true
	}
	s.Cells = make([]CellState, len(r.Cells))
	for i, cell := range r.Cells {
		// A cell that was added takes mailboxes from all the others. After a roster's longest
		// life every relay has seen a roster with the cell in it, or has long been given up.
		added := !cell.Added.IsZero() && r.Issued.Sub(cell.Added) < s.Bundle.Head().MaxLife
		var own, others []Holdup
		for _, relay := range s.Relays {
			why := relay.unsettled()
			switch {
			case why == "" || s.waitsOnlyForWrittenOffStores(relay):
			case relay.Cell == cell.Name:
				own = append(own, Holdup{relay.Name, why, relay.Key})
			case added || !exists[relay.Cell]:
				others = append(others, Holdup{relay.Name, why, relay.Key})
			}
		}
		s.Cells[i] = CellState{Name: cell.Name, Safe: len(own)+len(others) == 0, HeldUpBy: append(own, others...)}
	}
}

// waitsOnlyForWrittenOffStores reports whether a removed relay has handed its mail to owners whose
// former stores the operator has given up. It keeps its copy in case one returns, but holds up no cell.
func (s *Survey) waitsOnlyForWrittenOffStores(relay RelayState) bool {
	stillSought := func(owner RelayState) bool {
		return !owner.Removed && slices.Contains(relay.Status.WaitingFor, owner.Name) && !owner.LossWrittenOff
	}
	return relay.Removed && relay.Current && relay.Status.OnLostStores && !relay.lostStore() && !relay.Status.Copied &&
		!slices.ContainsFunc(s.Relays, stillSought)
}

// sharesItsFault reports whether a relay that was burned alone may hold the only copy of some mail
// all the same. The signer is offline and sees one roster at a time, so it cannot know that a
// cellmate lost its store, or was removed too before the cell had settled.
func (s *Survey) sharesItsFault(i int) bool {
	listed, removed := s.Bundle.Roster.Removed, s.RemovedRelays()
	gone := listed[i]
	for j, other := range listed {
		if j != i && other.Cell == gone.Cell && !removed[j].SafeToDestroy && !s.mendedBetween(gone.Cell, gone.Version, other.Version) {
			return true
		}
	}
	lostToo := func(mate RelayState) bool { return mate.Cell == gone.Cell && !mate.Removed && mate.lostStore() }
	return !removed[i].Replaced && slices.ContainsFunc(s.Relays, lostToo)
}

// mendedBetween reports whether a cell settled after one of two removals, and before the other.
func (s *Survey) mendedBetween(cell string, one, other uint64) bool {
	removed := s.RemovedRelays()
	for i, gone := range s.Bundle.Roster.Removed {
		if gone.Cell == cell && removed[i].Mended && min(one, other) <= gone.Version && gone.Version < max(one, other) {
			return true
		}
	}
	return false
}

// settledAfter reports whether the relay was the last to leave its cell, whose seats are now settled.
func (s *Survey) settledAfter(gone roster.Removed) bool {
	r := s.Bundle.Roster
	cell := slices.IndexFunc(r.Cells, func(c roster.Cell) bool { return c.Name == gone.Cell })
	later := func(other roster.Removed) bool { return other.Cell == gone.Cell && other.Version > gone.Version }
	return cell >= 0 && !slices.ContainsFunc(r.Removed, later) &&
		!slices.ContainsFunc(s.Seats(cell), func(seat RelayState) bool { return seat.unsettled() != "" })
}

// mendingWitnessed reports whether relays remember that the cell settled after this removal.
func (s *Survey) mendingWitnessed(gone roster.Removed) bool {
	removal := wire.Removal{Cell: gone.Cell, Version: gone.Version}
	return s.witnessed(func(relay RelayState) bool { return slices.Contains(relay.Status.Mended, removal) })
}

// handOverWitnessed reports whether relays heard a removed relay say that it was settled. The
// verdict thus outlives the relay.
func (s *Survey) handOverWitnessed(gone roster.Removed) bool {
	return s.witnessed(func(relay RelayState) bool {
		return relay.Current && slices.Contains(relay.Status.HandOvers, wire.HandOver{Relay: gone.Key, Version: gone.Version})
	})
}

// witnessed reports whether two relays of one cell, and so an honest one, say something.
func (s *Survey) witnessed(says func(RelayState) bool) bool {
	for cell := range s.Bundle.Roster.Cells {
		witnesses := 0
		for _, relay := range s.Seats(cell) {
			if says(relay) {
				witnesses++
			}
		}
		if witnesses >= quorum {
			return true
		}
	}
	return false
}

func (r RelayState) hasSoundStore() bool {
	return r.Up && r.Status.LostStore.IsZero() && !r.Status.Copied
}

// lostStore reports a relay that may lack mail which it once confirmed, and which is still sought.
func (r RelayState) lostStore() bool { return !r.Status.LostStore.IsZero() && !r.LossWrittenOff }

// unsettled says why the relay holds up the cells that it may hand mail to, if it does.
func (r RelayState) unsettled() string {
	switch {
	case r.Removed && (!r.Awaited || r.SafeToDestroy || r.WrittenOff):
		return ""
	case !r.Up:
		return r.Silence()
	case r.Status.Copied:
		return "runs on two machines"
	case r.lostStore():
		return "lost its store"
	case !r.Current && r.Status.Version == 0:
		return "holds no roster"
	case !r.Current:
		return fmt.Sprintf("holds another roster (version %d)", r.Status.Version)
	case !r.Removed && !r.Status.Ready:
		return "is catching up"
	case r.Status.Settled:
		return ""
	case r.Status.OnLostStores:
		return "has handed mail only to relays that lost their stores: " + strings.Join(r.Status.WaitingFor, ", ")
	case len(r.Status.WaitingFor) > 0:
		return "waits for " + strings.Join(r.Status.WaitingFor, ", ")
	}
	return "is still handing mail on"
}

// Silence says in words what is wrong with a relay that is not Up.
func (r RelayState) Silence() string {
	if errors.Is(r.Err, ErrNoStatus) {
		return "runs but gives no status (check its disk)"
	}
	return "does not answer"
}

// Gone reports a relay that is still waited for, and does not answer.
func (r RelayState) Gone() bool {
	return r.Awaited && r.Err != nil && !r.SafeToDestroy && !r.WrittenOff
}

// Excused reports a removed relay that was its cell's only fault, and without which the cell has settled.
func (r RelayState) Excused() bool { return r.Removed && !r.Awaited && r.Replaced }

const keepItsDisk = "It has not handed over, so keep its disk, if you have it, while the roster lists it"

// Fate says in words what may be done with a removed relay.
func (r RelayState) Fate() string {
	switch {
	case r.SafeToDestroy:
		return "safe to destroy"
	case r.WrittenOff:
		return "written off, so mail that only it held may be lost"
	case r.Excused() && !r.Up:
		return r.Silence() + ", and is not waited for: its cell has settled without it. " + keepItsDisk
	case r.Excused():
		return "is not waited for: its cell has settled without it. " + keepItsDisk
	case !r.Awaited:
		return "NOT safe to destroy yet: it has not handed over, and the rest of its cell has still to fill its replacement"
	case r.unsettled() == "":
		return "NOT safe to destroy yet: it has handed over, but no whole cell answers that it knows who is revoked"
	}
	return "NOT safe to destroy: it " + r.unsettled()
}

// Losses says what may be lost with the awaited relays that are gone, a paragraph for each cell.
func (s *Survey) Losses() []string {
	var cells []string
	gone := make(map[string][]string)
	for _, relay := range s.RemovedRelays() {
		if relay.Gone() {
			if gone[relay.Cell] == nil {
				cells = append(cells, relay.Cell)
			}
			gone[relay.Cell] = append(gone[relay.Cell], relay.Name)
		}
	}
	var losses []string
	for _, cell := range cells {
		names := strings.Join(gone[cell], ", ")
		if len(gone[cell]) < quorum {
			losses = append(losses, fmt.Sprintf("%s of cell %s is gone without having handed over. "+
				"Every saved message was on two relays, so nothing is lost unless another relay of that cell lied, lost its disk or is gone too.", names, cell))
			continue
		}
		losses = append(losses, fmt.Sprintf("%s of cell %s are gone without having handed over. "+
			"Messages that were saved there and not yet delivered may be lost. Each sender that still runs, or returns, offers its copies again by itself; "+
			"a message whose sender is also gone for good will not arrive. Whoever holds those relays cannot read any message, but can see who wrote to whom.", names, cell))
	}
	return losses
}
