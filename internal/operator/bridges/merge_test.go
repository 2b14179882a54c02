package bridges

import (
	"encoding/json"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/platform/gate"
)

func twinOf(t *testing.T, l *Ledger) *Ledger {
	data, err := json.Marshal(l)
	check(t, err)
	twin := new(Ledger)
	check(t, json.Unmarshal(data, twin))
	return twin
}

func TestAnImportLeavesEachBridgeAtTheGateOfItsLastMove(t *testing.T) {
	l := pool(t, 1, 3, 1)
	dealTo(t, l, staffOf(1, 1)...)
	first, second := l.Pool(Reserve)[0].Gate, Gate{"second.test:443", gate.Secret{9}}
	for _, to := range []Gate{second, first} {
		older := twinOf(t, l)
		for host := range l.Bridges {
			_, err := l.Add(host, to, false)
			check(t, err)
		}
		for _, pair := range [][2]*Ledger{{older, l}, {l, older}} {
			merged := twinOf(t, pair[0])
			merged.Merge(twinOf(t, pair[1]))
			for host, b := range merged.Bridges {
				if b.Gate != to || len(b.FormerGates) != 1 {
					t.Errorf("%s was moved to %v, and is listed at %v", host, to, b.Gates())
				}
			}
		}
	}
}

func TestAnImportDealsAgainToANameThatTwoDesksDealtTo(t *testing.T) {
	l, old, next, other := pool(t, 3, 12, 0), phone("amina"), phone("amina"), phone("bilal")
	dealTo(t, l, Wish{Recipient: old}, Wish{Recipient: other})
	second := twinOf(t, l)
	dealTo(t, l, Wish{Recipient: old, Fresh: true})
	dealTo(t, l, Wish{Recipient: old, Only: new(false)})
	dealTo(t, second, Wish{Recipient: next, Joining: true})
	for _, pair := range [][2]*Ledger{{second, l}, {l, second}} {
		merged := twinOf(t, pair[0])
		merged.Merge(twinOf(t, pair[1]))
		if doubted := merged.Names(func(d *Dealt) bool { return d.State == Doubted }); !slices.Equal(doubted, []string{"amina"}) {
			t.Errorf("the deals of %v are doubted", doubted)
		}
		dealTo(t, merged, Wish{Recipient: next})
		if merged.Merge(twinOf(t, pair[1])); merged.People["amina"].Latest().State == Doubted {
			t.Error("a second import of the same ledger doubts the new deal")
		}
	}
}
