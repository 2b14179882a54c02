package teams

import (
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
)

// TakePost follows a post that enters the inbox. It reports whether the list does not let its sender post, and whether
// the post is therefore shown as a message to this device alone. It is not if it names a newer list, which may let her.
func (s *Set) TakePost(from string, ref team.Ref) (unlisted, private bool) {
	h, device := s.get(ref.ID), from
	from = s.cards.AddressOf(device)
	if h.state == report.Left {
		s.noteGuide(h, from)
	}
	s.hearWitness(h, ref, device, wire.KeyID{})
	s.compare(h, from, ref, s.askDelay(h, from))
	if h.list.Announcements && !h.list.Manages(from) {
		return h.behind(ref) || !h.list.Has(from), !h.behind(ref)
	}
	return !h.list.Has(from), false
}

func (h *held) letsPost(name string) bool {
	return h.has(name) && (!h.list.Announcements || h.list.Manages(name))
}

// A span is the positions of the inbox after one and up to another.
type span struct{ after, last uint64 }

func (p *span) code(c *wire.Coder) { c.Uint(&p.after); c.Uint(&p.last) }

const mostSuspect = 64

// suspect notes posts that came while a removal waited, in the mailbox or on this device. They were taken ahead of it, but may have been written after it.
func (h *held) suspect(after, last uint64) {
	if after < last {
		h.suspects = slices.DeleteFunc(h.suspects, func(p span) bool { return p.after == after })
		h.suspects = append(h.suspects[max(len(h.suspects)-mostSuspect+1, 0):], span{after, last})
	}
}

// Annotate adds what the teams say of a message's sender, and of the team that it was posted to.
func (s *Set) Annotate(in *report.Incoming) {
	in.DeskName = s.cards.WritersName(in.From, cmp.Or(in.Device, in.From))
	in.DisplayName = cmp.Or(in.DeskName, s.Person(in.From).DisplayName)
	if id, isPost := team.ParseID(in.Team); isPost {
		h := s.get(id)
		isSuspect := slices.ContainsFunc(h.suspects, func(p span) bool { return p.after < in.Pos && in.Pos <= p.last })
		if made, found := h.list.RemovedAt(in.From); found && !h.list.Has(in.From) && uint64(max(in.Received.UnixMilli(), 0)) > made { // it has overtaken the removal
			isSuspect = true
		}
		// A post may come ahead of the list that adds its sender.
		in.TeamState, in.Unlisted = h.state, ((in.Unlisted || isSuspect) && !h.letsPost(in.From)) || s.isBehindRemoval(h, in)
	}
}

// isBehindRemoval reports whether a manager's removal of a post's sender has come before it, and has yet to be judged.
func (s *Set) isBehindRemoval(h *held, in *report.Incoming) bool {
	removes := func(c *team.Change) bool { return c.Removes(in.From) && !h.list.Holds(c.Hash()) }
	return slices.ContainsFunc(s.kept, func(n *news) bool {
		return n.ref.ID == h.ref.ID && n.standing == unjudged && n.behind < in.Pos && h.list.Manages(n.from) && slices.ContainsFunc(n.ownRemovals(), removes)
	})
}
