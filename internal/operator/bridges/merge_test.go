package bridges

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/platform/gate"
)

func TestAnImportLeavesEachBridgeAtTheGateOfItsLastMove(t *testing.T) {
	l := pool(t, 1, 3, 1)
	dealTo(t, l, staffOf(1, 1)...)
	first, second := l.Pool(Reserve)[0].Gate, Gate{"second.test:443", gate.Secret{9}}
	for _, to := range []Gate{second, first} {
		older := backupOf(t, l)
		for host := range l.Bridges {
			_, err := l.Add(host, to, false)
			check(t, err)
		}
		for _, pair := range [][2]*Ledger{{older, l}, {l, older}} {
			merged := backupOf(t, pair[0])
			merged.Merge(backupOf(t, pair[1]))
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
	second := backupOf(t, l)
	dealTo(t, l, Wish{Recipient: old, Fresh: true})
	dealTo(t, l, Wish{Recipient: old, Only: new(false)})
	dealTo(t, second, Wish{Recipient: next, Joining: true})
	for _, pair := range [][2]*Ledger{{second, l}, {l, second}} {
		merged := backupOf(t, pair[0])
		merged.Merge(backupOf(t, pair[1]))
		if doubted := merged.Names(func(d *Dealt) bool { return d.State == Doubted }); !slices.Equal(doubted, []string{"amina"}) {
			t.Errorf("the deals of %v are doubted", doubted)
		}
		dealTo(t, merged, Wish{Recipient: next})
		if merged.Merge(backupOf(t, pair[1])); merged.People["amina"].Latest().State == Doubted {
			t.Error("a second import of the same ledger doubts the new deal")
		}
	}
}

func TestAnOldBackupMovesNoBridgeOfARebuiltLedger(t *testing.T) {
	old, rebuilt := pool(t, 1, 1, 0), pool(t, 1, 0, 0)
	host, present := old.Pool(New)[0].Host, Gate{"third.test:443", gate.Secret{8}}
	_, err := old.Add(host, Gate{"second.test:443", gate.Secret{9}}, false)
	check(t, err)
	_, err = rebuilt.Add(host, present, false)
	check(t, err)
	dealTo(t, rebuilt, staffOf(1, 1)...)
	if rebuilt.Merge(old); rebuilt.Bridges[host].Gate != present {
		t.Errorf("it is listed at %v", rebuilt.Bridges[host].Gates())
	}
}

func TestADirectOfRelease3IsDealtAgainThoughAnImportOrAMoveComesFirst(t *testing.T) {
	for name, change := range map[string]func(*Ledger) *Ledger{
		"an import into it": func(l *Ledger) *Ledger { l.Merge(pool(t, 3, 6, 0)); return l },
		"an import from it": func(l *Ledger) *Ledger { next := pool(t, 1, 0, 0); next.Merge(l); return next },
		"a move": func(l *Ledger) *Ledger {
			_, err := l.Add(l.Pool(Team)[0].Host, Gate{"second.test:443", gate.Secret{9}}, false)
			check(t, err)
			return l
		},
	} {
		l, amina := pool(t, 3, 6, 0), phone("amina")
		dealTo(t, l, Wish{Recipient: amina, Only: new(true)})
		dealTo(t, l, Wish{Recipient: amina, Only: new(false)})
		l.Editions, l.People["amina"].Latest().Direct = nil, false
		l = change(l)
		dealTo(t, l, Wish{Recipient: amina})
		if last := l.People["amina"].Latest(); !last.Direct || highestSerial(l.Editions) < last.Serial {
			t.Errorf("after %s, the deal is %+v", name, last)
		}
	}
}
