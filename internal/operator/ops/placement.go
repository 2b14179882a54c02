package ops

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tideline.example/driftwood/roster"
)

// An Exposure says whether a name's mailbox was on a removed relay.
type Exposure uint8

const (
	NotExposed Exposure = iota
	Exposed
	// ExposedIfEnrolled is for a name of that cell, when no relay is left that can tell how old the name is.
	ExposedIfEnrolled
	// MaybeExposed depends on a cell that was new then, or that has been retired since and may have been added since too.
	MaybeExposed
)

// cellsBefore returns the cells that had taken their mailboxes by the time of a removal, by a later roster. A young
// cell may not have: its roster may never have been live, and a relay sets aside what it hands off. Nor does a roster say
// when a cell that it no longer lists was added, so those are only possible.
func cellsBefore(b *roster.Bundle, burn roster.Removed) (sure, young, possible []string) {
	r, sure := b.Roster, []string{burn.Cell}
	for _, cell := range r.Cells {
		if cell.Added.Before(burn.At.Add(-b.Head().MaxLife)) {
			sure = append(sure, cell.Name)
		} else if cell.Added.Before(burn.At) {
			young = append(young, cell.Name)
		}
	}
	for _, old := range r.Removed {
		whole := 0
		for _, other := range r.Removed {
			if other.Cell == old.Cell && other.Version == old.Version {
				whole++
			}
		}
		switch {
		case old.Version == burn.Version:
			sure = append(sure, old.Cell)
		case old.Version > burn.Version && whole == len(roster.Cell{}.Relays):
			possible = append(possible, old.Cell)
		}
	}
	return sure, young, slices.DeleteFunc(possible, func(cell string) bool { return slices.Contains(sure, cell) || slices.Contains(young, cell) })
}

// exposure goes by the placement, in which taking cells away never moves a name out of one that stays.
func exposure(sure, possible []string, burn roster.Removed) func(name string) Exposure {
	fewest, most := withCells(sure), withCells(slices.Concat(sure, possible))
	return func(name string) Exposure {
		switch {
		case most.Cells[most.Home(name)].Name == burn.Cell:
			return Exposed
		case fewest.Cells[fewest.Home(name)].Name == burn.Cell:
			return MaybeExposed
		}
		return NotExposed
	}
}

func withCells(names []string) *roster.Roster {
	r := new(roster.Roster)
	for _, name := range names {
		r.Cells = append(r.Cells, roster.Cell{Name: name})
	}
	return r
}

func cellsFact(burn roster.Removed) string { return fmt.Sprint(burn.Key, ".", burn.Version, ".cells") }

// noteCells keeps the cells before a removal while a roster still tells them all: the sure ones on one line, and
// the young on the next. The caller holds the lock.
func (m *Memory) noteCells(b *roster.Bundle, burn roster.Removed) {
	fact := cellsFact(burn)
	if _, tried := m.facts[fact]; tried || m.Dir == "" {
		return
	}
	if !m.holds(fact, "", false) {
		if sure, young, possible := cellsBefore(b, burn); len(possible) == 0 {
			m.holds(fact, strings.Join(sure, " ")+"\n"+strings.Join(young, " "), true)
		}
	}
}

// cellsBefore goes by the note, if there is one.
func (m *Memory) cellsBefore(b *roster.Bundle, burn roster.Removed) (sure, possible []string) {
	if m != nil && m.Dir != "" {
		note, _ := os.ReadFile(filepath.Join(m.Dir, cellsFact(burn)))
		cells, found := strings.CutPrefix(string(note), noteHeading)
		if sure, young, _ := strings.Cut(cells, "\n"); found && slices.Contains(strings.Fields(sure), burn.Cell) {
			return strings.Fields(sure), strings.Fields(young)
		}
	}
	sure, young, possible := cellsBefore(b, burn)
	return sure, append(young, possible...)
}
