package cards

import (
	"crypto/rand"
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func TestAStoreFromBeforeSlotsWereSpreadSpeaksOfThemOnlyWithEveryCellsCards(t *testing.T) {
	cells, _ := rostertest.Cells(rand.Reader, 2)
	type offers = map[roster.Key]wire.RecordsOffered
	own, mate, far := cells[0].Relays[0].Key, cells[0].Relays[1].Key, cells[1].Relays
	old, blank := wire.RecordsOffered{Complete: true}, wire.RecordsOffered{KeepsSlots: true}
	upgraded, having := wire.RecordsOffered{Complete: true, KeepsSlots: true}, wire.RecordsOffered{Complete: true, KeepsSlots: true, HasSlots: true}
	for _, c := range []struct {
		name            string
		heard           offers
		asNew, upgraded bool
	}{
		{"a network starts", offers{mate: blank}, true, false},
		{"the others run 5.0.0", offers{mate: old, far[0].Key: old, far[1].Key: old}, false, false},
		{"one relay of a cell is upgraded", offers{mate: upgraded, far[0].Key: upgraded, far[1].Key: old}, false, false},
		{"two of each cell are", offers{mate: upgraded, far[0].Key: upgraded, far[1].Key: upgraded}, false, true},
		{"one of them has a new store", offers{mate: upgraded, far[0].Key: upgraded, far[1].Key: blank}, false, false},
		{"one in each cell has every slot", offers{mate: having, far[0].Key: having}, true, false},
		{"two of one cell have", offers{far[0].Key: having, far[1].Key: having}, true, true},
	} {
		w := witnesses{offers: c.heard}
		if asNew, upgraded := w.leftOutNoSlot(), w.broughtEverySlot(&roster.Roster{Cells: cells}, own); asNew != c.asNew || upgraded != c.upgraded {
			t.Errorf("%s: a new store has every slot: %v, and an upgraded one: %v", c.name, asNew, upgraded)
		}
	}
}
