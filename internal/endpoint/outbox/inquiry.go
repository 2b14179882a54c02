package outbox

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A phone may have acknowledged mail, and been lost before the sender heard of it. So once a key has lost its name,
// the owners are asked which of its acks they count.
//
// An ack counts here only on two owners' word. Otherwise the phone's thief and one liar could keep mail from the
// replacement, since honest owners count no ack that came after they knew that the key had ended. So an inquiry waits
// for two owners however long that takes, as the saving of the new letters would.

const (
	// A sender may have thousands of recipients revoked at once, and new mail must not wait behind their questions.
	inquiriesAtOnce = 4
	idsInAQuestion  = 16
	// replyBytes is about the most that one owner's reply costs.
	replyBytes = 3 << 10
	// thirdOwnerWait is how long an inquiry waits for the third owner, when two differ.
	thirdOwnerWait = 30 * time.Second
)

// An inquiryStep is where an inquiry stands.
type inquiryStep uint8

const (
	inLine inquiryStep = iota
	asking
	finished
)

// An inquiry goes through a stream's messages in order, a few at a time.
type inquiry struct {
	stream *stream
	next   wire.KeyID // that now holds the name, or zero for none
	step   inquiryStep
	// conclude, if it is set, takes the acks that two owners count, and the inquiry then ends. See kept.go.
	conclude func(counted []wire.Answer)
	// oneIsEnough has it take those that any owner counts. See untaken.go.
	oneIsEnough bool
	forMarks    bool // the device's own

	question *wire.Ask
	forPouch bool                         // it is about kept messages, and longer than a link should be asked
	messages []*message                   // that it is about
	replies  map[roster.Key][]wire.Answer // the true acks that each owner counts
	tries    int
	deadline time.Duration // for the third owner; zero until two have replied
	alarm    host.Alarm

	waitedInVain bool // for the third owner, at an earlier question
}

// inquired is how far the inquiry for a name's next key has come. It is stored, since each reply may come in another run.
type inquired struct {
	next    wire.KeyID
	through uint64
	waited  bool // for the third owner, so a later run need not give that all its time again
}

// ackAmong returns a key's ack of an id, or nil.
func ackAmong(acks []wire.Answer, key wire.KeyID, id wire.ID) *wire.Answer {
	at := slices.IndexFunc(acks, func(a wire.Answer) bool { return a.ToKey == key && a.Ref.ID == id })
	if at < 0 {
		return nil
	}
	return &acks[at]
}

// An inquirer runs the inquiries.
type inquirer struct {
	env    *env.Env
	links  *links.Set
	outbox *Outbox

	asked  map[uint64]*inquiry // by the number of its question
	line   []*inquiry
	asking int
	alarm  host.Alarm
}

// settled reports whether the stream's inquiry for the next key has finished. If not, the stream is addressed again once it has.
func (x *inquirer) settled(s *stream, next wire.KeyID) bool {
	if s.inquiry == nil || s.inquiry.next != next {
		if s.inquiry != nil {
			x.end(s)
		}
		s.inquiry = &inquiry{stream: s, next: next}
		if s.inquired.next != next {
			s.inquired = inquired{next: next}
		}
		s.inquiry.waitedInVain = s.inquired.waited
		if x.prepare(s.inquiry) {
			x.line = append(x.line, s.inquiry)
			x.serveSoon()
		}
	}
	return s.inquiry.step == finished
}

// prepare makes the question about the next messages. If there is none to ask, the inquiry has finished.
func (x *inquirer) prepare(q *inquiry) (more bool) {
	var ask *wire.Ask
	ask, q.messages = x.questionAfter(q, q.stream.inquired.through, idsInAQuestion)
	if len(q.messages) == 0 {
		q.step = finished
		return false
	}
	x.pose(q, ask)
	return true
}

// questionAfter asks about the messages after a position that a former phone may have had, for up to so many ids.
func (x *inquirer) questionAfter(q *inquiry, after uint64, most int) (ask *wire.Ask, about []*message) {
	s := q.stream
	ask = x.newQuestion(s)
	for m := s.nextOfAll(after); m != nil && (m.toKey != wire.KeyID{} || !s.queues(m)); m = s.nextOfAll(m.pos) {
		if len(ask.IDs) > 0 && len(ask.IDs)+1+len(m.claims) > most {
			break
		}
		about, ask.IDs = append(about, m), append(ask.IDs, m.ids()...)
	}
	return ask, about
}

// ids lists the message's own, and those of its claims.
func (m *message) ids() []wire.ID {
	ids := []wire.ID{m.ref.ID}
	for _, c := range m.claims {
		ids = append(ids, c.id)
	}
	return ids
}

