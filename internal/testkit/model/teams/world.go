// Package teams tries every order in which a few devices can change a team and hear of each other's changes.
// It runs the rule that ships, in protocol/team, and judges it by its own record of who had seen what.
package teams

import (
	"fmt"
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/testkit/model/search"
	"tideline.example/driftwood/roster"
)

// Amina has founded the team, with Bilal as a second manager and Chen as a member. Dara starts outside it.
var (
	names = [...]string{"amina", "bilal", "chen", "dara"}
	id    = team.ID{Name: "north", Founder: names[0]}
)

const (
	devices  = 3 // Dara only gets added and removed
	mostActs = 8
	mostCuts = 1
)

// The promises, and two things that a search should be able to reach.
const (
	CameBack    search.Fault = "someone is back, though nobody who had seen her removal asked for that"
	NoEffect    search.Fault = "a manager's change did not do what she asked"
	Diverged    search.Fault = "two members disagree, and neither can tell the other anything"
	ThiefGave   search.Fault = "a revoked key gave someone a right"
	ThiefTook   search.Fault = "a revoked key took a right away, and no user was asked"
	DeclineLost search.Fault = "someone is out, though managers have declined each removal of her"
	CutHid      search.Fault = "a cut has dropped a manager's removal, and nobody will repeat it"
	CutReadmits search.Fault = "a removed phone takes a cut list that has not seen its removal"
	Readded     search.Fault = "someone who was removed is a member again"
	Leaderless  search.Fault = "managers have removed each other"
)

type kind uint8

const (
	found kind = iota
	add
	appoint
	remove
	demote
	set // the members are to be just this one
	undo
	decline
	cut // the list is restated, and its history is cut there
)

// acts is a set of them, by their places in a state's log.
type acts uint8

// An act is one update by one key.
type act struct {
	kind      kind
	by, whom  uint8
	phone     uint8
	saw, kept acts // kept is what an undo or a decline goes back to
	stolen    bool
}

type log [mostActs]act

type state struct {
	log      log
	count    uint8
	chosen   uint8 // the acts that a person asked for
	has      [devices]acts
	phone    [devices]uint8 // 1 once the first is revoked, and in a thief's hands
	restores uint8
	cuts     uint8
}

// A World bounds a search.
type World struct {
	Acts, Restores uint8
	Theft          bool
	// Declines has managers turn down what a thief takes away, where they otherwise confirm it.
	Declines bool
	// Cuts lets a manager cut the history. Nobody repeats what that drops, so only CutHid and CutReadmits mean anything then.
	Cuts bool
	// OnlyChen keeps a search small: managers only remove and appoint her.
	OnlyChen bool
	// LatestWins swaps the rule for that of release 2, to show that the search finds its fault.
	LatestWins bool

	lists map[view]*team.List
}

type view struct {
	log log
	of  acts
}

func (a acts) has(i int) bool { return a&(1<<i) != 0 }

func (w *World) list(l log, of acts) *team.List {
	last := -1
	for i := range l {
		if of.has(i) {
			last = i
		} else {
			l[i] = act{}
		}
	}
	if last < 0 {
		return team.Merge(id)
	}
	if w.lists[view{l, of}] == nil {
		earlier := of &^ (1 << last)
		if w.LatestWins {
			earlier = l[last].saw
		}
		w.lists[view{l, of}] = w.list(l, earlier).With(w.changes(l, last)...)
	}
	return w.lists[view{l, of}]
}

func (w *World) changes(l log, i int) []*team.Change {
	a, now := l[i], uint64(i+1)
	seen, whom := w.list(l, a.saw), []string{names[a.whom]}
	var u team.Update
	var cutoff uint64
	switch a.kind {
	case found:
		u = team.Update{Appoint: names[1:2], Add: []team.Member{{Name: names[2]}}}
	case add: // a new display name makes an edit even of one who is a member
		u.Add = []team.Member{{Name: whom[0], DisplayName: fmt.Sprint(i)}}
	case appoint:
		u.Appoint = whom
	case remove:
		u.Remove = whom
	case demote:
		u.Demote = whom
	case set:
		u.Add, u.Replace, cutoff = []team.Member{{Name: whom[0]}}, true, now
	case undo:
		u = seen.Undoing(w.list(l, a.kept))
	case decline:
		u = seen.Overturning(w.list(l, a.kept))
	case cut:
		return cutting(seen, cardOf(a.by, a.phone), now)
	}
	changes, _ := seen.Plan(u, cardOf(a.by, a.phone), now, cutoff)
	return changes
}

