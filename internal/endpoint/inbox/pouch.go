package inbox

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// An owner's reply to a pouch has each sender's waiting letters from the first on, and the answers that it keeps to them.
// So for each letter in it, it says what the reply to a question would: which come earlier, and who has taken it.

// A Visit is what one owner has said in its reply to a pouch.
type Visit struct {
	Way      *Carrier
	Frames   []wire.Frame
	Unsure   bool          // as in wire.Reply
	Takeover wire.Takeover // likewise
}

// TakeVisits takes the letters in the replies to one pouch, together and by date.
func (in *Inbox) TakeVisits(visits []Visit) {
	type arrival struct {
		*wire.Deliver
		ref wire.Ref
		way *Carrier
	}
	var arrivals []arrival
	holders := make(map[wire.Ref][]*Carrier)
	for _, v := range visits {
		for _, frame := range v.Frames {
			f, isLetter := frame.(*wire.Deliver)
			if !isLetter {
				continue
			}
			if ref := letter.RefOf(&f.Letter); !slices.Contains(holders[ref], v.Way) {
				arrivals, holders[ref] = append(arrivals, arrival{f, ref, v.Way}), append(holders[ref], v.Way)
			}
		}
	}
	slices.SortStableFunc(arrivals, func(a, b arrival) int { return a.ref.Compare(b.ref) })
	for _, a := range arrivals {
		// One owner alone may be hiding what the sender's lost store wrote. The next letter needs this one's records.
		if a.Letter.Break && len(holders[a.ref]) < 2 {
			in.senderOf(a.Letter.Route, a.Card)
			in.learnEnds(a.Deliver)
			continue
		}
		in.Received(a.way, a.Deliver)
	}
	for _, v := range visits {
		in.takeWordOf(v)
	}
}

// takeWordOf counts a visit as its owner's reply about the held letters that it has brought.
func (in *Inbox) takeWordOf(v Visit) {
	said := make(map[wire.ID]*wire.Reply)
	for _, frame := range v.Frames {
		if f, isReply := frame.(*wire.Reply); isReply && !f.IsForSender() && f.Question == 0 && len(f.Answers) > 0 {
			said[f.Answers[0].Answer.Ref.ID] = f
		}
	}
	for _, q := range in.sortedQueues() {
		for _, h := range q.letters {
			reply, answered := said[h.ref.ID]
			// The owner can't know the ids of a letter's files, or those of an earlier release. They take a question.
			if h.isLegacy || (answered && len(h.ids) > 1) || !slices.Contains(h.carriers(), Way(v.Way)) {
				continue
			}
			if !answered {
				reply = &wire.Reply{Unsure: v.Unsure, Takeover: v.Takeover}
			}
			ask := &wire.Ask{From: q.name, To: in.env.Identity.Name, IDs: h.ids, Before: h.ref.Date}
			if !in.lost.needed() || in.lost.descent > 0 { // the survey has brought every last ack of a lost store
				ask.Lost = wire.Leap{First: 1, Last: wire.MaxSerial}
			}
			in.noteReply(q, v.Way.From, &question{frame: ask, covers: map[*held]int{h: len(h.ids)}, implied: true}, reply)
		}
		in.reviewSoon(q)
	}
}

// followsSavedBody reports whether an earlier letter awaits a text that two owners' replies say they hold. That text is saved, and
// comes on a later trip, which may be days away. So no stopwatch ends this wait.
func (in *Inbox) followsSavedBody(q *queue, h *held) bool {
	for _, e := range q.letters {
		if e.ref.Date >= h.ref.Date {
			break
		}
		if e.state != awaitsBody || e.passed || e.ref.ID == h.ref.ID {
			continue
		}
		body, _ := e.message.Fields.LargeBody()
		var holders []roster.Key
		for _, c := range e.ways {
			if reply, carried := c.Way.(*Carrier); carried && reply.Holds[body.Blob] && isSecond(&holders, reply.From) && !in.files.lacksBody(e) {
				return true
			}
		}
	}
	return false
}

// AwaitsBodyOver names a sender whose next letter waits for a body of more than some size, if there is one.
func (in *Inbox) AwaitsBodyOver(size int64) (from string) {
	for _, q := range in.sortedQueues() {
		for _, h := range q.letters {
			if body, _ := h.message.Fields.LargeBody(); h.state == awaitsBody && !h.passed && body.Blob.Size > size {
				return q.name
			}
		}
	}
	return ""
}

// GreetedAt takes the time of the replies to a pouch. That moves no clock, but any other store had stopped by then.
func (in *Inbox) GreetedAt(at time.Time) {
	in.history.dateGreeting(at)
	in.reviewAll()
}

// Surveys lists what a pouch should ask about missed mail. Each owner goes on from there for as many pages as it can.
func (in *Inbox) Surveys() (asks []*wire.Senders) {
	if in.stranded.needed() {
		asks = append(asks, &wire.Senders{Stranded: true})
	}
	if !in.lost.needed() {
		return asks
	}
	var starts []string
	for _, owner := range in.env.Home().Relays {
		if p := in.lost.pageOf(owner.Key); !p.last {
			starts = append(starts, p.after)
		} else if p.partial {
			starts = append(starts, "")
		}
	}
	slices.Sort(starts)
	for _, after := range slices.Compact(starts) {
		asks = append(asks, &wire.Senders{Lost: in.lost.lost, After: after})
	}
	return asks
}

// TakeCarriedSenders takes a page that answers one of the Surveys, which may be of an earlier run.
func (in *Inbox) TakeCarriedSenders(way *Carrier, f *wire.Senders) {
	s := in.lost
	if f.Stranded {
		s = in.stranded
	}
	for _, item := range f.Items {
		if item.Answer != nil && !f.Stranded { // it proves itself, also once two other owners have ended the survey
			in.believe(item.Answer)
		}
	}
	if !s.needed() {
		return
	}
	s.pages = slices.DeleteFunc(s.pages, func(p page) bool { return p.owner == way.From && f.After == "" && s.canGrow(p) })
	s.pageOf(way.From).asked = true
	in.takeSenders(way, f)
}
