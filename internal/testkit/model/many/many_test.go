// Package many models a letter to many: one signature over a tree of letters that share a body.
//
// Once an entry relay has unpacked them they are ordinary letters, which package letters models. So this model has only what
// is new: who may be sent the form, what the signature covers, and what a joint receipt proves. The entry relay always lies,
// and has the help of the second recipient, who knows the body's key. One owner may lie too. Hashes and MACs are perfect.
package many

import (
	"fmt"
	"math/bits"
	"testing"

	"tideline.example/driftwood/internal/testkit/model/search"
)

// A rule is a part of the design. The test drops each in turn.
type rule uint16

const (
	signsBody     rule = 1 << iota // each leaf holds a hash of the shared body
	signsPlace                     // and the letter's own header, with the letter that it follows
	listsReceipts                  // a joint receipt is the sum of one MAC for each letter, and not one MAC of the root
	packsOnlyDue                   // a bundle has only the letters that are to leave, and hashes in place of the rest
	twoOwnersSay                   // that a key reads the form
	wordNamesKey                   // and their word is of that key, not of the name
	needsLine                      // the roster says that every relay and spare knows the form
	ownKeyEach                     // the body's key is wrapped under each message's own key, which is erased
	lastRule      = ownKeyEach
	wholeDesign   = 2*lastRule - 1
)

const (
	forged     search.Fault = "a recipient shows a text that the sender did not write"
	outOfOrder search.Fault = "a recipient shows the text before the sender's earlier one"
	falseSaved search.Fault = "a letter is saved, and no honest owner has it"
	uncancel   search.Fault = "a cancelled letter has reached a relay"
	unreadable search.Fault = "a phone that does not know the form is sent it"
	dropped    search.Fault = "a replacement has dropped a saved letter"
	exposed    search.Fault = "a seized phone opens a delivered letter"
	allSaved   search.Fault = "both letters are shared, saved and shown" // which must be possible
)

const (
	names, owners = 2, 3
	liar          = 1 << 2 // the owner that may lie
)

type form uint8

const (
	unsealed form = iota
	single
	shared
)

// A person is one name on the list, with the sender's message to it.
type person struct {
	phone, card uint8   // which of two keys has the name, and which the sender takes to have it
	reads       [2]bool // by key: its program has said that it knows the form
	words       uint8   // the owners whose word of that the sender counts

	form                    form
	key                     uint8 // that the letter is sealed to
	cancelled, left         bool
	atEntry                 bool
	disks, receipts         uint8
	saved, shown, earlierIn bool
}

type state struct {
	started, lying, oldSpare, burned bool
	people                           [names]person
}

type next = func(search.Step, *state, search.Fault)

func (r rule) has(part rule) bool { return r&part != 0 }

func faultIf(broken bool, f search.Fault) search.Fault {
	if broken {
		return f
	}
	return ""
}

func (s *state) honest() uint8 {
	if s.lying {
		return 0b111 &^ liar
	}
	return 0b111
}

func (r rule) steps(s *state, next next) {
	if !s.started {
		for world := range 16 {
			to := state{started: true, lying: world&1 != 0, oldSpare: world&2 != 0}
			to.people[0].reads = [2]bool{world&4 != 0, world&8 != 0}
			to.people[1] = person{reads: [2]bool{true, true}, words: 0b11, earlierIn: true}
			next(search.Step{Format: "world %04b begins (%d)", A: world}, &to, "")
		}
		return
	}
	for name := range names {
		do := func(what string, owner int, fault search.Fault, change func(to *state, p *person)) {
			to := *s
			change(&to, &to.people[name])
			next(search.Step{Format: "name %d, owner %d: " + what, A: name, B: owner}, &to, fault)
		}
		r.senderSteps(s, &s.people[name], do)
		if name == 0 {
			r.ownerSteps(s, &s.people[name], do)
			r.phoneSteps(&s.people[name], do)
		} else if s.people[name].atEntry { // the names are alike, so one is enough to try every fault on
			do("two owners sync the letter and vouch, and it is shown", 0, "", func(to *state, p *person) {
				p.disks, p.shown = 0b011, true
				r.giveReceipts(to, p, 0b011)
			})
		}
	}
	if !s.burned && !s.lying {
		to, lost := *s, false
		to.burned = true
		for i := range to.people {
			p := &to.people[i]
			lost = lost || s.oldSpare && p.saved && p.form == shared
			p.disks, p.receipts = p.disks&^1|min(p.disks>>1, 1), p.receipts&^1
		}
		next(search.Step{Format: "owner %d is burned, and spare %d is refilled"}, &to, faultIf(lost, dropped))
	}
}

type doer = func(what string, owner int, fault search.Fault, change func(*state, *person))

