package rollcall

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/wire"
)

// noteOf returns a message's note and the field that holds it. The note is nil if it does not parse.
func noteOf(m *rows.Message) (*note, *label.Field) {
	at := slices.IndexFunc(m.Fields, func(f label.Field) bool { return f.Kind == label.RollCall || f.Kind == label.RollCallNote })
	if at < 0 {
		return nil, nil
	}
	n := new(note)
	if wire.Unmarshal(m.Fields[at].Value, n) != nil {
		n = nil
	}
	return n, &m.Fields[at]
}

// Take implements endpoint.RollCalls. A quiet message enters the inbox after all if it has news for the user, and any other
// stays out if it only repeats one that she has been shown.
func (s *Set) Take(m *rows.Message, by wire.KeyID) {
	n, field := noteOf(m)
	news, isRepeat := false, false
	switch {
	case field == nil:
	case n != nil && n.kind == lostNote:
		s.restateTo(m.Peer)
	case n == nil || m.Person() == s.Persons.Own():
		s.takeWord(m, field, by)
		s.takeFromSeat(m, field, by)
		s.takeFromErased(m, field, by)
		s.takeAhead(m, field, by)
		news = len(m.Body) > 0
	case !n.fromCaller() && !n.isSound(),
		s.callOf(n, m.Peer, s.Env.Identity.Name) == nil && !s.makeRoom(m.Peer):
		news = len(m.Body) > 0 // it is shown as an ordinary message
	case n.fromCaller():
		isRepeat = s.callWith(m.Peer, n.salt).hasShown(n, string(m.Body))
		news = s.takeFromCaller(m, n)
	default:
		news, isRepeat = s.takeFromAnswerer(m, n, by)
	}
	if news && field.Kind == label.RollCallNote { // it says again what a lost store may have shown, and later mail may be ahead of it
		m.MayRepeat, m.OrderUnknown = true, !m.Late
	}
	if news {
		field.Kind = label.RollCall
	} else if isRepeat {
		field.Kind = label.RollCallNote
	}
	if c := s.callOf(n, m.Peer, s.Env.Identity.Name); c != nil && !c.mine && !c.deleted && field.Kind == label.RollCall {
		c.alert()
		s.save(c)
	}
}

// IsAnswer implements endpoint.RollCalls.
func (s *Set) IsAnswer(m *rows.Message) bool {
	n, _ := noteOf(m)
	return n != nil && (n.kind == answerNote || n.kind == silenceNote)
}

// mayBeStale needs no proof, unlike the inbox's mark. A needless doubt costs one more question, and a stale "safe" may cost a life.
func mayBeStale(m *rows.Message) bool { return m.Late || m.SeemsLate }

// mostOfOne bounds the calls that one name can make this device hold in memory, and watch.
const mostOfOne = 256

// makeRoom reports whether a name may bring another call. Its oldest makes way, unless that one has a table.
func (s *Set) makeRoom(source string) bool {
	brought := slices.DeleteFunc(slices.Clone(s.calls), func(c *call) bool { return c.source != source })
	if len(brought) < mostOfOne {
		return true
	}
	brought = slices.DeleteFunc(brought, func(c *call) bool { return c.mine })
	if len(brought) > 0 {
		s.forget(slices.MinFunc(brought, func(a, b *call) int { return cmp.Compare(a.startMs, b.startMs) }))
	}
	return len(brought) > 0
}

