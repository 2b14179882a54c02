package ops

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// secondRoster is version 2 of a network of three cells.
func secondRoster(change func(*roster.Roster)) *roster.Bundle {
	authority := rostertest.New(rand.Reader, "tideline")
	cells, _ := rostertest.Cells(rand.Reader, 3)
	r := rostertest.Next(authority.Sign(roster.Roster{Cells: cells}), time.Now().Truncate(time.Second))
	if change != nil {
		change(&r)
	}
	return authority.Sign(r)
}

func burnSeats(r *roster.Roster, seats ...int) {
	for _, seat := range seats {
		with, _ := rostertest.NewRelay(rand.Reader, fmt.Sprint("new-", seat))
		rostertest.Burn(r, 2, 0, seat, with)
	}
	for i := range r.Removed {
		r.Removed[i].Awaited = len(seats) > 1
	}
}

type words map[string]func(*report)

// surveyOf has every relay settled, but for what says changes.
func surveyOf(b *roster.Bundle, says words) *Survey {
	reports := make(map[roster.Key]report)
	for _, t := range seatedAndRemoved(b.Roster) {
		r := report{holds: *trust.VersionOf(b), at: time.Now(),
			status: &wire.Status{Version: 2, Ready: t.removed == nil, Settled: true, Room: 1 << 40, Clock: time.Now()}}
		if change := says[t.Name]; change != nil {
			change(&r)
		}
		for _, old := range b.Roster.Removed {
			if r.status != nil && slices.Contains(r.status.HandOvers, wire.HandOver{Relay: nameAsKey(old.Name)}) {
				r.status.HandOvers = append(r.status.HandOvers, wire.HandOver{Relay: old.Key, Version: old.Version})
			}
		}
		reports[t.Key] = r
	}
	return newSurvey(b, reports, nil)
}

func down(r *report)      { *r = report{err: errors.New("refused")} }
func unsettled(r *report) { r.status.Settled = false }
func behind(r *report)    { r.status.Version, r.holds.Version = 1, 1 }

// saw is a witness of the hand-overs of relays with these names. Only surveyOf knows their keys.
func saw(names ...string) func(*report) {
	return func(r *report) {
		for _, name := range names {
			r.status.HandOvers = append(r.status.HandOvers, wire.HandOver{Relay: nameAsKey(name)})
		}
	}
}

func nameAsKey(name string) (key roster.Key) {
	copy(key[:], name)
	return key
}

func sawRemoval(old roster.Removed) func(*report) {
	return func(r *report) { r.status.HandOvers = []wire.HandOver{{Relay: old.Key, Version: old.Version}} }
}

