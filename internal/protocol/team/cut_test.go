package team

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/roster"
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
	changes, err := c.list.Plan(u, cardOf(by), uint64(len(c.all)), 0)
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

// A phone is a manager's list, and her misses.
type phone struct {
	*chronicle
	name   string
	missed []Miss
}

func (c *chronicle) phoneOf(name string) *phone { return &phone{chronicle: new(*c), name: name} }

func cardOf(name string) *card.Card {
	return &card.Card{Name: name, Serial: 1, Key: roster.Key{name[0]}}
}

// hear takes changes as a device does, and repeats the misses that are sure.
func (p *phone) hear(from string, changes ...*Change) {
	earlier := p.list
	p.list = earlier.With(changes...)
	p.missed = slices.DeleteFunc(p.missed, func(m Miss) bool { return p.list.Settles(m, earlier) })
	p.missed = slices.Concat(p.missed, p.list.MissedOf(from, changes), p.list.Missed(earlier, cardOf(p.name)))
	if sure := slices.DeleteFunc(slices.Clone(p.missed), func(m Miss) bool { return !m.Sure }); len(sure) > 0 {
		p.hear("", p.plan(p.name, Repeating(sure))...)
	}
}

// act makes a change, and returns it.
func (p *phone) act(u Update) []*Change {
	changes := p.plan(p.name, u)
	p.all = append(p.all, changes...)
	p.hear("", changes...)
	return changes
}

// meet has some phones exchange their lists until they agree.
func meet(t *testing.T, phones ...*phone) {
	t.Helper()
	differs := func(p *phone) bool { return p.list.Version != phones[0].list.Version }
	for turn := 0; slices.ContainsFunc(phones, differs); turn++ {
		if turn == 4 {
			t.Fatal("the lists do not agree")
		}
		for _, to := range phones {
			for _, from := range phones {
				if from.list.Version != to.list.Version {
					to.hear(from.name, from.list.Changes...)
				}
			}
		}
	}
}

func adding(name, displayName string) Update { return Update{Add: []Member{{name, displayName}}} }

func removing(name string) Update { return Update{Remove: []string{name}} }

func TestARestatementLosesNobodyWhoWasAddedAgainMeanwhile(t *testing.T) {
	c := newChronicle(t)
	c.do("amina", removing("chen"))
	hers := c.list.With(c.plan("bilal", adding("chen", ""))...)
	for hers.Has("chen") {
		c.rename("amina")
		before := hers
		hers = hers.With(c.list.Beyond(hers)...)
		if missed := hers.Missed(before, cardOf("bilal")); !hers.Has("chen") && (len(missed) != 1 || !missed[0].Sure) {
			t.Errorf("the addition is gone, and what was missed is %v", missed)
		}
	}
}

func TestAnAdditionThatComesAfterARestatementIsMissedToo(t *testing.T) {
	c := newChronicle(t)
	c.do("amina", removing("chen"))
	addition := c.plan("bilal", adding("chen", ""))
	c.renameUntil("amina", func() bool { return len(c.list.restatements()) > 0 })
	if missed := c.list.With(addition...).Missed(c.list, cardOf("amina")); len(missed) != 1 || !missed[0].Sure {
		t.Errorf("what was missed is %v", missed)
	}
}

func TestWhatARestatementHasSeenIsNeverRepeated(t *testing.T) {
	c := newChronicle(t)
	c.do("bilal", Update{Remove: []string{"chen"}, Add: []Member{{"dara", "Old name"}, {Name: "elif"}}})
	old := c.list
	c.do("amina", Update{Remove: []string{"elif"}, Add: []Member{{Name: "chen"}, {"dara", "New name"}}})
	for generation := 1; generation <= 2; generation++ {
		c.renameUntil("amina", func() bool { return c.isCut() && c.list.base.generation() == generation })
		if missed := append(c.list.Missed(old, cardOf("bilal")), c.list.MissedOf("bilal", old.Changes)...); missed != nil {
			t.Errorf("after cut %d, what was missed is %v", generation, missed)
		}
	}
}

func TestALateRemovalIsRepeatedOnceThoughItComesAgain(t *testing.T) {
	c := newChronicle(t)
	late := c.plan("bilal", removing("dara"))
	c.renameUntil("amina", c.isCut)
	amina := c.phoneOf("amina")
	if amina.hear("bilal", late...); amina.list.Has("dara") {
		t.Fatal("the removal is lost")
	}
	amina.act(adding("dara", ""))
	for generation := 1; generation <= 2; generation++ {
		amina.renameUntil("amina", func() bool { return amina.list.base.generation() == generation })
		if amina.hear("bilal", late...); !amina.list.Has("dara") || len(amina.missed) > 0 {
			t.Errorf("after cut %d it has counted again, or left %v", generation, amina.missed)
		}
	}
}

