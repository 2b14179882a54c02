package ingress

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// A device that restarts, or whose address changes, leaves a link behind that only looks alive. So a new link ends
// those of its own start and of the start before. A link of any other start may be dead too, or may belong to a
// second copy of the device's folder, and two copies must not throw each other out for ever. So the relay knocks at
// each of them. Those that answer are twins. All may send, and the mail goes to the one with the lowest start id, on
// which the three owners agree without asking each other. Until then it goes to the newest link.

const (
	mostCopies = 4
	// A copy loses its link after so many rounds of housekeeping in which it is knocked at and says nothing. If it lives, it dials again.
	mostSilentRounds = 3
)

// A twinning is a session's part among several of one name.
type twinning struct {
	knock    uint64        // the nonce that it has been asked to return since the last of the others came
	answered bool          // it has returned that
	isTwin   bool          // it has answered while another did
	toldAt   time.Duration // when it was last told so
	read     int64         // of the link's bytes, at the last round
	silent   int           // rounds since it last spoke

	sawWaiting bool          // mail waited at the last round
	hadTurn    bool          // it left mail unanswered, since all copies last had a turn
	passedOver bool          // another copy was chosen
	inVain     int           // turns in a row, since mail last stopped waiting
	turnAt     time.Duration // when its latest began
}

// seat adds a new session to its name's, and closes those that it takes over from.
func (in *Ingress) seat(s *session) {
	name := s.card.Name
	for _, old := range in.sessions[name] {
		if s.supersedes(old) {
			in.mesh.HangUp(old.contact)
		}
	}
	if others := in.sessions[name]; len(others) == mostCopies {
		in.mesh.HangUp(others[0].contact)
	}
	in.sessions[name] = append(slices.Clip(in.sessions[name]), s)
	in.devices++
	if len(in.sessions[name]) == 1 {
		return
	}
	in.crowded[name] = true
	for _, each := range in.sessions[name] {
		each.knock, each.answered = in.node.Chance.Uint64(), false
		each.contact.Send(&wire.Knock{Nonce: each.knock})
	}
}

func (s *session) supersedes(old *session) bool {
	ours, theirs := s.greeting.Greeting, old.greeting.Greeting
	if ours == nil || theirs == nil || s.card.Key != old.card.Key {
		return true
	}
	return ours.Start == theirs.Start || (ours.Previous == theirs.Start && !old.isTwin)
}

// unseat passes the mail to another copy, if there is one.
func (in *Ingress) unseat(s *session) {
	name := s.card.Name
	others := slices.DeleteFunc(slices.Clone(in.sessions[name]), func(other *session) bool { return other == s })
	in.sessions[name] = others
	in.devices--
	if len(others) == 0 {
		delete(in.sessions, name)
	}
	if len(others) <= 1 {
		delete(in.crowded, name)
	}
	for _, other := range others {
		in.node.Host.After(0, func() {
			if sessionOn(other.contact) == other {
				other.review()
			}
		})
	}
}

// takeKnock hears that a link is alive. If another has answered too, each was alive after the other came.
func (s *session) takeKnock(f *wire.Knock) {
	if f.Nonce != s.knock {
		return
	}
	in, name, now := s.in, s.card.Name, s.in.node.Host.Now()
	s.answered = true
	alive := slices.DeleteFunc(slices.Clone(in.sessions[name]), func(c *session) bool { return !c.answered })
	if len(alive) < 2 {
		return
	}
	if !in.Copied(name) {
		in.node.Log.Warn("a device runs on two machines", "device", name)
	}
	in.noteCopied(name, s.card.Key)
	for i, c := range alive {
		if !c.isTwin || now >= c.toldAt+timers.TwinNotice {
			c.isTwin, c.toldAt = true, now
			c.contact.Send(&wire.Twin{Start: alive[(i+1)%len(alive)].greeting.Start})
		}
	}
	for _, c := range alive {
		c.serveMail()
	}
}

// winsMail reports whether the session is the one to get its name's mail, and then takes it from the others.
func (s *session) winsMail() bool {
	copies := s.in.sessions[s.card.Name]
	if len(copies) > 1 && chooseCopy(copies) != s {
		return false
	}
	for _, other := range copies {
		if other != s {
			other.stopFeed()
		}
	}
	s.passedOver = false
	return true
}