func (x *inquirer) newQuestion(s *stream) *wire.Ask {
	return &wire.Ask{Question: 1 + x.env.Chance.Uint64N(1<<63-1), From: x.env.Identity.Name, To: s.to}
}

func (x *inquirer) pose(q *inquiry, ask *wire.Ask) {
	q.step, q.question, q.replies, q.tries, q.deadline = inLine, ask, make(map[roster.Key][]wire.Answer), 0, 0
	x.asked[ask.Question] = q
}

// end forgets a stream's inquiry.
func (x *inquirer) end(s *stream) {
	if s.inquiry != nil {
		x.closeQuestion(s.inquiry)
		s.inquiry = nil
	}
	if s.inquired.through != 0 || s.inquired.waited {
		s.inquired = inquired{}
		s.save(x.env.Store)
	}
}

func (x *inquirer) closeQuestion(q *inquiry) {
	if q.question != nil {
		delete(x.asked, q.question.Question)
	}
	x.endTurn(q, finished)
}

func (x *inquirer) endTurn(q *inquiry, next inquiryStep) {
	if q.step == asking {
		x.asking--
		x.serveSoon()
	}
	q.step = next
	q.alarm.Stop()
}

func (x *inquirer) serveSoon() { x.alarm.NoLater(x.env.Host, x.env.Now(), x.serve) }

func (x *inquirer) serve() {
	for len(x.line) > 0 && x.asking < inquiriesAtOnce && x.outbox.transmitter.mayUpload() {
		if wait := x.links.Budget().Wait(budget.Retries); wait > 0 {
			x.alarm.NoLater(x.env.Host, x.env.Now()+wait, x.serve)
			return
		}
		q := x.line[0]
		x.line = pace.Shift(x.line)
		switch {
		case q.step != inLine:
		case q.forPouch:
			x.outbox.askAboutKept(q.stream, idsInAQuestion)
		default:
			x.ask(q)
		}
	}
}

func (x *inquirer) ask(q *inquiry) {
	q.step = asking
	x.asking++
	ways, timeout := x.outbox.transmitter.ways(q.stream), x.links.Budget().RetryTimeout()
	x.links.Budget().Charge(budget.Retries, x.outbox.transmitter.repeat(ways[q.tries%len(ways)], q.question))
	// A full reply takes a thin link many retry timeouts.
	wait := timers.Silence.Wait(timeout, q.tries/3, 0) + pace.Transfer(2*len(q.question.IDs)*answerBytes, x.links.Budget().Rate())
	// Once each way has been tried for the third owner, a repeat mostly brings the same two replies again.
	if len(q.replies) == 2 && q.tries+1 >= len(ways) {
		wait = max(wait, min(thirdOwnerWait/2, q.deadline-x.env.Now()))
	}
	x.env.After(&q.alarm, wait, func() {
		if x.decide(q) {
			return
		}
		q.tries++
		if q.tries > 2*len(ways) && len(q.replies) < 2 && x.outbox.parts.Fresh.Vouched() {
			x.links.Detour(x.env.CellOf(q.stream.to))
		}
		x.endTurn(q, inLine)
		x.line = append(x.line, q)
	})
}

func (x *inquirer) takeReply(p *links.Path, f *wire.Reply) {
	q := x.asked[f.Question]
	if q == nil {
		return
	}
	if q.forMarks && p.AtHome() && !f.Unsure && !f.Partial { // a home relay answers those by itself
		q.replies[p.Relay().Key] = x.outbox.marksIn(q.question, f)
	}
	for range x.noteReply(q, q.question, f) {
		p.Allow(replyBytes)
	}
	x.decide(q)
}

// noteReply returns how many more owners have now replied.
func (x *inquirer) noteReply(q *inquiry, ask *wire.Ask, f *wire.Reply) (owners int) {
	if q.conclude == nil && x.isUnaware(q, f) {
		return 0
	}
	checkable := *f
	if holder := x.outbox.parts.Cards.Usable(ask.To); q.conclude != nil && holder != nil { // owners send only former keys' cards
		checkable.Cards = append(slices.Clip(f.Cards), holder.Bytes())
	}
	wasRecipients := func(c *card.Card) bool { return q.addressed(c.KeyID()) || x.outbox.parts.Cards.Had(ask.To, c) }
	for _, v := range f.Vouches {
		owner := x.env.CellOf(q.stream.to).Relays[v.Seat].Key
		pair := x.env.Pairs.With(owner)
		_, replied := q.replies[owner]
		if !replied && pair != nil && pair.CheckReply(ask, f, v.Proof) {
			q.replies[owner] = letter.CountedAcks(ask, &checkable, wasRecipients)
			owners++
		}
	}
	return owners
}

// addressed reports whether a message that the question is about was sealed to this former key.
func (q *inquiry) addressed(key wire.KeyID) bool {
	return key != q.next && slices.ContainsFunc(q.messages, func(m *message) bool { return m.toKey == key })
}

