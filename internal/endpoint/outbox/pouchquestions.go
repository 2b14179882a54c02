package outbox

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
)

// A question costs a pouch's device a trip. So a pouch asks all of an inquiry's questions at once, and its replies
// are matched to messages by their ids, since they come in a later run.

// questionsInAPouch is for one name. It covers as many letters as a pouch can seal.
const questionsInAPouch = 64

// Questions lists what the outbox has to ask of owners, for a pouch. The owners are those of each question's To.
func (o *Outbox) Questions() (asks []*wire.Ask) {
	for _, s := range o.keepers() {
		if o.askAboutKept(s, wire.MaxRefs); s.keeping != nil {
			asks = append(asks, s.keeping.inquiry.question)
		}
	}
	for _, s := range o.active {
		for count, after := 0, s.inquired.through; s.isInquiring() && count < questionsInAPouch; count++ {
			ask, about := o.inquirer.questionAfter(s.inquiry, after, wire.MaxRefs)
			if len(about) == 0 {
				break
			}
			asks, after = append(asks, ask), about[len(about)-1].pos
		}
	}
	return asks
}

func (s *stream) isInquiring() bool { return s.inquiry != nil && s.inquiry.step != finished }

// TakeCarriedReplies takes all the owners' replies to one of those. The questions about one name must come in their order.
func (o *Outbox) TakeCarriedReplies(ask *wire.Ask, replies []*wire.Reply) {
	s, x := o.streams[ask.To], o.inquirer
	switch {
	case s == nil:
	case len(ask.Acks) > 0 && s.keeping != nil:
		x.decideCarried(o.reopenKept(s, ask), replies)
	case s.isInquiring() && x.adopt(s.inquiry, ask):
		if q := s.inquiry; !x.decideCarried(q, replies) {
			x.closeQuestion(q)
			x.prepare(q) // a link is asked less at a time
		}
	}
}

// adopt makes a carried question the open one, if it is about the inquiry's next messages.
func (x *inquirer) adopt(q *inquiry, ask *wire.Ask) bool {
	_, next := x.questionAfter(q, q.stream.inquired.through, wire.MaxRefs)
	unasked := func(id wire.ID) bool { return !slices.Contains(ask.IDs, id) }
	if at := slices.IndexFunc(next, func(m *message) bool { return slices.ContainsFunc(m.ids(), unasked) }); at >= 0 {
		next = next[:at]
	}
	if len(next) == 0 {
		return false
	}
	if q.step != inLine {
		x.line = append(x.line, q)
	}
	x.closeQuestion(q)
	q.messages = next
	x.pose(q, ask)
	return true
}

// decideCarried waits for no third owner. That had its time while the pouch was at the relays, and can say no more.
func (x *inquirer) decideCarried(q *inquiry, replies []*wire.Reply) (closed bool) {
	for _, f := range replies {
		x.noteReply(q, q.question, f)
	}
	q.deadline = x.env.Now()
	return x.decide(q)
}
