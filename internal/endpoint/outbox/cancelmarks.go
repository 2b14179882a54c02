package outbox

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A backup may have a message as queued that was cancelled afterwards. So a cancel leaves a signed mark with the device's own
// relays, and a store that went back asks for those before it uploads what it holds. A mark stops only a message that
// this store has not sent, so it never recalls saved mail.

// marksPatience is how long mail waits for a second relay, once one has replied. Silence alone frees nothing, since the link may be
// dead. Only a roll call's mail, or a camp, then makes it go unasked.
const marksPatience = 20 * time.Second

const awaitsMarksReason = "this device was restored, and its relays have yet to say whether this was cancelled since: it waits for them, unless you give it up"

func cancelMark(id wire.ID) wire.ID {
	sum := sha256.Sum256(append([]byte("driftwood/3 cancelled\x00"), id[:]...))
	return wire.MarkOf(wire.StartID(sum[:]))
}

// A markSearch goes through the messages that may have been cancelled, a few at a time.
type markSearch struct {
	left     []*message
	question *wire.Ask     // about the first of those, or nil if there are none
	askedAt  time.Duration // when that first left or, if it has one, had its first reply; or zero
	patience time.Duration // from then on
	dueAt    time.Duration // when it will have had the time for a reply
	replied  []roster.Key
	unsure   bool // a relay has replied to that question without being sure
	overdue  bool // the search has used up its patience, so such replies count too
	found    []wire.ID
	alarm    host.Alarm

	unwelcomed []*message   // see takeWelcome
	greetedBy  []roster.Key // the owners that have answered the greeting since then
	ownersLate host.Alarm
	clearUntil time.Duration // see TakeClearance
}

// quickestStandby is less time than it takes to back a device up, restore it elsewhere, and cancel a message there.
const quickestStandby = 10 * time.Second

func (o *Outbox) mayBeInACopy(m *message) bool {
	return m.pos <= o.loaded || o.env.Host.Clock().Wall.Sub(time.UnixMilli(m.row.SentMs)).Abs() >= quickestStandby
}

// Connected follows the first link to a relay, after a time without one. A standby may have run meanwhile.
func (o *Outbox) Connected() {
	o.marks.greetedBy = nil
	if o.env.Now() < o.marks.clearUntil {
		return
	}
	for _, s := range o.active {
		for _, m := range s.queue {
			if o.mayBeInACopy(m) {
				o.holdForWelcome(m)
			}
		}
	}
}

func (o *Outbox) holdForWelcome(m *message) {
	if !m.left && !m.awaitsWelcome {
		m.awaitsWelcome, o.marks.unwelcomed = true, append(o.marks.unwelcomed, m)
	}
}

// shareDoubts holds a new copy for as long as its lead, which may be nil, is held. No mark names the copy, so it follows the lead
// in the search, and is cancelled with that.
func (o *Outbox) shareDoubts(lead, m *message) {
	if lead == nil || !lead.stream.has(lead) {
		return
	}
	if lead.awaitsWelcome {
		o.holdForWelcome(m)
	}
	if lead.mayBeCancelled {
		m.mayBeCancelled, o.marks.left = true, append(o.marks.left, m)
		m.save(o.env.Store)
	}
}

// takeWelcome frees the mail that another copy of the store could have cancelled. A folder that was put back by hand, or has slept
// beside its standby, finds that out from its greeting, which an owner answers just before its welcome. It takes two owners, since one may lie.
// Another cell's relay cannot tell, nor can one that is catching up. But any welcome shows that the link is back, so the owners have one try's time to answer.
func (o *Outbox) takeWelcome() {
	switch {
	case len(o.marks.unwelcomed) == 0:
	case len(o.marks.greetedBy) >= 2:
		o.freeUnwelcomed()
	default:
		o.marks.ownersLate.NoLater(o.env.Host, o.env.Now()+2*o.parts.Links.Budget().RetryTimeout()+time.Second, o.freeUnwelcomed)
	}
}

