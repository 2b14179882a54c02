package signer

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tideline.example/driftwood/roster"
)

func TestADamagedNoteCostsOnlyItsOwnSpare(t *testing.T) {
	o := newOffice(t, 1)
	if err := o.NoteSpares([]roster.Relay{newRelay("a"), newRelay("b"), newRelay("c")}); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(o.sparesDir(), "a.relay"), []byte("name = \x00"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := o.ForgetSpare("b"); err != nil {
		t.Error(err)
	}
	draft, err := o.BurnForSpares([]string{"c01-a"}, o.terms)
	if !hasSeat(o.sign(draft, err), "c") || !strings.Contains(draft.String(), "Spare a is left out") {
		t.Errorf("the burn is\n%s", draft)
	}
	refused(t, "NOT barred")(nil, o.ForgetSpare("a"))
	refused(t, "no spare is named")(nil, o.ForgetSpare("a"))
}

func TestAnUnreadableOldRosterStopsNoBurn(t *testing.T) {
	o := newOffice(t, 1)
	burned := o.last.Roster.Cells[0].Relays[:1]
	o.burn("c01-a")
	if os.Remove(o.LogPath(1)) != nil || os.Mkdir(o.LogPath(1), 0o700) != nil {
		t.Fatal("the file stays")
	}
	refused(t, "never listed again")(o.Burn([]string{"c01-b"}, burned, o.terms))
	o.burn("c01-b")
}

// A desk may not have been used for longer than a roster remembers.
func TestARosterWithAFullListOfFormerRelaysUndoesNoEarlierOne(t *testing.T) {
	o := newOffice(t, 1)
	first := o.last.Roster
	for i := 0; len(o.last.Roster.FormerRelays) < roster.MaxFormerRelays || o.last.Roster.Unseated(first.Cells[0].Relays[0].Key); i++ {
		o.terms.Now = o.terms.Now.Add(20 * day)
		o.sign(o.Burn([]string{"c01"}, []roster.Relay{newRelay(fmt.Sprint("a", i)), newRelay(fmt.Sprint("b", i)), newRelay(fmt.Sprint("c", i))}, o.terms))
	}
	if undone := o.last.Roster.Undoes(first); undone != nil {
		t.Errorf("it undoes %q", undone)
	}
	live, stale := o.last.Roster, o.restore()
	live = o.burn(live.Cells[0].Relays[0].Name)
	stale.sign(stale.Renew(o.terms))
	if stale.sign(stale.Renew(o.terms)).Undoes(live) == nil {
		t.Error("a signer that has missed a burn undoes nothing")
	}
}