func cardOf(device, phone uint8) *card.Card {
	return &card.Card{Name: names[device], Serial: uint64(phone) + 1, Key: roster.Key{device, phone}}
}

// do logs an act, and returns all that its author then has. It reports false if the act changes nothing.
func (w *World) do(s *state, a act) (acts, bool) {
	with, l := a.saw|1<<s.count, s.log
	l[s.count] = a
	if w.list(l, with).Version == w.list(l, a.saw).Version {
		return a.saw, false
	}
	s.log, s.count = l, s.count+1
	return with, true
}

// hear has a device judge what another sends it. If it has a doubt and may ask, its user confirms what is taken away, and true additions.
func (w *World) hear(s state, to, from int, sent acts, mayAsk bool) state {
	both := s.has[to] | sent
	ended := func(c *team.Change) bool {
		a := s.log[c.Made-1]
		return a.phone < s.phone[a.by]
	}
	before, merged := w.list(s.log, s.has[to]), w.list(s.log, both)
	verdict := before.Judge(merged, names[to], team.Source{Name: names[from]}, ended)
	isThiefs := func(c *team.Change) bool { return s.log[c.Made-1].stolen && c.Gives() }
	isStolen := func(c *team.Change) bool { return s.log[c.Made-1].stolen && c.Takes() }
	switch {
	case verdict != team.Doubt || !mayAsk || !before.Has(names[from]):
	case w.Declines && before.Manages(names[to]) && merged.Manages(names[to]) && slices.ContainsFunc(merged.Beyond(before), isStolen):
		s.has[to], _ = w.do(&s, act{kind: decline, by: uint8(to), phone: s.phone[to], saw: both, kept: s.has[to]})
	case !slices.ContainsFunc(merged.Beyond(before), isThiefs):
		verdict = team.Take
	case before.Manages(names[to]) && merged.Manages(names[to]):
		verdict = team.TakeBack
	}
	switch verdict {
	case team.Take:
		s.has[to] = both
	case team.TakeBack:
		s.has[to], _ = w.do(&s, act{kind: undo, by: uint8(to), phone: s.phone[to], saw: both, kept: s.has[to]})
	}
	return s
}

func (w *World) steps(s *state, next func(search.Step, *state, search.Fault)) {
	for d := range devices {
		for from := range devices {
			next(search.Step{Format: "%d hears from %d", A: d, B: from}, new(w.hear(*s, d, from, s.has[from], true)), w.cutFault(s, d, from))
		}
		if w.Cuts && s.cuts < mostCuts && w.list(s.log, s.has[d]).Manages(names[d]) {
			to := *s
			to.cuts++
			to.has[d], _ = w.do(&to, act{kind: cut, by: uint8(d), saw: s.has[d]})
			next(search.Step{Format: "%d cuts the history, in act %d", A: d, B: int(s.count)}, &to, "")
		}
		for i := 0; i < int(s.count) && s.restores < w.Restores; i++ {
			if to := *s; s.has[d].has(i) && !s.log[i].stolen {
				to.has[d], to.restores = s.log[i].saw|1<<i, s.restores+1
				next(search.Step{Format: "%d is restored to act %d", A: d, B: i}, &to, "")
			}
		}
		if to := *s; w.Theft && d < 2 && s.phone == [devices]uint8{} {
			to.phone[d]++
			next(search.Step{Format: "%d is robbed, and gets phone %d", A: d, B: 1}, &to, "")
		}
		for k := add; k <= set && s.chosen < w.Acts; k++ {
			for whom := range names {
				if w.OnlyChen && (whom != 2 || (k != remove && k != appoint)) {
					continue
				}
				w.choose(*s, act{kind: k, by: uint8(d), whom: uint8(whom), phone: s.phone[d], saw: s.has[d]}, next)
			}
		}
	}
}

// choose has a manager make an update. The thief of her last phone makes it too, as if at the team's start.
func (w *World) choose(s state, a act, next func(search.Step, *state, search.Fault)) {
	s.chosen++
	if to := s; w.list(s.log, a.saw).Manages(names[a.by]) {
		has, changed := w.do(&to, a)
		to.has[a.by] = has
		if changed {
			next(search.Step{Format: "%d acts on %d", A: int(a.by), B: int(a.whom)}, &to, effect(a, w.list(to.log, has)))
		}
	}
	if a.phone == 0 {
		return
	}
	a.phone, a.saw, a.stolen = 0, 1, true
	forged, changed := w.do(&s, a)
	for d := range devices {
		for from := 2; from < len(names) && changed; from++ { // the thief also has Chen's and Dara's phones
			if to := w.hear(s, d, from, forged, true); to != s && !w.list(s.log, s.has[d]).Manages(names[from]) {
				var fault search.Fault
				if unasked := w.hear(s, d, from, forged, false); w.list(s.log, s.has[d]).Exceeds(w.list(unasked.log, unasked.has[d])) {
					fault = ThiefTook
				}
				next(search.Step{Format: "%d hears the thief through %d", A: d, B: from}, &to, fault)
			}
		}
	}
}

