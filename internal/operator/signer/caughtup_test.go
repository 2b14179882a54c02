package signer

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"tideline.example/driftwood/internal/operator/ops"
)

// A restored signer has signed renewals, with later dates than the live roster's.
func TestASignerThatHasCaughtUpGoesOnFromTheLiveRoster(t *testing.T) {
	for seed := range uint64(60) {
		dice, o := rand.New(rand.NewPCG(seed, 1)), newOffice(t, 2)
		advance := func(rosters int) {
			for range rosters {
				o.terms.Now = o.terms.Now.Add(day << dice.IntN(3))
				o.change(dice)
			}
		}
		advance(dice.IntN(3))
		stale := o.restore()
		advance(2 + dice.IntN(4))
		live := o.last
		stale.terms.Now = o.terms.Now.Add(2 * time.Hour)
		for range 1 + dice.IntN(3) {
			stale.sign(stale.Renew(stale.terms))
		}
		// An earlier release left those in the log, and then a new clock epoch may hide which date was right.
		exact := true
		if seed%2 == 0 && stale.last.Rank() < live.Rank() {
			exact = live.Roster.ClockEpoch == stale.last.Roster.ClockEpoch
			if stale.last = live; stale.log.add(live) != nil {
				t.Fatal("the log takes no roster")
			}
		} else {
			stale.catchUp(live, true)
		}

		for step := range 3 {
			stale.terms.Now = stale.terms.Now.Add(day)
			o.terms = stale.terms
			got, want := stale.sign(stale.Renew(stale.terms)), o.sign(o.Renew(o.terms))
			review, err := ops.Compare(stale.last, live, nil, stale.terms.Now)
			if err != nil || review.Misdated(false) != nil || review.Missed(false) != nil {
				t.Fatalf("seed %d: publish refuses renewal %d: %v, %v, %q", seed, step, err, review.Misdated(false), review.Undone)
			}
			if exact && (fmt.Sprint(got.Removed) != fmt.Sprint(want.Removed) || !reflect.DeepEqual(got.Cells, want.Cells)) {
				t.Fatalf("seed %d: renewal %d has\n%v\n%v\nin place of\n%v\n%v", seed, step, got.Removed, got.Cells, want.Removed, want.Cells)
			}
			live = stale.last
		}
	}
}
