package signer

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/roster"
)

// change signs some change, and reports whether it was more than a renewal.
func (o *office) change(dice *rand.Rand) bool {
	name, r := fmt.Sprint("n", dice.Uint32()), o.last.Roster
	switch dice.IntN(10) {
	case 0, 1:
		o.sign(o.Burn([]string{r.Cells[0].Relays[dice.IntN(3)].Name}, []roster.Relay{newRelay(name)}, o.terms))
	case 2:
		o.sign(o.plan(func(p *Plan) {
			added := PlanCell{Name: name, Relays: []roster.Relay{newRelay(name + "a"), newRelay(name + "b"), newRelay(name + "c")}}
			p.Cells = append(p.Cells[dice.IntN(2):], added)
		}))
	case 3:
		o.sign(o.plan(func(p *Plan) { p.Enrollers, p.RetiredEnrollers = []roster.Key{newRelay("e").Key}, nil }))
	case 4:
		o.sign(o.plan(func(p *Plan) {
			p.Enrollers, p.RetiredEnrollers = []roster.Key{newRelay("e").Key}, slices.Concat(p.RetiredEnrollers, p.Enrollers)
		}))
	case 5:
		o.sign(o.plan(func(p *Plan) { p.Mirrors = []string{"https://mirror.example.org/roster"}[len(p.Mirrors):] }))
	case 6:
		o.sign(o.plan(func(p *Plan) { p.Cells[0].Relays[0].Addresses = []string{name + ".example.org:443"} }))
	case 7:
		o.sign(o.Renew(Terms{Now: o.terms.Now, NewClockEpoch: true}))
	default:
		o.sign(o.Renew(o.terms))
		return false
	}
	return true
}

// restore returns the office of a copy of this one's folder.
func (o *office) restore() *office {
	dir := o.t.TempDir()
	if err := os.CopyFS(dir, os.DirFS(o.dir)); err != nil {
		o.t.Fatal(err)
	}
	copied := &office{Signer: must(Open(dir)), t: o.t, heir: o.heir, terms: o.terms}
	copied.root = o.root
	o.t.Cleanup(func() { copied.Close() })
	return copied
}

func TestARosterUndoesTheLiveOneJustIfItsSignerMissedAChange(t *testing.T) {
	for seed := range uint64(40) {
		dice, o := rand.New(rand.NewPCG(seed, 0)), newOffice(t, 2)
		var published []*roster.Bundle
		advance := func() (changed bool) {
			for range 1 + dice.IntN(4) {
				o.terms.Now = o.terms.Now.Add(day << dice.IntN(6))
				changed = o.change(dice) || changed
				for _, earlier := range published {
					if undone := o.last.Roster.Undoes(earlier.Roster); len(undone) > 0 {
						t.Fatalf("seed %d: an honest roster is refused: %q", seed, undone)
					}
				}
				published = append(published, o.last)
			}
			return changed
		}
		advance()
		stale := o.restore()
		missed, live := advance(), o.last
		stale.terms.Now = o.terms.Now.Add(time.Second) // or both could sign the very same roster
		if dice.IntN(2) == 0 {
			stale = stale.succeed()
			stale.change(dice)
		}
		for stale.last.Rank() <= live.Rank() {
			stale.change(dice)
		}
		if undone := stale.last.Roster.Undoes(live.Roster); missed != (len(undone) > 0) {
			t.Fatalf("seed %d: it missed a change: %v; it undoes %q", seed, missed, undone)
		}
		if !missed {
			continue
		}
		spent := stale.last.Rank()
		_, apply, err := stale.CatchUp(live, false)
		if err != nil || apply() != nil {
			t.Fatalf("seed %d: it cannot catch up: %v", seed, err)
		}
		if r := stale.sign(stale.Renew(stale.terms)); r.Version <= spent || len(r.Undoes(live.Roster)) > 0 {
			t.Fatalf("seed %d: after catching up it signs version %d, which undoes %q", seed, r.Version, r.Undoes(live.Roster))
		}
	}
}

func TestABurnThatAStaleSignerSignedInVainCanBeSignedAgain(t *testing.T) {
	o := newOffice(t, 1)
	stale, spare := o.restore(), []roster.Relay{newRelay("spare")}
	o.burn("c01-a")
	o.sign(o.Renew(o.terms))
	stale.sign(stale.Burn([]string{"c01-b"}, spare, o.terms))
	_, apply, err := stale.CatchUp(o.last, false)
	if err != nil {
		t.Fatal(err)
	}
	if err := apply(); err != nil {
		t.Fatal(err)
	}
	stale.sign(stale.Burn([]string{"c01-b"}, spare, o.terms))
}
