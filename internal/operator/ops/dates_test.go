package ops

import (
	"crypto/rand"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func oneCell() (*rostertest.Authority, *roster.Bundle) {
	root, r := rostertest.New(rand.Reader, "tideline"), roster.Roster{Issued: rostertest.Epoch}
	r.Cells, _ = rostertest.Cells(rand.Reader, 1)
	return root, root.Sign(r)
}

func TestARosterAheadOfMostRelaysClocksRaisesAnAlarm(t *testing.T) {
	_, b := oneCell()
	for slow, alarmed := range []bool{false, false, true, true} {
		said := make(map[roster.Key]wire.Status)
		for i, relay := range b.Roster.Cells[0].Relays {
			status := wire.Status{Version: 1, Clock: b.Roster.Issued}
			if i < slow {
				status.Clock = status.Clock.AddDate(0, 0, -5)
			}
			said[relay.Key] = status
		}
		if alarms := strings.Join(Judge(b, said, b.Roster.Issued).Alarms(), " "); strings.Contains(alarms, "in the future") != alarmed {
			t.Errorf("with %d clocks before its date: %q", slow, alarms)
		}
	}
}

func TestNoRemovedRelayIsDroppedBeforeItsTime(t *testing.T) {
	root, first := oneCell()
	burn := rostertest.Next(first, rostertest.Epoch)
	spare, _ := rostertest.NewRelay(rand.Reader, "spare")
	rostertest.Burn(&burn, 2, 0, 0, spare)
	live := root.Sign(burn)
	for age, refused := range map[time.Duration]bool{6 * 24 * time.Hour: true, live.Head().MaxLife + time.Second: false} {
		next := rostertest.Next(live, rostertest.Epoch.Add(age))
		next.Removed = nil
		next.NoteFormer(live.Roster)
		review, err := Compare(root.Sign(next), nil, []*roster.Bundle{live}, next.Issued)
		if err != nil {
			t.Fatal(err)
		}
		if err := review.Misdated(false); (err != nil) != refused {
			t.Errorf("after %v: %v", age, err)
		}
	}
}

func TestOverrideUndoesNoChangeOfTheOperatorsOwn(t *testing.T) {
	root, first := oneCell()
	sign := func(last *roster.Bundle, version uint64, mirrors ...string) *roster.Bundle {
		r := rostertest.Next(last, rostertest.Epoch)
		r.Version, r.Mirrors = version, mirrors
		r.NoteLineage(last.Roster)
		return root.Sign(r)
	}
	const seized = "https://seized.example.org/roster"
	backup := sign(first, 2, seized)
	own := sign(backup, 3)
	review, err := Compare(sign(backup, 4, seized), own, nil, rostertest.Epoch)
	if err != nil || review.Missed(true) != own {
		t.Errorf("the dropped mirror may come back: %v", err)
	}
	if Unseen(own, sign(sign(own, 4, seized), 5)) == nil {
		t.Error("a change that a thief put back goes unseen")
	}
}