// A removal wins over an addition that had not seen it, with or without a cut. One that was undone stays so.
func TestALateRemovalCountsThoughAnotherOfThatPersonWasUndone(t *testing.T) {
	for _, cuts := range []bool{false, true} {
		c := newChronicle(t)
		late := c.plan("bilal", removing("dara"))
		c.do("amina", removing("chen"))
		restored := c.phoneOf("amina")
		c.do("amina", adding("chen", ""))
		if cuts {
			c.renameUntil("amina", c.isCut)
		}
		c.do("amina", removing("dara"))
		c.do("amina", adding("dara", ""))
		restored.hear("", c.list.Changes...)
		restored.hear("bilal", late...)
		if l := restored.list; l.Has("dara") || !l.Has("chen") || len(restored.missed) > 0 {
			t.Errorf("with a cut: %v, it lists dara: %v and chen: %v, and misses %v", cuts, l.Has("dara"), l.Has("chen"), restored.missed)
		}
	}
}

func TestALateChangeIsAskedAboutOnceTheRestatementMayHaveForgottenIt(t *testing.T) {
	c := newChronicle(t)
	forgotten := c.plan("bilal", removing("dara"))
	c.renameUntil("amina", c.isCut)
	c.list.base.Edits = slices.DeleteFunc(c.list.base.Edits, func(e Edit) bool { return e.Name == seenChanges })
	tags := make([]Tag, mostSeen)
	for i := range tags {
		tags[i] = Hash{byte(i), byte(i >> 8)}.tag()
	}
	c.list.base.Edits = append(c.list.base.Edits, seeing(tags)...)
	c.list = Merge(c.list.ID, c.list.Changes...)
	late := c.plan("bilal", removing("chen"))
	c.renameUntil("amina", func() bool { return c.list.base.generation() == 2 })
	if missed := c.list.MissedOf("bilal", append(forgotten, late...)); len(missed) != 2 || missed[0].Sure || !missed[1].Sure {
		t.Errorf("what was missed is %v", missed)
	}
}

func TestTheUndoingOfARepeatedRemovalIsMissedToo(t *testing.T) {
	c := newChronicle(t)
	bilal := c.phoneOf("bilal")
	c.renameUntil("amina", c.isCut)
	amina := c.phoneOf("amina")
	amina.hear("bilal", bilal.act(removing("dara"))...)
	if amina.hear("bilal", bilal.act(adding("dara", ""))...); len(amina.missed) != 1 || amina.missed[0].Sure {
		t.Errorf("what was missed is %v", amina.missed)
	}
}

// Two managers make a few changes with no word of a cut. In whatever order they and the cutter then hear of each other, the list
// ends as it would have with no cut. The cutter may repeat each change as it comes.
func TestLateChangesEndAsTheyWouldWithoutACut(t *testing.T) {
	c := newChronicle(t)
	c.do("amina", Update{Appoint: []string{"farid"}})
	start := *c
	c.renameUntil("amina", c.isCut)
	for seed := range uint64(20) {
		chance := rand.New(rand.NewPCG(seed, 3))
		phones := []*phone{start.phoneOf("bilal"), start.phoneOf("farid"), c.phoneOf("amina")}
		uncut, contested := start.list, make(map[string]bool)
		for turn := range 5 {
			p, whom := phones[chance.IntN(5)/4], []string{"chen", "dara"}[chance.IntN(2)]
			u := removing(whom)
			if !p.list.Has(whom) || (p.name == "bilal" && chance.IntN(3) == 0) {
				u = adding(whom, fmt.Sprint(turn))
			}
			if p.name == "bilal" || u.Add == nil {
				changes := p.act(u)
				contested[whom] = contested[whom] || p.name == "farid"
				if uncut = uncut.With(changes...); seed%2 == 0 {
					phones[2].hear(p.name, changes...)
				}
			}
		}
		for range 4 {
			from := phones[chance.IntN(3)]
			phones[chance.IntN(3)].hear(from.name, from.list.Changes...)
		}
		meet(t, phones...)
		for _, p := range phones {
			differences := slices.DeleteFunc(uncut.EditsTo(p.list), func(e Edit) bool { return strings.HasPrefix(e.Name, "staff") })
			// Nothing shows the cutter whether an addition had seen the other manager's removal, so she may be asked.
			if len(differences) > 0 || slices.ContainsFunc(p.missed, func(m Miss) bool { return !contested[m.Name] }) {
				t.Errorf("with seed %d, %s differs by %v, and misses %v", seed, p.name, differences, p.missed)
			}
		}
	}
}

func TestACutLosesNoDisplayName(t *testing.T) {
	c := newChronicle(t)
	bilal := c.phoneOf("bilal")
	bilal.act(adding("chen", "Chen Wei"))
	c.renameUntil("amina", c.isCut)
	amina := c.phoneOf("amina")
	meet(t, amina, bilal)
	if chen, _ := amina.list.Find("chen"); chen.DisplayName != "Chen Wei" {
		t.Error("the display name is lost")
	}
}