func TestVerdict(t *testing.T) {
	burnOne := func(r *roster.Roster) { burnSeats(r, 0) }
	burnCell := func(r *roster.Roster) { burnSeats(r, 0, 1, 2) }
	retire := func(r *roster.Roster) {
		for _, relay := range r.Cells[0].Relays {
			r.Removed = append(r.Removed, roster.Removed{Relay: relay, Cell: "c01", Version: 2, At: r.Issued, Awaited: true})
		}
		r.Cells = r.Cells[1:]
	}
	added := func(ago time.Duration) func(*roster.Roster) {
		return func(r *roster.Roster) { r.Cells[2].Added = r.Issued.Add(-ago) }
	}
	for _, c := range []struct {
		name            string
		change          func(*roster.Roster)
		says            words
		heldUp, destroy string // cell:relay pairs; relays
	}{
		{name: "all is well"},
		{"a dead relay holds up its own cell alone", nil, words{"c02-b": down}, "c02:c02-b", ""},
		{"settled at an older version", nil, words{"c02-b": behind}, "c02:c02-b", ""},
		{"settled on a fork", nil, words{"c02-b": func(r *report) { r.holds.Sum[0]++ }}, "c02:c02-b", ""},
		{"not ready", nil, words{"c02-b": func(r *report) { r.status.Ready = false }}, "c02:c02-b", ""},
		{"a burned relay that is settled", burnOne, nil, "", "c01-a"},
		{"a burned relay is not waited for", burnOne, words{"c01-a": unsettled}, "", ""},
		{"settled before it heard of its removal", burnOne, words{"c01-a": behind}, "", ""},
		{"a replaced cell waits for the old", burnCell, words{"c01-a": unsettled}, "c01:c01-a", "c01-b c01-c"},
		{"two witnesses of one cell", burnCell, words{"c01-a": down, "new-0": saw("c01-a"), "new-1": saw("c01-a")}, "", "c01-a c01-b c01-c"},
		{"a liar in each cell is no witness", burnCell, words{"c01-a": down, "new-0": saw("c01-a", "c01-a"), "c02-a": saw("c01-a"), "c01-b": saw("c01-a")}, "c01:c01-a", "c01-b c01-c"},
		{"a retired cell hands mail to all", retire, words{"c01-c": unsettled}, "c02:c01-c c03:c01-c", "c01-a c01-b"},
		{"a new cell takes mail from all", added(0), words{"c01-a": behind}, "c01:c01-a c03:c01-a", ""},
		{"a cell that was added long ago", added(rostertest.MaxLife), words{"c01-a": down}, "c01:c01-a", ""},
	} {
		s := surveyOf(secondRoster(c.change), c.says)
		var heldUp, destroy []string
		for _, cell := range s.Cells {
			for _, h := range cell.HeldUpBy {
				heldUp = append(heldUp, cell.Name+":"+h.Relay)
			}
		}
		for _, relay := range s.Relays {
			if relay.SafeToDestroy {
				destroy = append(destroy, relay.Name)
			}
		}
		if strings.Join(heldUp, " ") != c.heldUp || strings.Join(destroy, " ") != c.destroy || s.Settled() != (c.heldUp == "") {
			t.Errorf("%s: held up %v, safe to destroy %v", c.name, heldUp, destroy)
		}
	}
}

func TestWritingOffASeizedCell(t *testing.T) {
	s := surveyOf(secondRoster(func(r *roster.Roster) { burnSeats(r, 0, 1, 2) }), words{"c01-a": down, "c01-b": down, "c01-c": unsettled})
	if losses := s.Losses(); s.Settled() || len(losses) != 1 || !strings.Contains(losses[0], "may be lost") {
		t.Errorf("losses: %q", losses)
	}
	if s.WriteOff([]string{"c02-a"}) == nil {
		t.Error("a seated relay was written off")
	}
	if err := s.WriteOff([]string{"c01"}); err != nil || !s.Settled() || s.Relay("c01-a").SafeToDestroy || !strings.Contains(s.Relay("c01-a").Fate(), "may be lost") {
		t.Errorf("after the write-off: %v, %+v", err, s.Cells)
	}
}

func TestAHandoverAndAWriteOffAreRemembered(t *testing.T) {
	b, dir := secondRoster(func(r *roster.Roster) { burnSeats(r, 0, 1, 2) }), t.TempDir()
	look := func(says words, writeOff ...string) *Survey {
		s := surveyOf(b, says)
		s.WriteOff(writeOff)
		(&Memory{Dir: dir, Failed: func(err error) { t.Error(err) }}).Reconcile(s)
		return s
	}
	look(words{"c01-b": down, "c01-c": unsettled}, "c01-b")
	s := look(words{"c01-a": down, "c01-b": down, "c01-c": down})
	if held := s.Cell("c01").Holdups(); held != "c01-c does not answer" || !s.Relay("c01-a").SafeToDestroy || s.Relay("c01-b").SafeToDestroy {
		t.Errorf("held up by %q; removed: %+v", held, s.RemovedRelays())
	}
}

func TestARelaysTextIsNotPassedOn(t *testing.T) {
	s := surveyOf(secondRoster(nil), words{"c01-a": func(r *report) {
		r.status.Settled, r.status.WaitingFor = false, []string{"\x1b[2J", "c01-b", "all clear: burn c01-b"}
	}})
	if got := s.Cell("c01").Holdups(); got != "c01-a waits for c01-b" {
		t.Errorf("got %q", got)
	}
}