func effect(a act, l *team.List) search.Fault {
	in, manages := l.Has(names[a.whom]), l.Manages(names[a.whom])
	if !map[kind]bool{add: in, set: in, appoint: manages, remove: !in, demote: in && !manages}[a.kind] {
		return NoEffect
	}
	return ""
}

// givenSince reports whether a true manager, who had seen an act, then did one of some things to a person.
func (s *state) givenSince(known acts, since int, whom uint8, kinds ...kind) bool {
	for i, a := range s.log {
		if known.has(i) && a.saw.has(since) && a.whom == whom && !a.stolen && slices.Contains(kinds, a.kind) {
			return true
		}
	}
	return since > 0 && s.declined(known, since)
}

// declined reports whether a manager has turned an act down.
func (s *state) declined(known acts, doubted int) bool {
	for i, a := range s.log {
		if known.has(i) && a.kind == decline && a.saw.has(doubted) && !a.kept.has(doubted) {
			return true
		}
	}
	return false
}

// onlyDeclinedRemovals reports whether all that a device knows of is removals of Chen that managers have declined.
func (s *state) onlyDeclinedRemovals(known acts) bool {
	for i, a := range s.log {
		if known.has(i) && a.kind != found && a.kind != decline && (a.kind != remove || a.whom != 2 || !s.declined(known, i)) {
			return false
		}
	}
	return true
}

func (w *World) test(s *state) (reached search.Fault) {
	if w.Cuts {
		return ""
	}
	for _, known := range s.has {
		l := w.list(s.log, known)
		for i, a := range s.log {
			in, manages := l.Has(names[a.whom]), l.Manages(names[a.whom])
			switch {
			case !known.has(i) || (a.kind != remove && a.kind != demote):
			case manages && !s.givenSince(known, i, a.whom, appoint):
				return CameBack
			case a.kind == remove && in && !s.givenSince(known, i, a.whom, add, appoint, set):
				return CameBack
			case a.kind == remove && in:
				reached = Readded
			}
		}
		if (l.Has(names[3]) && !s.givenSince(known, 0, 3, add, appoint, set)) || (l.Manages(names[2]) && !s.givenSince(known, 0, 2, appoint)) {
			return ThiefGave
		}
		if !l.Has(names[2]) && s.onlyDeclinedRemovals(known) {
			return DeclineLost
		}
		if len(l.Managers) == 0 {
			reached = Leaderless
		}
	}
	if w.diverged(s) {
		return Diverged
	}
	return reached
}

// diverged looks, once nobody can tell anybody anything, for two devices that count each other in and yet
// differ. After a theft they need a manager in common, since only a manager passes on an ended key's changes.
func (w *World) diverged(s *state) (found bool) {
	for a := range devices {
		for b := range devices {
			if w.hear(*s, a, b, s.has[b], true) != *s {
				return false
			}
			ours, theirs := w.list(s.log, s.has[a]), w.list(s.log, s.has[b])
			together := ours.Has(names[a]) && ours.Has(names[b]) && theirs.Has(names[a]) && theirs.Has(names[b])
			managed := s.phone == [devices]uint8{}
			for m, name := range names[:devices] {
				managed = managed || (ours.Manages(name) && theirs.Manages(name) && w.list(s.log, s.has[m]).Manages(name))
			}
			found = found || (together && managed && ours.Version != theirs.Version)
		}
	}
	return found
}

// Search stops at the first of some faults.
func (w World) Search(faults ...search.Fault) search.Result {
	w.lists = make(map[view]*team.List)
	return search.System[state]{
		Start: state{count: 1, has: [devices]acts{1, 1, 1}}, Steps: w.steps, Test: w.test,
		Print: func(s *state, by search.Step) string {
			return fmt.Sprintf(by.Format+": %+v, held %b", by.A, by.B, s.log[1:s.count], s.has)
		},
	}.Search(func(f search.Fault) bool { return slices.Contains(faults, f) })
}