func (s *Set) takeFromCaller(m *rows.Message, n *note) (news bool) {
	text, c := shorten(string(m.Body), MaxText), s.callWith(m.Peer, n.salt)
	isStartedAgain := c != nil && n.opens
	if isStartedAgain && c.deleted { // a trace cannot tell this from another question under the same key
		s.forget(c)
		c, m.MayRepeat = nil, true
	}
	if c == nil {
		c, news = s.add(&call{caller: m.Peer, source: m.Peer, header: n.header, guessed: n.guessed, question: n.topic}), true
	}
	if c.deleted {
		// Only its end is still news. It comes back by a reminder, or if the caller has a doubt that only she can end.
		news = n.kind == closeNote && c.closedMs == erasedMs
		m.MayRepeat = m.MayRepeat || (n.kind == closeNote && !news) // a trace has no text to compare
		if news {
			c.closedMs, _ = s.nowMs()
			s.save(c)
		}
		reminds, doubtsHelp := n.kind == questionNote && m.Fields.Has(label.RollCall), n.again && len(n.helps) > 0
		isUnconfirmed := n.again && !reminds && !doubtsHelp && !s.confirmLastWord(c, n) && n.kind == questionNote
		if !reminds && !doubtsHelp && !isUnconfirmed {
			return news && text != ""
		}
		c = s.revive(c)
		c.header, c.question, c.guessed = n.header, n.topic, n.guessed
		if c.closedMs == erasedMs {
			c.closedMs, news = 0, true
		}
		s.add(c)
	}
	if !news && n.kind == questionNote && m.Fields.Has(label.RollCall) { // no "safe" of hers counts, or she would not be reminded
		s.forgetWords(c, false)
	}
	c.keepWarrant(n)
	c.noteReminder(n.tag)
	c.takeCensus(n)
	c.era = cmp.Or(n.era, c.era)
	if news || !mayBeStale(m) {
		s.takeDates(c, n)
	}
	if n.kind == questionNote && n.topic == "" && c.question == c.topic && (c.topic == "" || c.topic == shorten(text, mostTopic)) {
		c.question, c.topic = text, shorten(text, mostTopic)
	}
	if n.kind == closeNote && c.closedMs == 0 {
		c.closedMs, _ = s.nowMs()
		c.closingText, news = text, true
	}
	p := s.peer(c, m.Peer)
	isUnheard := !p.stored && n.kind == questionNote
	s.followCard(c, p)
	// A call for help that this store knows nothing of stands at the caller until she answers again.
	if !mayBeStale(m) {
		p.helps = slices.DeleteFunc(n.helps[:min(len(n.helps), mostNamed)], p.answers.has)
	}
	if len(p.answers) > 0 && !p.unsure {
		latest := p.answers[len(p.answers)-1]
		p.unsure = slices.ContainsFunc(p.helps, func(help answerID) bool { return !slices.Contains(latest.follows, help) })
		news = news || p.unsure
	}
	p.askedAgain, p.invited = p.askedAgain || n.again, (p.invited || n.brief && !p.stored) && !n.again && n.era == 0
	s.savePeer(c, p)
	isUnalarmed := isUnheard && !s.HasAuthority(m.Peer)
	if isUnalarmed {
		c.unalarming = true
		s.save(c)
	}
	if n.again || isStartedAgain || isUnalarmed { // or the caller would believe that she has been alarmed
		s.oweSparingly(duty{c.id, p.name})
	}
	s.helpChanged()
	return news && text != ""
}

func (s *Set) takeFromAnswerer(m *rows.Message, n *note, by wire.KeyID) (news, isRepeat bool) {
	c := s.callWith(s.Env.Identity.Name, n.salt)
	switch {
	case c == nil:
		c = &call{caller: s.Env.Identity.Name, source: m.Peer}
		s.recoverFrom(c, n)
		s.add(c)
	case c.deleted && (!n.answer.help || n.overtaken || slices.Contains(c.erasedHelps, n.answer.id)):
		return false, false
	case c.deleted:
		c = s.revive(c)
		s.recoverFrom(c, n)
		s.add(c)
	case c.recovered: // no one answer can make the call look smaller or shorter than it was
		c.takeCensus(n)
		if c.untilMs != 0 && (n.untilMs == 0 || n.untilMs > c.untilMs) {
			c.untilMs = n.untilMs
		}
	case c.restored: // the lost store may have added people
		c.takeCensus(n)
	}
	c.takeWords(n)
	p := s.peer(c, m.Peer)
	p.unasked = p.unasked || (!p.stored && !c.recovered && c.unknown() == 0)
	isNewRow := !p.stored
	if isNewRow {
		p.address = m.Address
		s.completePerson(c, p)
	}
	p.withdrawn = false // she has the call after all
	s.placeByNote(c, p, n)
	if isNewRow && !p.unasked && c.closedMs > erasedMs {
		s.owe(duty{c.id, p.name}, aloud) // she had no row when the others were told
	}
	s.followCard(c, p)
	inTurn := by == p.key && !mayBeStale(m)
	if c.uncounted && p.witness && inTurn && n.replies {
		defer s.placeByWitness(c) // once her own row is saved
	}
	if by == p.key {
		p.reached, p.seen = true, p.seen || n.seen || n.kind == answerNote
		if n.unalarmed {
			s.ReturnAcceptances(m.Peer)
		}
		p.unalarmed, c.unalarming = n.unalarmed, c.unalarming || n.unalarmed
	} else if isNewRow {
		s.owe(duty{c.id, p.name}, quietly) // she has a newer phone, which may never have been asked
	}
	a := n.answer
	a.tag = n.tag
	isRepeat = n.kind == answerNote && slices.ContainsFunc(p.answers, a.repeats)
	if counting := p.answers.counting(); isRepeat && !a.help && counting != nil && counting.help {
		inTurn, a.follows = false, nil // she first said this before her call for help, so it ends nothing
	}
	isNew := n.kind == answerNote && !p.answers.has(a.id)
	if isNew && len(p.answers) == 0 { // each device counts once, or a stolen one could put off the checks for good
		s.pacing.answers++
	}
	if isNew {
		stood := slices.ContainsFunc(p.answers, func(held answer) bool { return held.standingHelp() && a.repeats(held) })
		a.by, a.text = by, shorten(answerText(a.help, string(m.Body)), MaxText)
		a.place = placeOf(m.Fields.Location())
		if now, _ := s.nowMs(); !a.timed {
			if a.atMs <= now {
				a.phoneMs = a.atMs
			}
			a.atMs = now
		}
		p.answers.add(a, inTurn)
		news = !stood && slices.Contains(p.answers.ids(answer.standingHelp), a.id)
		if news {
			c.alertToHelp()
		}
		if p.answers.contested() {
			s.owe(duty{c.id, p.name}, quietly)
		}
	}
	switch counting := p.answers.counting(); {
	case !c.isOfEra(n):
		if p.unsure = p.unsure || isNew; p.unsure && !n.overtaken {
			s.oweSparingly(duty{c.id, p.name})
		}
	case inTurn && n.current && (n.kind == answerNote || len(p.answers) == 0): // a device that has no answer cannot vouch for one that it once gave
		p.unsure = false
	case n.kind == answerNote && counting != nil && counting.id == n.answer.id && p.state != Safe:
		p.unsure = true
	}
	s.savePeer(c, p)
	s.weigh(c, n)
	return news, isRepeat
}