// takeShown notes an owner's answer to the greeting. The inbox has acted on it by the time that the welcome comes.
func (o *Outbox) takeShown(p *links.Path) {
	if owner := p.Relay().Key; len(o.marks.unwelcomed) > 0 && p.AtHome() && !slices.Contains(o.marks.greetedBy, owner) {
		o.marks.greetedBy = append(o.marks.greetedBy, owner)
	}
}

func (o *Outbox) freeUnwelcomed() {
	o.marks.ownersLate.Stop()
	for _, m := range o.marks.unwelcomed {
		m.awaitsWelcome = false
	}
	o.marks.unwelcomed, o.marks.greetedBy = nil, nil
	o.eachActive(o.transmitter.proceed)
}

// searchForMarks starts afresh.
func (o *Outbox) searchForMarks() {
	o.marks.left, o.marks.overdue = nil, false
	for _, m := range o.waiting {
		if m.mayBeCancelled {
			o.marks.left = append(o.marks.left, m)
		}
	}
	slices.SortFunc(o.marks.left, byPosition)
	o.nextMarks()
}

func (o *Outbox) nextMarks() {
	search, own := &o.marks, o.env.Identity.Name
	search.question, search.askedAt, search.replied, search.found, search.unsure = nil, 0, nil, nil, false
	search.patience = marksPatience
	if since := (heldSince{}); record.Get(o.env.Store, heardOfMarks.Key(), &since) { // in an earlier run
		search.patience -= min(o.env.Host.Clock().Wall.Sub(since.Time).Abs(), marksPatience)
	}
	if len(search.left) == 0 {
		search.alarm.Stop()
		heardOfMarks.Take(o.env.Store)
		heldForMarks.Take(o.env.Store)
		return
	}
	search.question = &wire.Ask{Question: o.env.Chance.Uint64(), From: own, To: own}
	for _, m := range search.left[:min(len(search.left), idsInAQuestion)] {
		search.question.IDs = append(search.question.IDs, cancelMark(m.ref.ID))
	}
	o.askForMarks()
}

// askForMarks asks the device's own relays that have yet to reply. It follows each new link too.
func (o *Outbox) askForMarks() {
	search, now := &o.marks, o.env.Now()
	if search.question == nil || !o.parts.Links.Connected() {
		search.askedAt = 0
		return
	}
	timeout := 2*o.parts.Links.Budget().RetryTimeout() + time.Second
	if search.askedAt = cmp.Or(search.askedAt, now); now > search.askedAt+search.patience+timeout {
		if search.unsure || len(search.replied) > 0 { // whoever has replied may have marks for the rest
			search.overdue = true
			o.settleMarks(len(search.question.IDs))
			return
		}
		o.holdInSilence()
	}
	for _, p := range o.parts.Links.Ranked() {
		if p.AtHome() && !slices.Contains(search.replied, p.Relay().Key) {
			p.Allow(replyBytes)
			p.Send(search.question)
		}
	}
	search.dueAt = now + timeout
	o.env.After(&search.alarm, timeout+min(now-search.askedAt, marksPatience), o.askForMarks)
}

// hurryMarks follows new mail, which would otherwise wait for a question that is repeated ever more rarely.
func (o *Outbox) hurryMarks(s *stream) {
	if s.reason == awaitsMarksReason && o.marks.alarm.IsSet() {
		o.marks.alarm.NoLater(o.env.Host, max(o.env.Now(), o.marks.dueAt), o.askForMarks)
	}
}

// holdInSilence says why the mail waits. What holds up a roll call's goes, since a call for help matters more than a cancel.
func (o *Outbox) holdInSilence() {
	for _, m := range o.marks.left {
		if s := m.stream; s.priority() == ahead {
			o.settleMark(m, false)
		} else if m.mayBeCancelled && s.has(m) && s.reason == "" {
			o.explain(s, awaitsMarksReason)
		}
	}
}

