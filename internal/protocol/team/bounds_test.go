package team

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/card"
)

var odd = ID{Name: "odd", Founder: "thief"}

// history makes n changes of one signer. Each follows the last, unless shape clears its parents.
func history(n int, shape func(i int, c *Change)) (changes []*Change) {
	for i := range n {
		c := &Change{Team: odd, Serial: 1, Made: uint64(i), Card: &card.Card{Name: odd.Founder}}
		if i > 0 {
			c.Parents = []Hash{changes[i-1].Hash()}
		}
		shape(i, c)
		changes = append(changes, c)
	}
	return changes
}

func editsOf(verb Verb, names int) (edits []Edit) {
	for i := range names {
		edits = append(edits, Edit{verb, Member{Name: fmt.Sprint("x", i)}})
	}
	return edits
}

func allocated(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestNoHistoryCostsMoreThanTheBounds(t *testing.T) {
	for name, shape := range map[string]func(n, i int, c *Change){
		"one name again and again": func(n, i int, c *Change) { c.Edits = slices.Repeat(editsOf([]Verb{Remove, Add}[2*i/n], 1), 50) },
		"removals, then additions": func(n, i int, c *Change) { c.Edits = editsOf([]Verb{Remove, Add}[2*i/n], 50) },
		"all at once":              func(_, i int, c *Change) { c.Parents, c.Edits = nil, editsOf([]Verb{Demote, Add}[i%2], 1) },
		"cutoffs":                  func(_, _ int, c *Change) { c.Parents, c.Cutoff, c.Edits = nil, 1<<40, editsOf(Add, 40) },
		"dismissals":               func(_, i int, c *Change) { c.Edits = []Edit{{[]Verb{Demote, Appoint}[i%2], Member{Name: odd.Founder}}} },
		"cuts": func(_, i int, c *Change) {
			c.Edits = []Edit{{Demote, Member{restated, fmt.Sprint(i)}}, {[]Verb{Demote, Appoint}[i%2], Member{Name: odd.Founder}}}
			if i > 0 {
				c.Edits = append(c.Edits, cutAt(&Change{hash: c.Parents[0], size: 1}).edit())
			}
			if i%3 == 0 {
				c.Parents = nil
			}
		},
		"edits of one byte": func(_, _ int, c *Change) { c.Edits = slices.Repeat([]Edit{{Verb: Open}}, 300) },
	} {
		for _, n := range []int{maxChanges / 10, maxChanges} {
			changes := history(n, func(i int, c *Change) { shape(n, i, c) })
			var l *List
			bytes := allocated(func() {
				l = Merge(odd, changes...)
				l.Farewell("x0")
				l.AppointmentsBefore("x0")
				l.Overlooked(odd.Founder, Merge(odd))
			})
			if max(l.steps, l.mergeSteps) > maxSteps*11/10 || bytes > uint64(n)*(16<<10) {
				t.Errorf("%s: %d changes took %d steps and %d bytes", name, n, l.steps, bytes)
			}
		}
	}
}

func TestTheLongestTrueHistoriesFit(t *testing.T) {
	for _, size := range [][2]int{{maxChanges / 2, 50}, {280, MaxMembers}} {
		changes := history(size[0], func(i int, c *Change) { c.Edits = editsOf([]Verb{Remove, Add}[i%2], size[1]) })
		if l := Merge(odd, changes...); !l.Fits() || len(l.Members) != size[1] || l.steps > 2*size[0]*size[1] {
			t.Errorf("%d changes of %d names took %d steps, and give %d members", size[0], size[1], l.steps, len(l.Members))
		}
	}
}

func TestATeamWithALongHistoryTakesANewMember(t *testing.T) {
	changes := history(maxChanges/2, func(i int, c *Change) { c.Edits = editsOf([]Verb{Remove, Add}[i%2], 1) })
	if _, err := Merge(odd, changes...).Plan(Update{Add: []Member{{Name: "dara"}}}, changes[0].Card, 1, 0); err != nil {
		t.Error(err)
	}
}
