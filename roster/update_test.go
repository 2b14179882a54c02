package roster_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func TestDifferenceRebuildsAnyChange(t *testing.T) {
	n := newNetwork(1, 6)
	chance := rand.New(n.rand)
	held := n.sign(1)
	for i := range 200 {
		r := rostertest.Next(held, held.Roster.Issued.Add(time.Duration(chance.IntN(2))*time.Hour))
		for j := range chance.IntN(4) {
			switch a, b := chance.IntN(6), chance.IntN(6); chance.IntN(12) {
			case 0:
				n.Succeed()
			case 1, 2:
				r.Cells[a], r.Cells[b] = r.Cells[b], r.Cells[a]
			case 3, 4:
				r.Removed = r.Removed[len(r.Removed)/2:]
			case 5, 6:
				r.Mirrors = append(r.Mirrors[:min(a, len(r.Mirrors))], "https://again.test")
			default:
				spare, _ := rostertest.NewRelay(n.rand, fmt.Sprintf("r%d-%d", i, j))
				rostertest.Burn(&r, 0, a, b%3, spare)
			}
		}
		next := n.Sign(r)
		got, err := held.Advance(next.Difference(held.Base()))
		if err != nil || !bytes.Equal(got.Bytes(), next.Bytes()) {
			t.Fatalf("change %d: %v", i, err)
		}
		held = got
	}
}

// Run this with -v for the sizes.
func TestBurnTakesAFewHundredBytes(t *testing.T) {
	for _, cells := range []int{20, 100, 334} {
		n := newNetwork(1, cells)
		held := n.sign(47)
		issued := held.Roster.Issued.Add(79*time.Hour + 1234*time.Second)
		measure := func(change string, r roster.Roster, most int) {
			next := n.Sign(r)
			size := len(next.Difference(held.Base()))
			t.Logf("%4d relays, %-10s: file %6d, compressed %5d, difference %3d", 3*cells, change, len(next.Bytes()), len(next.Update(47)), size)
			if size > most {
				t.Errorf("that is more than %d bytes", most)
			}
		}
		measure("renewal", rostertest.Next(held, issued), 200)
		r := rostertest.Next(held, issued)
		spare, _ := rostertest.NewRelay(n.rand, "c07-d")
		rostertest.Burn(&r, 49, 6, 1, spare)
		measure("burn", r, 300)
		n.Succeed()
		measure("succession", rostertest.Next(held, issued), 1000)
	}
}