func (r rule) senderSteps(s *state, p *person, do doer) {
	needed := 1
	if r.has(twoOwnersSay) {
		needed = 2
	}
	mayShare := bits.OnesCount8(p.words) >= needed && !(s.oldSpare && r.has(needsLine))
	if p.form == unsealed && !p.cancelled {
		do("sealed singly", 0, "", func(_ *state, p *person) { p.form, p.key = single, p.card })
		if mayShare {
			do("sealed into the tree", 0, faultIf(!p.reads[p.card], unreadable), func(_ *state, p *person) { p.form, p.key = shared, p.card })
		}
	}
	if !p.left {
		do("cancelled", 0, "", func(_ *state, p *person) { p.cancelled = true })
	}
	if p.form != unsealed && !p.cancelled {
		do("uploaded, or tried again", 0, "", func(to *state, p *person) {
			p.left, p.atEntry = true, true
			for i := range to.people {
				if other := &to.people[i]; p.form == shared && other.form == shared && !r.has(packsOnlyDue) {
					other.atEntry = true
				}
			}
		})
	}
	if p.card != p.phone {
		do("the sender learns of the new phone", 0, "", func(_ *state, p *person) {
			*p = person{phone: p.phone, card: p.phone, reads: p.reads, cancelled: p.cancelled, left: p.left, shown: p.shown, earlierIn: p.earlierIn}
		})
	}
	if bits.OnesCount8(p.receipts) >= 2 && p.left {
		do("called saved", 0, faultIf(p.disks&s.honest() == 0, falseSaved), func(_ *state, p *person) { p.saved = true })
	}
}

func (r rule) ownerSteps(s *state, p *person, do doer) {
	for owner := range owners {
		bit := uint8(1) << owner
		lies := s.honest()&bit == 0
		if p.form == unsealed && (lies || p.reads[p.phone] && (p.card == p.phone || !r.has(wordNamesKey))) {
			do("says that the key reads the form", owner, "", func(_ *state, p *person) { p.words |= bit })
		}
		if p.atEntry {
			do("syncs the letter", owner, "", func(_ *state, p *person) { p.disks |= bit })
		}
		if p.form != unsealed && (p.disks&bit != 0 || lies) {
			do("its receipt arrives", owner, "", func(to *state, p *person) { r.giveReceipts(to, p, bit) })
		}
	}
}

// giveReceipts lets the entry claim any set of letters for a sum, though only one whose every MAC it has will pass.
func (r rule) giveReceipts(to *state, p *person, from uint8) {
	p.receipts |= from
	for i := range to.people {
		if other := &to.people[i]; p.form == shared && other.form == shared && !r.has(listsReceipts) {
			other.receipts |= from
		}
	}
}

func (r rule) phoneSteps(p *person, do doer) {
	if p.phone == 0 {
		do("the phone is replaced", 0, "", func(_ *state, p *person) { p.phone = 1 })
	}
	do("takes the earlier text", 0, "", func(_ *state, p *person) { p.earlierIn = true })
	if !p.atEntry || p.key != p.phone {
		return
	}
	if p.earlierIn {
		do("shows the text", 0, "", func(_ *state, p *person) { p.shown = true })
	}
	if p.form != shared {
		return
	}
	same := func(*state, *person) {}
	do("is given another body under the same key", 0, faultIf(!r.has(signsBody), forged), same)
	do("is given the letter without the one that it follows", 0, faultIf(!r.has(signsPlace) && !p.earlierIn, outOfOrder), same)
	do("is seized after it has deleted the text", 0, faultIf(p.shown && !r.has(ownKeyEach), exposed), same)
}

func (r rule) search(matters func(search.Fault) bool) search.Result {
	return search.System[state]{
		Steps: r.steps,
		Print: func(_ *state, by search.Step) string { return fmt.Sprintf(by.Format, by.A, by.B) },
		Test: func(s *state) search.Fault {
			done := true
			for _, p := range s.people {
				if p.cancelled && p.atEntry {
					return uncancel
				}
				done = done && p.form == shared && p.saved && p.shown
			}
			return faultIf(done, allSaved)
		},
	}.Search(matters)
}

func isBreach(f search.Fault) bool { return f != allSaved }

func TestTheDesignKeepsThePromises(t *testing.T) {
	result := wholeDesign.search(isBreach)
	if result.Fault != "" {
		t.Fatal(result)
	}
	t.Log(result.States, "states")
	if wholeDesign.search(func(f search.Fault) bool { return f == allSaved }).Fault == "" {
		t.Error("no letter to many ever arrives")
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	for without, want := range map[rule]search.Fault{
		signsBody: forged, signsPlace: outOfOrder, listsReceipts: falseSaved, packsOnlyDue: uncancel,
		twoOwnersSay: unreadable, wordNamesKey: unreadable, needsLine: dropped, ownKeyEach: exposed,
	} {
		if result := (wholeDesign &^ without).search(isBreach); result.Fault != want {
			t.Errorf("without rule %b the search was to find that %s, and found: %v", without, want, result)
		}
	}
}