// recoverFrom gives a caller that lacks its call what an answerer knows of it.
func (s *Set) recoverFrom(c *call, n *note) {
	c.era = s.newEra()
	c.header, c.question, c.guessed = n.header, n.topic, n.guessed
	c.census, c.recovered, c.unconfirmed, c.rumoured = cmp.Or(n.census, census{count: n.asked}), true, true, true
}

// Ended implements endpoint.RollCalls.
func (s *Set) Ended(pos uint64, m *rows.Message) {
	s.batchEnded(pos, m)
	n, _ := noteOf(m)
	c := s.callOf(n, s.Env.Identity.Name, m.Peer)
	if c == nil {
		return
	}
	p := s.peer(c, m.Peer)
	if !p.stored {
		return
	}
	s.followCard(c, p)
	if pos == p.pos {
		p.delivered, p.cancelled = !m.Cancelled, m.Cancelled
	}
	var copies []uint64
	switch {
	case m.Lost: // the disk has damaged it, and nobody has taken it back
		s.oweSparingly(duty{c.id, p.name})
	case c.mine:
		p.reached = p.reached || (!m.Cancelled && p.askedAt != 0 && pos >= p.askedAt)
		p.unclosed = p.unclosed || (m.Cancelled && n.kind == closeNote && pos == cmp.Or(p.closing, pos))
		if n.kind == questionNote && pos == cmp.Or(p.first, p.askedAt) {
			copies = p.endFirst(m.Cancelled)
		}
	case m.Cancelled && n.kind == answerNote:
		s.withdraw(c, p, n.answer.id, pos)
		defer s.tellSiblings(c, p, s.Persons.Siblings()...)
	case n.kind == answerNote:
		p.deliveredAway = !s.outlook.linked
	}
	s.savePeer(c, p)
	s.cancel(copies)
}

// callOf finds the call of a note between two names, or returns nil.
func (s *Set) callOf(n *note, from, to string) *call {
	switch {
	case n == nil || n.kind == lostNote:
		return nil
	case n.fromCaller():
		return s.callWith(from, n.salt)
	}
	return s.callWith(to, n.salt)
}

// Mark implements endpoint.RollCalls. A message outlasts its call, and then describes that from its own note.
func (s *Set) Mark(m *rows.Message, sent bool) report.RollCallMark {
	n, _ := noteOf(m)
	from, to := m.Peer, s.Env.Identity.Name
	if sent {
		from, to = to, from
	}
	c := s.callOf(n, from, to)
	if c == nil || n.kind == silenceNote || (!n.fromCaller() && !n.isSound()) {
		return report.RollCallMark{}
	}
	about, state := c.header, s.phase(c).String()
	if c.deleted {
		about, state = n.header, "deleted"
	}
	return report.RollCallMark{
		ID: idOf(c.caller, n.salt).String(), State: state,
		Kind:   cmp.Or(map[noteKind]string{questionNote: "question", closeNote: "close"}[n.kind], n.answer.state().String()),
		Caller: s.Cards.AddressOf(c.caller), Topic: about.topic, Team: about.team, Started: time.UnixMilli(about.startMs).UTC(),
		Quiet: !sent && ((c.unconfirmed && s.IsBlocked(m.Person())) || s.isQuiet(c)),
	}
}

// isQuiet reports whether someone else's call is kept from alarming the user. One that she has answered is not, unless she has blocked its caller.
func (s *Set) isQuiet(c *call) bool {
	return !c.mine && !s.MayAlarm(c.caller) && (len(s.peer(c, c.caller).answers) == 0 || s.hasBlocked(c))
}

// AuthorityChanged implements endpoint.RollCalls. An open call that was quiet now raises its alarm, and its caller is told.
func (s *Set) AuthorityChanged() {
	for _, c := range s.calls {
		if !c.mine && !c.deleted && c.unalarming && s.phase(c) == Open && s.HasAuthority(c.caller) {
			c.unalarming = false
			c.alert()
			s.save(c)
			s.oweSparingly(duty{c.id, c.caller})
		}
		if s.takeBackWords(c); !c.mine && !c.deleted && s.phase(c) == Open {
			s.touch(c)
		}
	}
	if _, isCalling := s.Duty.Calling(); isCalling {
		s.helpChanged()
	}
}