// isUnaware reports whether a reply has a former key's ack without its card. That owner has yet to hear of the key's end,
// or had not when a pouch was with it. It is asked again.
// An ack of a key that this device has never heard of shows nothing of the kind.
func (x *inquirer) isUnaware(q *inquiry, f *wire.Reply) bool {
	var checkable []wire.KeyID
	for _, data := range f.Cards {
		if c, err := card.Parse(data); err == nil {
			checkable = append(checkable, c.KeyID())
		}
	}
	view := x.outbox.parts.Cards.View(q.stream.to)
	return slices.ContainsFunc(f.Answers, func(k wire.KeptAnswer) bool {
		return (view.Gone(k.Answer.ToKey) || q.addressed(k.Answer.ToKey)) && !slices.Contains(checkable, k.Answer.ToKey)
	})
}

// decide closes a question once two owners agree, all three have replied, or the third has had its time.
func (x *inquirer) decide(q *inquiry) (closed bool) {
	var byOne, byTwo []wire.Answer
	replies := 0
	for _, owner := range x.env.CellOf(q.stream.to).Relays {
		acks, replied := q.replies[owner.Key]
		for _, a := range acks {
			if ackAmong(byOne, a.ToKey, a.Ref.ID) != nil {
				byTwo = append(byTwo, a)
			}
		}
		if replied {
			byOne, replies = append(byOne, acks...), replies+1
		}
	}
	if replies < 2 {
		return false
	}
	if q.oneIsEnough {
		byTwo = byOne
	}
	disputed := func(a wire.Answer) bool { return ackAmong(byTwo, a.ToKey, a.Ref.ID) == nil }
	if replies == 2 && slices.ContainsFunc(byOne, disputed) {
		if q.deadline == 0 {
			q.deadline = x.env.Now() + x.patienceFor(q)
			if s := q.stream; s.inquiry == q && !s.inquired.waited {
				s.inquired.waited = true
				s.save(x.env.Store)
				x.env.Store.Sync(func() {})
			}
		}
		if x.env.Now() < q.deadline {
			return false
		}
		q.waitedInVain = true
	}
	x.closeQuestion(q)
	if q.conclude != nil {
		q.conclude(byTwo)
		return true
	}
	s, last := q.stream, q.messages[len(q.messages)-1]
	// A phone takes mail in order, so after a stretch that it never had there is little to find. The next phone
	// asks about each repeat itself, unless that comes from nearby.
	more := len(byTwo) > 0 || last.stage == acknowledged || x.outbox.parts.InCamp()
	for _, m := range q.messages {
		x.deliverIfTaken(m, byTwo)
	}
	if s.inquiry == q && more {
		s.inquired.through = last.pos
		s.save(x.env.Store)
	}
	if s.inquiry == q && more && x.prepare(q) {
		x.line = slices.Insert(x.line, 0, q)
		x.serveSoon()
	} else {
		x.outbox.FollowCard(s.to)
	}
	return true
}

// patienceFor is short once the third owner has had its time, or a liar could add that to every few messages.
func (x *inquirer) patienceFor(q *inquiry) time.Duration {
	if q.waitedInVain {
		return min(2*x.links.Budget().RetryTimeout(), thirdOwnerWait)
	}
	return thirdOwnerWait
}

// deliverIfTaken ends a message if one phone has acknowledged all of it: its letter and each of its claims.
func (x *inquirer) deliverIfTaken(m *message, counted []wire.Answer) {
	var acks []wire.Answer
	if m.ack != nil {
		acks = append(acks, *m.ack)
	}
	for _, c := range m.claims {
		if !c.open() {
			acks = append(acks, wire.Answer{Kind: c.ackKind(), ToKey: m.toKey, Ref: wire.Ref{ID: c.id}})
		}
	}
	acks = slices.DeleteFunc(acks, func(a wire.Answer) bool { return ackAmong(m.nearbyAcks, a.ToKey, a.Ref.ID) != nil })
	acks = append(acks, counted...)
	whole := slices.IndexFunc(acks, func(a wire.Answer) bool {
		lacks := func(c *claim) bool { ack := ackAmong(acks, a.ToKey, c.id); return ack == nil || !isClaimAck(ack) }
		return a.Ref.ID == m.ref.ID && !slices.ContainsFunc(m.claims, lacks)
	})
	if whole < 0 || !m.stream.has(m) {
		return
	}
	for _, c := range m.claims {
		c.state, c.missed = report.Delivered, ackAmong(acks, acks[whole].ToKey, c.id).Kind == wire.FileMissed
	}
	m.left, m.nearbyAcks = true, nil
	x.outbox.acknowledge(m, &acks[whole])
}
