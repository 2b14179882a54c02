package signer

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tideline.example/driftwood/roster"
)

func (o *office) catchUp(live *roster.Bundle, discard bool) {
	o.t.Helper()
	_, apply, err := o.CatchUp(live, discard)
	if err == nil {
		err = apply()
	}
	if err != nil {
		o.t.Fatalf("it cannot catch up: %v", err)
	}
}

func (o *office) spareKeys() []roster.Key { return keysOf(must(o.Spares())) }

func TestASignerCatchesUpWithAVersionThatItSignedToo(t *testing.T) {
	o := newOffice(t, 1)
	stale := o.restore()
	o.sign(o.Renew(o.terms))
	stale.burn("c01-a")
	stale.catchUp(o.last, false)
	if r := stale.burn("c01-a"); r.Version != 3 || r.Undoes(o.last.Roster) != nil {
		t.Errorf("version %d undoes %q", r.Version, r.Undoes(o.last.Roster))
	}
	if _, _, err := stale.CatchUp(o.last, false); !errors.Is(err, roster.ErrStale) {
		t.Errorf("a signer that is rightly ahead got %v", err)
	}
}

func TestANewSignerCanDiscardItsFirstRoster(t *testing.T) {
	old := newOffice(t, 1)
	o := old.succeed()
	o.sign(o.plan(func(p *Plan) { p.Enrollers = []roster.Key{newRelay("e").Key} }))
	o.catchUp(old.last, true)
	if r := o.sign(o.Renew(o.terms)); !r.SameMembers(old.last.Roster) || r.Version != roster.Window+2 {
		t.Errorf("version %d has the changes %q", r.Version, r.Changes(old.last.Roster))
	}
	if _, _, err := o.succeed().CatchUp(old.last, true); err == nil || errors.Is(err, roster.ErrStale) {
		t.Errorf("discarding nothing got %v", err)
	}
}

func TestAMissedChangeIsFoundInARosterWithoutALineage(t *testing.T) {
	o := newOffice(t, 1)
	signAsBefore := func(change func(*Plan)) {
		d := must(o.plan(change))
		d.Roster.Lineage = nil
		o.sign(d, nil)
	}
	signAsBefore(func(p *Plan) { p.Mirrors = []string{"https://seized.example.org/roster"} })
	stale := o.restore()
	signAsBefore(func(p *Plan) { p.Mirrors = nil })
	live := o.last.Roster
	signAsBefore(func(*Plan) {}) // and never published
	if undone := o.sign(o.Renew(o.terms)).Undoes(live); undone != nil {
		t.Errorf("an honest roster undoes %q", undone)
	}
	stale.sign(stale.Renew(o.terms))
	if undone := stale.sign(stale.Renew(o.terms)).Undoes(live); !strings.Contains(strings.Join(undone, " "), "seized.example.org") {
		t.Errorf("a stale roster undoes %q", undone)
	}
}

func TestAPlansSparesAreDiscardedWithIt(t *testing.T) {
	o := newOffice(t, 1)
	live, noted, namesake := o.last, newRelay("c01-d"), newRelay("c01-d")
	if err := o.NoteSpares([]roster.Relay{noted}); err != nil {
		t.Fatal(err)
	}
	wrong := must(o.plan(func(p *Plan) { p.Spares = []roster.Relay{namesake} }))
	o.sign(wrong, nil)
	if !slices.Equal(o.spareKeys(), []roster.Key{namesake.Key}) || !strings.Contains(wrong.String(), "takes the place of") {
		t.Errorf("the spares are %v, after\n%s", o.spareKeys(), wrong)
	}
	o.catchUp(live, true)
	if !slices.Equal(o.spareKeys(), []roster.Key{noted.Key}) {
		t.Errorf("after discarding, the spares are %v", o.spareKeys())
	}
}

func TestNoPlanBringsBackAForgottenSpare(t *testing.T) {
	o := newOffice(t, 1)
	suspect := []roster.Relay{newRelay("suspect")}
	o.sign(o.plan(func(p *Plan) { p.Spares = suspect }))
	if err := o.ForgetSpare("suspect"); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		o.sign(o.plan(func(p *Plan) { p.Spares = suspect }))
		refused(t, "spares: 0")(o.BurnForSpares([]string{"c01-a"}, o.terms))
		refused(t, "forgotten")(o.Burn([]string{"c01-a"}, suspect, o.terms))
		refused(t, "forgotten")(nil, o.NoteSpares(suspect))
		o = o.succeed()
	}
}

func TestACatchUpGivesUpOnlyWhatWasNotPublished(t *testing.T) {
	o := newOffice(t, 1)
	stale := o.restore()
	o.sign(o.Renew(o.terms))
	stale.burn("c01-a")
	changes, _, err := stale.CatchUp(o.last, false)
	if said := strings.Join(changes, "\n"); err != nil || strings.Count(said, "destroy") != 1 || !strings.Contains(said, "the version 2 that was signed here") {
		t.Errorf("it says %q, %v", said, err)
	}
}