// heldForMarks has the time, by the device's clock, at which mail for a camp first waited for the search.
const heldForMarks rows.Rewind = 'm'

// heardOfMarks has the time of the first reply to the open question, so that the wait for a second adds up over short runs.
const heardOfMarks rows.Rewind = 'n'

type heldSince struct{ time.Time }

func (h *heldSince) Code(c *wire.Coder) { c.Time(&h.Time) }

// AwaitsMarks reports whether mail for a name cannot be carried yet. A link to the relays may take longer than
// one to the camp, so the mail waits for one. It does so only once, however short the device's runs are.
func (o *Outbox) AwaitsMarks(name string) bool {
	s := o.streams[name]
	if o.marks.question == nil || s == nil || !slices.ContainsFunc(s.queue, func(m *message) bool { return m.mayBeCancelled }) {
		return false
	}
	now := o.env.Host.Clock().Wall
	since := heldSince{now}
	if !record.Get(o.env.Store, heldForMarks.Key(), &since) {
		record.Put(o.env.Store, heldForMarks.Key(), &since)
	}
	return o.parts.Links.Connected() || now.Sub(since.Time).Abs() < marksPatience
}

// takeMarks takes a mark from any relay, since it proves itself. That there is none takes two that are sure.
func (o *Outbox) takeMarks(p *links.Path, f *wire.Reply) {
	search := &o.marks
	if search.question == nil || f.Question != search.question.Question || !p.AtHome() || slices.Contains(search.replied, p.Relay().Key) {
		return
	}
	for _, mark := range o.marksIn(search.question, f) {
		search.found = append(search.found, mark.Ref.ID)
	}
	if !search.unsure && len(search.replied) == 0 { // the others get their time, however long the link was dead
		search.askedAt = o.env.Now()
	}
	if o.env.Store.Get(heardOfMarks.Key()) == nil {
		record.Put(o.env.Store, heardOfMarks.Key(), &heldSince{o.env.Host.Clock().Wall})
	}
	if search.overdue || !f.Unsure && !f.Partial {
		search.replied = append(search.replied, p.Relay().Key)
	} else {
		search.unsure = true
	}
	isAwaited := func(p *links.Path) bool { return p.AtHome() && !slices.Contains(search.replied, p.Relay().Key) }
	if len(search.replied) == 2 || search.overdue && !slices.ContainsFunc(o.parts.Links.Ranked(), isAwaited) {
		o.settleMarks(len(search.question.IDs))
	}
}

// marksIn lists those of a reply that are true.
func (o *Outbox) marksIn(question *wire.Ask, f *wire.Reply) (marks []wire.Answer) {
	for _, kept := range f.Answers {
		if a := &kept.Answer; a.Kind == wire.Acked && a.From == question.From && slices.Contains(question.IDs, a.Ref.ID) && letter.AnswerSigned(o.key(), a) {
			marks = append(marks, *a)
		}
	}
	return marks
}

// settleMarks cancels or frees the search's first messages.
func (o *Outbox) settleMarks(count int) {
	settled, found := o.marks.left[:count], o.marks.found
	o.marks.left = o.marks.left[count:]
	heardOfMarks.Take(o.env.Store)
	o.nextMarks()
	for _, m := range settled {
		o.settleMark(m, slices.Contains(found, cancelMark(m.ref.ID)))
	}
}

func (m *message) isAtRelays() bool { return m.stage > sealed || m.receipts != (receipts{}) }

func (o *Outbox) settleMark(m *message, marked bool) {
	if !m.mayBeCancelled || !m.stream.has(m) {
		return
	}
	m.mayBeCancelled = false
	if m.stream.reason == awaitsMarksReason {
		o.explain(m.stream, "")
	}
	if marked && !m.isAtRelays() {
		o.cancel(m)
		o.cancelCopies(m)
	} else {
		m.save(o.env.Store)
	}
	o.transmitter.proceed(m.stream)
}
