package cards

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// A roster lists a removed relay only for a while. The relay in the first seat may have replaced one that
// it lists no more, and then lacks revocations that a lone cellmate could hide.
func TestOneCellmateCannotFillAStoreWhosePredecessorIsNoLongerListed(t *testing.T) {
	cells, _ := rostertest.Cells(rand.Reader, 2)
	first := &roster.Roster{Cells: cells}
	predecessor, _ := rostertest.NewRelay(rand.Reader, "old")
	later := &roster.Roster{Cells: cells}
	later.NoteFormer(&roster.Roster{Cells: cells, Removed: []roster.Removed{{Relay: predecessor, Cell: cells[0].Name}}})

	leftAt := time.Unix(1_800_000_000, 0)
	var leavers [2]roster.Relay
	withLeavers := *later
	for i := range leavers {
		leavers[i], _ = rostertest.NewRelay(rand.Reader, fmt.Sprint("leaver", i))
		withLeavers.Removed = append(withLeavers.Removed, roster.Removed{Relay: leavers[i], Cell: cells[1].Name, At: leftAt})
	}
	newCell := withLeavers
	newCell.Cells = slices.Clone(cells)
	newCell.Cells[0].Added = leftAt

	alone, gapped := *later, newCell
	alone.Cells = cells[:1]
	gapped.Removed = append(slices.Clone(newCell.Removed), roster.Removed{Relay: predecessor, Cell: cells[1].Name, Version: 9, At: leftAt})
	gapped.Removed[0].Awaited, gapped.Removed[1].Awaited = true, true

	sameDate := newCell
	sameDate.Removed = append(slices.Clone(newCell.Removed), roster.Removed{Relay: predecessor, Cell: cells[1].Name, Version: 9, At: leftAt})

	type offers = map[roster.Key]wire.RecordsOffered
	mate, otherMate, outsiders := cells[0].Relays[1].Key, cells[0].Relays[2].Key, cells[1].Relays
	vouches, blank := wire.RecordsOffered{Complete: true}, wire.RecordsOffered{}
	for _, c := range []struct {
		name   string
		roster *roster.Roster
		heard  witnesses
		want   bool
	}{
		{"a network starts with a relay down", first, witnesses{offers: offers{mate: blank}}, true},
		{"one cellmate vouches", later, witnesses{offers: offers{mate: vouches}}, false},
		{"one cellmate says that it is new", later, witnesses{offers: offers{mate: blank}}, false},
		{"both cellmates are new", later, witnesses{offers: offers{mate: blank, otherMate: blank}}, false},
		{"both cellmates vouch", later, witnesses{offers: offers{mate: vouches, otherMate: vouches}}, true},
		{"one vouches and one is new", later, witnesses{offers: offers{mate: vouches, otherMate: blank}}, false},
		{"and there is no other cell", &alone, witnesses{offers: offers{mate: vouches, otherMate: blank}}, false},
		{"awaited relays vouch, and those that left after them may be dropped", &gapped, witnesses{offers: offers{leavers[0].Key: vouches, leavers[1].Key: vouches}}, false},
		{"another cell vouches", later, witnesses{offers: offers{outsiders[0].Key: vouches, outsiders[1].Key: vouches}}, true},
		{"relays vouch that may have left sooner", &withLeavers, witnesses{offers: offers{leavers[0].Key: vouches, leavers[1].Key: vouches}}, false},
		{"relays vouch that left as the cell was added", &newCell, witnesses{offers: offers{leavers[0].Key: vouches, leavers[1].Key: vouches}}, true},
		{"a later roster has the same date", &sameDate, witnesses{offers: offers{leavers[0].Key: vouches, leavers[1].Key: vouches}}, false},
		{"a desk has offered", later, witnesses{desk: true}, true},
	} {
		if got := c.heard.suffice(c.roster, 0, false); got != c.want {
			t.Errorf("%s: the store counts as complete: %v, want %v", c.name, got, c.want)
		}
	}
	survivor := witnesses{offers: offers{mate: vouches, otherMate: blank}}
	if !survivor.suffice(&alone, 0, true) || survivor.suffice(later, 0, true) {
		t.Error("two lost stores must go by the third if there is no other cell, and must wait for one that is silent")
	}
	survivor.offers[outsiders[0].Key], survivor.offers[outsiders[1].Key] = blank, blank
	if survivor.suffice(later, 0, true) {
		t.Error("they do not wait for the last relay of another cell")
	}
	survivor.offers[outsiders[2].Key] = blank
	if !survivor.suffice(later, 0, true) || survivor.suffice(&withLeavers, 0, true) {
		t.Error("they must go by the third once the other cell, and those that have left it, have nothing more to tell")
	}
}
