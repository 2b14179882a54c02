package team

import (
	"encoding/base64"
	"slices"
)

// Once a history is cut, nothing in a change shows whether it is late or merely old. So a restatement names every change that it has
// seen, and a manager who signs a late removal again names that. Both do so by demoting a name which no device has.

const (
	seenChanges     = "the-changes-that-were-seen"
	repeatedChanges = "the-removals-that-came-late"

	// mostSeen is how many changes a restatement names. It forgets the oldest.
	mostSeen = 16_000
	tagSize  = 8
)

// A Tag is the start of a change's hash, as text.
type Tag [tagSize]byte

func (h Hash) tag() (tag Tag) {
	base64.RawURLEncoding.Encode(tag[:], h[:tagSize/4*3])
	return tag
}

// seeing returns the edits by which a restatement names some changes.
func seeing(tags []Tag) (edits []Edit) {
	for some := range slices.Chunk(tags, MaxDisplayName/tagSize) {
		var text []byte
		for _, tag := range some {
			text = append(text, tag[:]...)
		}
		edits = append(edits, Edit{Demote, Member{seenChanges, string(text)}})
	}
	return edits
}

// answering returns the edit which says that a late change's removal of someone has been dealt with.
func answering(late Tag, name string) Edit {
	return Edit{Demote, Member{repeatedChanges, string(late[:]) + name}}
}

// An account is the changes that a cut list has dealt with, though it need not hold them.
type account struct {
	tags      []Tag // oldest first
	has       map[Tag]bool
	forgetful bool             // there were older ones
	answers   map[answer][]Tag // the late removals that were dealt with
}

// An answer is what one change says about one person.
type answer struct {
	at   int
	name string
}

func (a *account) add(tag Tag) {
	if !a.has[tag] {
		a.tags, a.has[tag] = append(a.tags, tag), true
	}
}

// baseAccount has what the cut's restatement had seen.
func (l *List) baseAccount() *account {
	a := &account{has: make(map[Tag]bool), answers: make(map[answer][]Tag)}
	if l.base != nil {
		for _, e := range l.base.Edits {
			for text := e.DisplayName; e.Name == seenChanges && len(text) >= tagSize; text = text[tagSize:] {
				a.add(Tag([]byte(text[:tagSize])))
			}
		}
		a.forgetful = len(a.tags) == 0 || len(a.tags) >= mostSeen
	}
	return a
}

// wasCut reports whether the list lacks a change only because the cut has dropped it.
func (l *List) wasCut(hash Hash) bool {
	if l.base == nil || l.Holds(hash) {
		return false
	}
	if l.cutAway == nil {
		l.cutAway = l.baseAccount()
	}
	return l.cutAway.has[hash.tag()]
}

// isSinceCut reports whether the list holds a change that is its cut's restatement, or follows that.
func (l *List) isSinceCut(hash Hash) bool {
	at, held := l.places[hash]
	return held && l.base != nil && l.ancestors[at].Bit(l.places[l.base.Hash()]) == 1
}

// Readmitting is for a member who shows a farewell from before the cut. Release 3.0.0 cuts nothing, so it keeps her out until an addition
// names that farewell as a parent. This returns such an addition, unless the list has one.
func (l *List) Readmitting(name string, farewell []*Change) (u Update, needed bool) {
	for _, c := range farewell {
		namesIt := func(at int) bool { return l.gives[at] && slices.Contains(l.Changes[at].Parents, c.Hash()) }
		if c.Removes(name) && l.wasCut(c.Hash()) && len(u.after) < MostRemovals && !slices.Contains(u.after, c.Hash()) {
			u.after, needed = append(u.after, c.Hash()), needed || !slices.ContainsFunc(l.did[action{Add, name}], namesIt)
		}
	}
	m, listed := l.Find(name)
	u.Add, u.undo = []Member{m}, []Edit{{Add, m}}
	return u, needed && listed
}

// newAccount also has the removals that have been repeated since the cut.
func (l *List) newAccount() *account {
	a := l.baseAccount()
	for _, at := range l.did[action{Demote, repeatedChanges}] {
		for _, e := range l.Changes[at].Edits {
			if e.Name == repeatedChanges && len(e.DisplayName) > tagSize {
				tag, about := Tag([]byte(e.DisplayName[:tagSize])), answer{at, e.DisplayName[tagSize:]}
				if a.answers[about] = append(a.answers[about], tag); l.gives[at] {
					a.add(tag)
				}
			}
		}
	}
	return a
}

func (l *List) account() *account {
	if l.dealtWith == nil {
		l.dealtWith = l.newAccount()
	}
	return l.dealtWith
}

// seen returns what a new restatement names. A change that has been forgotten stays so, or its children would pass for late ones.
func (l *List) seen() []Tag {
	a := l.newAccount()
	for at, c := range l.Changes {
		if !a.forgetful || l.follows(at, l.places[l.base.Hash()]) {
			a.add(c.Hash().tag())
		}
	}
	return a.tags[max(len(a.tags)-mostSeen, 0):]
}

// passesBy reports whether the cut leaves a change without effect, though its restatement does not name it.
func (l *List) passesBy(c *Change) bool {
	at, held := l.places[c.Hash()]
	return l.base != nil && (!held || l.isLate(at)) && !l.account().has[c.Hash().tag()]
}

// isSurelyUnseen is for a change that the cut passes by. It reports whether that is too new to have been seen and then forgotten.
func (l *List) isSurelyUnseen(c *Change) bool {
	a := l.account()
	return !a.forgetful || slices.ContainsFunc(c.Parents, func(parent Hash) bool { return a.has[parent.tag()] })
}

// Knows reports whether the list takes account of a change: it holds it, its managers have declined it, or its cut has dealt with it.
// Where the cut may have forgotten it, only the dates can say.
func (l *List) Knows(c *Change) bool {
	if l.Holds(c.Hash()) || l.HasDeclined(c) {
		return true
	}
	return l.base != nil && (l.account().has[c.Hash().tag()] || (!l.isSurelyUnseen(c) && c.Made < l.base.Made))
}

// KnowsRemovals is Knows for all those of some changes that remove someone.
func (l *List) KnowsRemovals(name string, changes []*Change) bool {
	return !slices.ContainsFunc(changes, func(c *Change) bool { return c.Removes(name) && !l.Knows(c) })
}

// answered returns the late removals of someone with which some changes have dealt. A removal that a user has chosen deals with none.
func (l *List) answered(name string, changes ...int) (tags []Tag) {
	for _, at := range changes {
		tags = append(tags, l.account().answers[answer{at, name}]...)
	}
	l.steps += len(changes) + len(tags)
	return tags[max(len(tags)-MostRemovals, 0):]
}

// repeatsOnly reports whether a change removes someone only to repeat some of certain late removals.
func (l *List) repeatsOnly(at int, name string, certain []Tag) bool {
	repeated := l.answered(name, at)
	return repeated != nil && !slices.ContainsFunc(repeated, func(tag Tag) bool { return !slices.Contains(certain, tag) })
}
