package team

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/testkit/known"
)

// A chronicle is a team, and every change that was ever made to it.
type chronicle struct {
	t    *testing.T
	list *List
	all  []*Change
}

func newChronicle(t *testing.T) *chronicle {
	c := &chronicle{t: t, list: Merge(ID{"north", "amina"})}
	c.do("amina", Update{Add: []Member{{Name: "chen"}, {Name: "dara"}}, Appoint: []string{"bilal"}})
	return c
}

func (c *chronicle) plan(by string, u Update) []*Change {
	c.t.Helper()
	changes, err := c.list.Plan(u, &card.Card{Name: by, Serial: 1}, uint64(len(c.all)), 0)
	if err != nil {
		c.t.Fatalf("after %d changes: %v", len(c.all), err)
	}
	return changes
}

func (c *chronicle) do(by string, u Update) {
	changes := c.plan(by, u)
	c.list, c.all = c.list.With(changes...), append(c.all, changes...)
}

// rename is a change of about 130 kB.
func (c *chronicle) rename(by string) {
	var u Update
	for i := range 700 {
		u.Add = append(u.Add, Member{fmt.Sprintf("staff%055d", i), fmt.Sprintf("%0120d", len(c.all))})
	}
	c.do(by, u)
}

func (c *chronicle) renameUntil(by string, done func() bool) {
	for !done() {
		c.rename(by)
	}
}

func (c *chronicle) isCut() bool { return IsCutVersion(c.list.Version) }

func TestCutsKeepTheListAndNoOldChangeAltersIt(t *testing.T) {
	c, chance := newChronicle(t), rand.New(rand.NewPCG(1, 2))
	people := []string{"amina", "bilal", "chen", "dara", "elif", "farid"}
	manages := map[string]bool{"amina": true, "bilal": true, "chen": false, "dara": false}
	for c.list.base == nil || c.list.base.generation() < 3 {
		version, by, whom := c.list.Version, c.list.Managers[chance.IntN(len(c.list.Managers))], people[chance.IntN(len(people))]
		switch _, isIn := manages[whom]; {
		case whom == by:
		case !isIn:
			c.do(by, Update{Add: []Member{{Name: whom}}})
			manages[whom] = false
		case chance.IntN(2) == 0:
			c.do(by, Update{Remove: []string{whom}})
			delete(manages, whom)
		case manages[whom]:
			c.do(by, Update{Demote: []string{whom}})
			manages[whom] = false
		default:
			c.do(by, Update{Appoint: []string{whom}})
			manages[whom] = true
		}
		c.rename(by)
		got := make(map[string]bool)
		for _, name := range slices.DeleteFunc(c.list.Others(""), func(name string) bool { return strings.HasPrefix(name, "staff") }) {
			got[name] = c.list.Manages(name)
		}
		if !maps.Equal(got, manages) || len(c.list.Others("")) != 700+len(got) || c.list.Version <= version || slices.Contains(c.list.whole, false) {
			t.Fatalf("after %d changes the list has %v, not %v, or a gap, or a lower version", len(c.all), got, manages)
		}
	}
	for range 20 {
		replayed := slices.DeleteFunc(slices.Clone(c.all), func(old *Change) bool { return chance.IntN(2+len(old.Edits)/100) > 0 })
		if again := c.list.With(replayed...); again.Version != c.list.Version || again.EditsTo(c.list) != nil {
			t.Fatalf("old changes have altered it by %v", c.list.EditsTo(again))
		}
	}
}

// The founder's dismissal shows that it has seen her appointments only through all that lies between.
func TestAFullHistoryOfRelease3GoesOnThoughItsFounderHasLeft(t *testing.T) {
	changes := history(maxChanges/2, func(i int, c *Change) {
		switch c.Edits = editsOf([]Verb{Remove, Add}[i%2], 1); i {
		case 0:
			c.Edits = []Edit{{Appoint, Member{Name: "bilal"}}, {Add, Member{Name: "chen"}}}
		case maxChanges/2 - 1:
			c.Edits = []Edit{{Remove, Member{Name: odd.Founder}}}
		}
	})
	c := &chronicle{t, Merge(odd, changes...), changes}
	c.renameUntil("bilal", func() bool { return c.isCut() && c.list.base.generation() == 2 })
	if !c.list.Has("chen") || c.list.Has("x0") || !slices.Equal(c.list.Managers, []string{"bilal"}) {
		t.Errorf("it has %d members, and the managers %v", len(c.list.Members), c.list.Managers)
	}
}

func TestADismissedManagersCutCountsForNothing(t *testing.T) {
	c := newChronicle(t)
	fork := *c
	c.do("amina", Update{Remove: []string{"bilal", "chen"}})
	fork.renameUntil("bilal", fork.isCut)
	if healed := fork.list.With(c.list.Changes...); healed.EditsTo(c.list) != nil || IsCutVersion(healed.Version) {
		t.Errorf("a device that he had misled has %d members", len(healed.Members))
	}
}