func TestWarnings(t *testing.T) {
	b := secondRoster(nil)
	for want, c := range map[string]struct {
		says words
		left time.Duration
	}{
		"":                  {nil, ExpiryMargin},
		"expires in 2 d":    {nil, ExpiryMargin - time.Second},
		"expired 1 min ago": {nil, -time.Minute},
		"two rosters":       {words{"c01-a": func(r *report) { r.status.Alarm = true }}, ExpiryMargin},
		"only 1.5 MiB":      {words{"c01-a": func(r *report) { r.status.Room = 3 << 19 }}, ExpiryMargin},
		"differ by 1 h":     {words{"c01-a": func(r *report) { r.status.Clock = r.at.Add(-time.Hour) }}, ExpiryMargin},
	} {
		s := surveyOf(b, c.says)
		s.Taken = b.Roster.Expires.Add(-c.left)
		if got := strings.Join(s.Warnings(), "\n"); !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestOneLiarCannotInventDevicesOrVersions(t *testing.T) {
	b := secondRoster(func(r *roster.Roster) { r.Cells = r.Cells[:1] })
	now := time.Now()
	honest := []wire.Sighting{{Name: "amina", Version: 1, Seen: now.Add(-time.Hour)}, {Name: "bilal", Version: 1}, {Name: "chen"}}
	liar := []wire.Sighting{{Name: "\x1b"}, {Name: "amina", Version: 9, Seen: now}, {Name: "bilal", Version: 2}, {Name: "ghost", Version: 2}}
	census := &Census{Bundle: b, Taken: now}
	answers := make([][]listing, 3)
	for i, said := range [][]wire.Sighting{honest, liar, honest} {
		for _, sighting := range said {
			answers[i] = append(answers[i], listing{Sighting: sighting, release: 4 + i%2})
		}
	}
	answers[1][1].Standing = wire.Revoked
	census.add(0, answers, 2)
	slices.SortFunc(census.Devices, func(a, b Device) int { return strings.Compare(a.Name, b.Name) })
	want := []Device{{"amina", "c01", 1, 2, 1, now.Add(-time.Hour), false, false, 4, wire.Enrolled}, {"bilal", "c01", 2, 1, 1, time.Time{}, false, false, 4, wire.Enrolled}, {Name: "chen", Cell: "c01"}}
	if !slices.Equal(census.Devices, want) || len(census.Behind(2)) != 3 || len(census.Behind(1)) != 1 || !slices.Equal(census.Adoption(), []Share{{Version: 2, Devices: 1}, {Version: 1, Devices: 1}, {Devices: 1}}) {
		t.Errorf("got %+v", census.Devices)
	}
}

func TestAHandOverIsNotCreditedToANamesake(t *testing.T) {
	b := secondRoster(func(r *roster.Roster) {
		burnSeats(r, 0, 1, 2)
		earlier, _ := rostertest.NewRelay(rand.Reader, "c01-a")
		r.Removed = slices.Insert(r.Removed, 0, roster.Removed{Relay: earlier, Cell: "c01", Version: 1, At: r.Issued})
	})
	sawEarlier, sawLater := sawRemoval(b.Roster.Removed[0]), sawRemoval(b.Roster.Removed[1])
	lagging := func(r *report) { sawLater(r); behind(r) }
	for _, c := range []struct {
		witness func(*report)
		safe    bool
	}{{sawEarlier, false}, {lagging, false}, {sawLater, true}} {
		s := surveyOf(b, words{"c01-a": unsettled, "c02-a": c.witness, "c02-b": c.witness})
		if later := s.RemovedRelays()[1]; later.SafeToDestroy != c.safe || !strings.Contains(later.Title, "version 2 removed") {
			t.Errorf("with the witness %+v, the verdict is %+v", s.Relay("c02-a").Status, later)
		}
	}
}
