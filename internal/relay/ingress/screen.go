package ingress

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
)

// screen gives a device the records of those names whose keys have ended, among some that it takes to be held.
// That reads many rows, so it shares the ration of the lists of senders.
func (s *session) screen(keys []wire.HeldKey) {
	if len(keys) == 0 || !s.pages.Take(s.in.node.Host.Now(), timers.SendersPage, 4) {
		return
	}
	s.tellOfEnds()
	told := 0
	for _, held := range keys {
		isHeld := func(id wire.KeyID) bool { return wire.HeldKeyOf(held.Name, id) == held }
		if told < wire.MaxScreenedEnds && slices.ContainsFunc(s.in.cards.View(held.Name).EndedKeys(), isHeld) {
			s.contact.Send(s.in.cards.Answer(held.Name))
			told++
		}
	}
}

// recentEnds are the last keys of which this run has learned an end. A device with many names to screen asks about these first.
type recentEnds struct {
	keys    []wire.EndedKey
	dropped int // from the front of those
}

// NoteEnds follows the storing of a record.
func (in *Ingress) NoteEnds(c *card.Card) {
	const mostKept = 1024
	for _, key := range holder.Ends(c) {
		in.ends.keys = append(in.ends.keys, wire.EndedKey(key[:]))
	}
	extra := max(len(in.ends.keys)-mostKept, 0)
	in.ends.keys, in.ends.dropped = in.ends.keys[extra:], in.ends.dropped+extra
}

// tellOfEnds gives a session those that it has not had. At first that is only the newest few.
func (s *session) tellOfEnds() {
	ends := &s.in.ends
	from := max(s.endsTold-ends.dropped, 0)
	if !s.hasScreened {
		from, s.hasScreened = max(len(ends.keys)-wire.MaxEnded, 0), true
	}
	untold := ends.keys[from:min(from+wire.MaxEnded, len(ends.keys))]
	if s.endsTold = ends.dropped + from + len(untold); len(untold) > 0 {
		s.contact.Send(&wire.Cards{Ended: slices.Clone(untold)})
	}
}