// chooseCopy takes the sessions in the order in which they came. One of them must have asked for its mail.
func chooseCopy(copies []*session) (chosen *session) {
	asking := slices.DeleteFunc(slices.Clone(copies), func(c *session) bool { return c.prefer == nil })
	for _, c := range slices.Backward(asking) {
		switch {
		case chosen == nil, chosen.passedOver && !c.passedOver:
			chosen = c
		case c.isTwin && !c.passedOver && bytes.Compare(c.greeting.Start[:], chosen.greeting.Start[:]) < 0:
			chosen = c
		}
	}
	return chosen
}

// reviewCopies is a round of housekeeping for the names that have several sessions.
func (in *Ingress) reviewCopies() {
	in.forgetOldCopies()
	for _, name := range slices.Sorted(maps.Keys(in.crowded)) {
		for _, s := range in.sessions[name] {
			s.knockAgain()
		}
		for _, s := range in.sessions[name] {
			if s.feed != nil && in.crowded[name] {
				s.reviewTurn()
			}
		}
	}
}

// knockAgain closes a link that stays silent. While a dead copy has the feed, the living one gets no notices from
// this relay, and so depends on one owner that may lie.
func (s *session) knockAgain() {
	s.silent++
	if read := s.contact.Link().BytesRead(); read != s.read {
		s.read, s.silent = read, 0
	}
	if s.silent >= mostSilentRounds {
		s.in.mesh.HangUp(s.contact)
		return
	}
	s.answered = false
	s.contact.Send(&wire.Knock{Nonce: s.knock})
}

// reviewTurn takes the mail from a copy that has answered none of it for two rounds of housekeeping.
func (s *session) reviewTurn() {
	waiting, progressAt := s.feed.Waiting()
	if !waiting {
		s.inVain = 0
	}
	if s.inVain > 0 {
		progressAt = max(progressAt, s.turnAt)
	}
	// Each turn starts the notices afresh, so mail that no copy can take goes round more slowly.
	stuck := waiting && s.sawWaiting && s.in.node.Host.Now()-progressAt > 2*timers.Housekeeping<<min(s.inVain, 2)
	s.sawWaiting = waiting && !stuck
	if stuck {
		s.passOn(s.in.sessions[s.card.Name])
	}
}

// passOn gives the mail to the copy that was heard last, of those that have not had a turn. When all
// have had one, a new round begins.
func (s *session) passOn(copies []*session) {
	s.hadTurn, s.inVain = true, s.inVain+1
	if !slices.ContainsFunc(copies, func(c *session) bool { return !c.hadTurn }) {
		for _, c := range copies {
			c.hadTurn = c == s
		}
	}
	var next *session
	for _, c := range copies {
		if !c.hadTurn && (next == nil || c.heardAt > next.heardAt) {
			next = c
		}
	}
	for _, c := range copies {
		c.passedOver, c.turnAt = c != next, s.in.node.Host.Now()
	}
	for _, c := range copies {
		c.serveMail()
	}
}

// copied notes a key that has lately run on two machines.
type copied struct {
	key   roster.Key
	until time.Duration
}

// noteCopied stores the note, since the copies may not both be awake after a restart of the relay.
func (in *Ingress) noteCopied(name string, key roster.Key) {
	if in.copied[name].key != key {
		in.node.Store.Put(record.Key(node.CopiedTable, name), key[:])
	}
	in.copied[name] = copied{key, in.node.Host.Now() + timers.CopiedDevice}
}

// loadCopied gives each note its whole time again, as nobody could read it while the relay was down.
func loadCopied(n *node.Node) map[string]copied {
	notes := make(map[string]copied)
	record.Each(n.Store, node.CopiedTable, func(row, value []byte) {
		note := copied{until: n.Host.Now() + timers.CopiedDevice}
		copy(note.key[:], value)
		notes[string(row)] = note
	})
	return notes
}

func (in *Ingress) forgetOldCopies() {
	for _, name := range slices.Sorted(maps.Keys(in.copied)) {
		if in.node.Host.Now() >= in.copied[name].until {
			delete(in.copied, name)
			in.node.Store.Delete(record.Key(node.CopiedTable, name))
		}
	}
}

// Copied reports whether the device that holds a name runs on two machines, or lately did.
func (in *Ingress) Copied(name string) bool {
	c, noted := in.copied[name]
	if !noted || !in.node.Owns(name) {
		return false
	}
	holder := in.cards.View(name).Holder
	return holder != nil && holder.Key == c.key
}

// Copies counts the names for which Copied is true.
func (in *Ingress) Copies() (count int) {
	for name := range in.copied {
		if in.Copied(name) {
			count++
		}
	}
	return count
}