func TestACutLetsNoWithheldChangeCount(t *testing.T) {
	c := newChronicle(t)
	hidden := c.plan("bilal", Update{Appoint: []string{"mole"}})[0]
	planned := c.plan("bilal", Update{Appoint: []string{"chen"}})[0]
	c.list = c.list.With(&Change{Team: planned.Team, Serial: 1, Parents: append(planned.Parents, hidden.Hash()), Edits: planned.Edits, Card: planned.Card})
	c.renameUntil("bilal", c.isCut)
	c.do("amina", Update{Remove: []string{"bilal"}})
	if c.list.With(hidden).Has("mole") {
		t.Error("a removed manager has added someone")
	}
}

func TestRelease3BringsNobodyBackByMergingAnOldListWithACutOne(t *testing.T) {
	c := newChronicle(t)
	c.do("amina", Update{Add: []Member{{Name: "elif"}}})
	old := c.list
	c.do("amina", Update{Remove: []string{"chen", "elif"}})
	c.renameUntil("amina", c.isCut)
	if uncut := placed(old.ID, nil, slices.Concat(old.Changes, c.list.Changes), 1).finished(); uncut.EditsTo(c.list) != nil {
		t.Errorf("it differs by %v", uncut.EditsTo(c.list))
	}
}

func TestARestatementLosesNobodyWhoWasAddedAgainMeanwhile(t *testing.T) {
	c := newChronicle(t)
	c.do("amina", Update{Remove: []string{"chen"}})
	hers := c.list.With(c.plan("bilal", Update{Add: []Member{{Name: "chen"}}})...)
	for hers.Has("chen") {
		c.rename("amina")
		before := hers
		hers = hers.With(c.list.Beyond(hers)...)
		if missed := hers.Missed(before, &card.Card{Name: "bilal"}, 0); !hers.Has("chen") && (len(missed) != 1 || !missed[0].Sure) {
			t.Errorf("the addition is gone, and what was missed is %v", missed)
		}
	}
}

func TestAnAdditionThatComesAfterARestatementIsMissedToo(t *testing.T) {
	c := newChronicle(t)
	c.do("amina", Update{Remove: []string{"chen"}})
	addition := c.plan("bilal", Update{Add: []Member{{Name: "chen"}}})
	c.renameUntil("amina", func() bool { return len(c.list.restatements()) > 0 })
	if missed := c.list.With(addition...).Crossed(c.list, &card.Card{Name: "amina"}); len(missed) != 1 || !missed[0].Sure {
		t.Errorf("what was missed is %v", missed)
	}
}

func TestARemovalThatMayHaveBeenUndoneIsNotSure(t *testing.T) {
	c := newChronicle(t)
	late := c.plan("bilal", Update{Remove: []string{"dara"}})
	c.do("amina", Update{Remove: []string{"chen"}})
	backup := c.list
	c.do("amina", Update{Add: []Member{{Name: "chen"}}})
	c.renameUntil("amina", c.isCut)
	c.do("amina", Update{Remove: []string{"dara"}})
	c.do("amina", Update{Add: []Member{{Name: "dara"}}})
	missed := append(c.list.Missed(backup, &card.Card{Name: "amina"}, 1000), c.list.MissedOf("bilal", late)...)
	if len(missed) != 2 || missed[0].Sure || missed[1].Sure {
		t.Errorf("what was missed is %v", missed)
	}
}

func TestTheUndoingOfARepeatedRemovalIsMissedToo(t *testing.T) {
	c := newChronicle(t)
	away := *c
	away.do("bilal", Update{Remove: []string{"dara"}})
	c.renameUntil("amina", c.isCut)
	c.do("amina", Update{Remove: []string{"dara"}})
	if missed := c.list.MissedOf("bilal", away.plan("bilal", Update{Add: []Member{{Name: "dara"}}})); len(missed) != 1 || missed[0].Sure {
		t.Errorf("what was missed is %v", missed)
	}
}

func TestKnownACutLosesNoDisplayName(t *testing.T) {
	known.Bug(t, "A team's long history can lose a display name", "the display name is lost")
	c := newChronicle(t)
	hers := c.list.With(c.plan("bilal", Update{Add: []Member{{"chen", "Chen Wei"}}})...)
	c.renameUntil("amina", c.isCut)
	merged := hers.With(c.list.Changes...)
	if chen, _ := merged.Find("chen"); chen.DisplayName == "" && len(merged.Missed(hers, &card.Card{Name: "bilal"}, 0)) == 0 {
		t.Error("the display name is lost")
	}
}