// Which of two such changes is placed last depends on their hashes.
func TestARestatementReplacesNoDisplayNameThatItHasNotSeen(t *testing.T) {
	c := newChronicle(t)
	away := *c
	c.renameUntil("amina", func() bool { return len(c.list.restatements()) > 0 })
	for i := range 40 {
		given := fmt.Sprint("Chen ", i)
		if chen, _ := c.list.With(away.plan("bilal", adding("chen", given))...).Find("chen"); chen.DisplayName != given {
			t.Fatalf("%q is lost", given)
		}
	}
}

func TestALateRemovalOfSomeoneWhoWasAppointedMeanwhileIsRepeated(t *testing.T) {
	c := newChronicle(t)
	late := c.plan("bilal", removing("dara"))
	c.do("amina", Update{Appoint: []string{"dara"}})
	c.renameUntil("amina", c.isCut)
	amina, bilal := c.phoneOf("amina"), c.phoneOf("bilal")
	if amina.hear("bilal", late...); amina.list.Has("dara") || len(amina.missed) > 0 {
		t.Fatalf("she is still in, and what was missed is %v", amina.missed)
	}

	// A second repeat of it undoes no appointment that had seen the first.
	amina.act(Update{Appoint: []string{"dara"}})
	bilal.hear("bilal", late...)
	if meet(t, amina, bilal); !amina.list.Manages("dara") {
		t.Errorf("the managers are %v", amina.list.Managers)
	}
}

// An appointment outlasts the cuts, with whatever else its change added. The removal of that person does not.
func TestNoAdditionThatACutHasSeenPassesForACrossedOne(t *testing.T) {
	c := newChronicle(t)
	backup := c.list
	c.do("amina", Update{Add: []Member{{Name: "elif"}}, Appoint: []string{"chen"}})
	c.do("amina", removing("elif"))
	for generation := 1; generation <= 2; generation++ {
		c.renameUntil("amina", func() bool { return c.isCut() && c.list.base.generation() == generation })
		if missed := c.list.Missed(backup, cardOf("amina")); missed != nil {
			t.Errorf("after cut %d, what was missed is %v", generation, missed)
		}
	}
}

func TestALateRemovalByADismissedManagerIsOnlyAskedAbout(t *testing.T) {
	c := newChronicle(t)
	late := c.plan("bilal", removing("dara"))
	hers := c.list.With(late...)
	c.do("amina", Update{Demote: []string{"bilal"}})
	c.renameUntil("amina", c.isCut)
	for _, l := range []*List{c.list, c.list.With(c.plan("amina", Update{Appoint: []string{"bilal"}})...)} {
		if missed := append(l.Missed(hers, cardOf("bilal")), l.MissedOf("bilal", late)...); len(missed) != 2 || missed[0].Sure || missed[1].Sure {
			t.Errorf("with the managers %v, what was missed is %v", l.Managers, missed)
		}
	}
}

// The code of release 4.0.0 made this list. Over two cuts, managers changed, d3 was removed, and 500 people were renamed 67 times.
func TestAListThatRelease4HasCutOpensAndGoesOn(t *testing.T) {
	packed, err := os.ReadFile("testdata/cut-by-4.0.0")
	if err != nil {
		t.Fatal(err)
	}
	id := ID{"north", "d0"}
	batch, err := Parse(id, packed)
	if err != nil || slices.ContainsFunc(batch.Changes, func(c *Change) bool { return !c.Signed("sim") }) {
		t.Fatalf("reading it gave %v, or a false signature", err)
	}
	c := &chronicle{t, Merge(id, batch.Changes...), batch.Changes}
	if l := c.list; l.Version != 8797467636128068 || len(l.Members) != 502 || l.Has("d3") || l.Has("staff0") || !slices.Equal(l.Managers, []string{"d0", "d2"}) || !l.Announcements {
		t.Fatalf("it has version %d, %d members and the managers %v", l.Version, len(l.Members), l.Managers)
	}
	if _, needed := c.list.Reaffirming(); needed {
		t.Error("an upgrade would change it")
	}
	c.do("d2", Hastened(adding("d3", "")))
	c.do("d0", Hastened(removing("d1")))
	if l := c.list; l.base.generation() != 3 || len(l.Members) != 502 || !l.Has("d3") || l.Has("d1") {
		t.Errorf("after cut %d it has %d members", l.base.generation(), len(l.Members))
	}
}

// The restatement removes her again. On a list with a gap, an addition has seen only what it names.
func TestAnAdditionThatComesWithARestatementHoldsOnAListWithAGap(t *testing.T) {
	c := newChronicle(t)
	c.do("amina", removing("dara"))
	before := c.list
	c.do("bilal", adding("elif", ""))
	c.list = before.With(c.plan("bilal", removing("chen"))...)
	if c.do("amina", Hastened(adding("dara", ""))); !c.list.Has("dara") || c.list.restatements() == nil {
		t.Errorf("the list has %v", c.list.Others(""))
	}
}
