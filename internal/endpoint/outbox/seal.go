package outbox

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// sealedAhead is how many of a stream's letters may be sealed before they can leave. It lets many share a sync, and
// keeps a long backlog from holding up the loop.
const sealedAhead = 256

// FollowCard seals and sends what waits for a name whose card has changed.
func (o *Outbox) FollowCard(name string) {
	s := o.streams[name]
	if s == nil {
		return
	}
	o.recall(s)
	if !s.empty() {
		o.address(s)
		o.followLookUp(s)
		o.transmitter.proceed(s)
	}
}

// Denied shows why a name has no usable card, and reports whether mail waits for it.
func (o *Outbox) Denied(name, reason string) (waiting bool) {
	s := o.streams[name]
	if s == nil || s.empty() {
		return false
	}
	news := s.standing == unaddressed
	if news {
		s.standing = denied
	}
	o.explain(s, reason)
	if news {
		for _, m := range s.all() {
			if m.row.Post != noPost { // a send to many waits to hear of each
				o.announce(m, report.Progressed)
			}
		}
	}
	o.askedAbout(s)
	o.followLookUp(s)
	o.blankHidden(s)
	o.dropPerished(s)
	return !s.empty()
}

// address works out a stream's standing from its recipient's card.
func (o *Outbox) address(s *stream) {
	to := o.parts.Cards.Usable(s.to)
	if to == nil {
		if s.standing != denied {
			s.standing = unaddressed
		}
		o.transmitter.abandonFlights(s, 0) // nothing would end them, and they would fill the window for good
		if o.parts.Cards.Known(s.to) {
			o.explain(s, wire.RecipientRevoked.String())
			o.inquirer.settled(s, wire.KeyID{})
		}
		o.parts.Cards.Search(s.to, s.haste())
		o.blankHidden(s)
		return
	}
	key := to.KeyID()
	forAnother := func(m *message) bool { return m.toKey != key && m.toKey != wire.KeyID{} }
	if slices.ContainsFunc(s.queue, forAnother) || slices.ContainsFunc(s.enclosed, forAnother) {
		s.standing = replaced
		o.transmitter.abandonFlights(s, 0)
		if !o.inquirer.settled(s, key) {
			return
		}
		o.startAfresh(s)
	}
	o.inquirer.end(s)
	if s.standing != addressed && s.reason != "" {
		o.explain(s, "")
	}
	s.standing = addressed
}

// startAfresh readies a stream for a new phone, which is sent every message whole that the old one had not taken whole.
func (o *Outbox) startAfresh(s *stream) {
	s.queue = s.all()
	for _, m := range s.queue {
		o.byID[m.ref.ID] = m
		m.toKey, m.key, m.ack, m.spoilt, m.lastChance = wire.KeyID{}, letter.MessageKey{}, nil, false, false
		for _, c := range m.claims {
			o.claimer.reset(c)
		}
		o.retract(m)
		o.requeue(m)
	}
	o.unseal(s, 1)
	o.transmitter.rest(s)
}

// unseal gives up the stream's letters from a position on. Their messages keep their dates, and are sealed again in turn.
func (o *Outbox) unseal(s *stream, from uint64) {
	for _, m := range s.between(from-1, s.sealed) {
		o.requeue(m)
	}
	for _, mark := range []*uint64{&s.sealed, &s.durable, &s.saved, &s.posted} {
		*mark = min(*mark, from-1)
	}
	s.era++
	o.noteSealed(s)
	s.forgetReceipts(from)
	o.transmitter.rewind(s, from)
}

// requeue gives up a message's letter. One that is shown as saved stays so, since its owners still hold that letter.
func (o *Outbox) requeue(m *message) {
	m.stage, m.where, m.receipts = written, report.Whereabouts{}, receipts{}
	if !m.hasOnlyItsLetter() {
		m.after, m.beforeAck = wire.ID{}, nil
	}
	if !m.left {
		m.ref.Date, m.toKey, m.key = 0, wire.KeyID{}, letter.MessageKey{}
	}
	for _, c := range m.claims {
		if c.open() {
			o.claimer.reset(c)
		}
	}
	if m.shown == report.Saved {
		m.save(o.env.Store)
	} else {
		o.retract(m)
	}
}

// sealNext seals the stream's next messages, if they can leave now.
func (o *Outbox) sealNext(s *stream) {
	due := s.guessed || (s.after(s.sealed) != nil && len(s.between(s.sent, s.sealed)) <= sealedAhead/2)
	if !due || s.standing != addressed || !o.transmitter.mayUpload() {
		return
	}
	if o.sealing.mustPause(o.env.Now()) {
		o.sealLater(s)
		return
	}
	now, guessed, ok := o.dater.now(o.parts.BreakUndated())
	if !ok {
		o.transmitter.halted = true
		return
	}
	o.sealSome(s, sealedAhead-len(s.between(s.sent, s.sealed)), o.isHeldBack, o.sharer.takes, now, guessed)
}

// sealSome seals up to so many of the stream's next messages, until one is held back, or taken to be sealed with others.
func (o *Outbox) sealSome(s *stream, room int, heldBack, taken func(*message) bool, now wire.Date, guessed bool) {
	if said, seconded := o.dater.seconded(); seconded {
		o.checkDates(s, said)
	}
	before := s.sealed
	for ; room > 0; room-- {
		m := s.after(s.sealed)
		if m != nil && heldBack(m) {
			if before := s.before(m.pos); before != nil {
				o.claimer.makeWay(before)
			}
			break
		}
		if m == nil || taken(m) || !o.seal(m, now, guessed) {
			break
		}
		o.sealing.count++
	}
	if s.sealed > before {
		s.guessed = s.guessed || guessed
		s.save(o.env.Store)
		o.noteSealed(s)
	}
}

// sealing keeps a long list, which may all become sendable at once, from holding up the loop for seconds.
type sealing struct {
	count int // of the letters since the last pause
	at    time.Duration
	line  []*stream
	alarm host.Alarm
}

func (s *sealing) mustPause(now time.Duration) bool {
	const lettersAtOnce, pause = 512, 50 * time.Millisecond
	if now-s.at > pause {
		s.count = 0
	}
	s.at = now
	return s.count >= lettersAtOnce
}

func (o *Outbox) sealLater(s *stream) {
	o.sealing.line = append(o.sealing.line, s)
	o.sealing.alarm.NoLater(o.env.Host, o.env.Now(), o.sealInLine)
}

func (o *Outbox) sealInLine() {
	line := &o.sealing
	for line.count = 0; len(line.line) > 0; {
		if line.mustPause(o.env.Now()) {
			line.alarm.NoLater(o.env.Host, o.env.Now(), o.sealInLine)
			return
		}
		s := line.line[0]
		line.line = pace.Shift(line.line)
		o.sealNext(s)
	}
}

// noteSealed lets the sealed letters leave once they are on disk. A letter that left sooner could be lost in a crash
// while owners held it, and its message could then be cancelled.
func (o *Outbox) noteSealed(s *stream) {
	upTo, era := s.sealed, s.era
	o.env.Store.Sync(func() {
		if s.era == era {
			s.durable = upTo
			o.transmitter.proceed(s)
		}
	})
}

// seal stores the letter of a stream's next message, and reports whether the stream may go on.
func (o *Outbox) seal(m *message, now wire.Date, guessed bool) bool {
	s := m.stream
	if !m.saved && o.bodyIsAway(m) {
		o.settleWriting(m, &wire.Letter{Date: now - 1}, now, guessed) // before the mail that passes it
		o.setAside(m)
		return true
	}
	to := o.parts.Cards.Usable(s.to)
	if m.hasOnlyItsLetter() {
		switch o.judgeLetter(m, to.KeyID()) {
		case usable:
			m.stage, m.toKey, s.sealed = sealed, to.KeyID(), m.pos
			m.save(o.env.Store)
			return true
		case usableLater:
			o.explain(s, "it waits behind an erased message, which can go only once the mail before that is delivered")
			return false
		case unusable:
			o.giveUpBlank(m)
		}
	}
	box, err := o.boxFor(to)
	if err != nil {
		o.explain(s, "the recipient's card needs a newer Driftwood: "+err.Error())
		return false
	}
	l := o.headerFor(m, box.Route(), now, guessed)
	box.SealUnder(o.keyFor(m, box.Route(), now), l, m.salt, m.label(m.text(o.env.Store)))
	if l.ID != m.ref.ID { // the disk has damaged its text
		o.abandon(m)
		return !s.empty()
	}
	o.keepLetter(m, l, letter.Sign(o.env.Identity.Key, l))
	return true
}

// headerFor gives the letter of a stream's next message its marks, its date and its place.
func (o *Outbox) headerFor(m *message, route wire.Route, now wire.Date, guessed bool) *wire.Letter {
	s := m.stream
	l := &wire.Letter{Again: guessed || m.newFor != route.ToKey, Break: s.mended < o.parts.Breaks(), Date: m.ref.Date}
	if l.Date == 0 && l.Break {
		l.Date = max(now.Add(breakLead), s.lastDate+1)
	} else if l.Date == 0 {
		l.Date = max(now, s.lastDate+1)
	}
	if before := s.before(m.pos); before != nil {
		l.After, l.Date = before.ref, max(l.Date, before.ref.Date+1)
	}
	if s.ackedBy == route.ToKey && s.followsAcked(m) {
		l.Follows = s.ackedID
	}
	writtenAt, timing := o.settleWriting(m, l, now, guessed)
	letter.SetWriting(l, writtenAt, timing, m.backlog)
	return l
}

// keepLetter stores the signed letter of a stream's next message.
func (o *Outbox) keepLetter(m *message, l *wire.Letter, ref wire.Ref) {
	s := m.stream
	m.ref = ref
	m.stage, m.toKey, m.after, m.newFor, m.mends = sealed, l.ToKey, l.After.ID, wire.KeyID{}, 0
	if !l.Again {
		m.mends = o.parts.Breaks()
	}
	m.putLetter(o.env.Store, wire.Marshal(make([]byte, 0, len(l.Seal)+letterOverhead), l))
	m.save(o.env.Store)
	s.sealed, s.lastDate = m.pos, max(s.lastDate, l.Date)
	o.blankIfDue(m)
}

// readLetter reads a message's letter into l. If that is lost or false it has the message sealed again, and reports
// false. The signature is checked only for a second upload, which may be wanted because owners have found it false.
func (o *Outbox) readLetter(m *message, l *wire.Letter) bool {
	if o.hasStaleKey(m) {
		o.replaceKeys(m, o.freshKey)
		return false
	}
	found, sound := o.storedLetter(m, l)
	switch {
	case !found, sound && !o.ownersTake(l):
		o.unseal(m.stream, m.pos)
		return false
	case !sound:
		o.spoil(m)
	}
	return sound
}

// ownersTake is false for a letter to many under a roster that no longer allows those.
func (o *Outbox) ownersTake(l *wire.Letter) bool {
	return l.Form != wire.Shared || o.env.Roster().LettersToMany
}

func (o *Outbox) storedLetter(m *message, l *wire.Letter) (found, sound bool) {
	var row sealedRow
	found = record.Get(o.env.Store, rows.PositionKey(rows.SealedTable, m.pos), &row)
	return found, found && wire.Unmarshal(row.letter, l) == nil && letter.RefOf(l) == m.ref && (!m.left || letter.Signed(o.key(), l))
}

// spoil follows a letter that its recipient has refused, or that the disk has damaged. A second sealing may mend that.
// If it does not, the message is given up, so that those behind it can go.
func (o *Outbox) spoil(m *message) {
	if m.lastChance {
		o.abandon(m)
		return
	}
	o.env.Log.Warn("a letter was damaged, and is sealed again", "to", m.row.Peer, "position", m.pos)
	m.lastChance = true
	o.sealAgain(m)
}

func (o *Outbox) sealAgain(m *message) {
	m.spoilt = true
	o.boxes.Put(m.row.Peer, nil) // the fault may be in its secret
	o.retract(m)
	o.unseal(m.stream, m.pos)
}

// boxFor returns the box for the next letter to a card, and counts that letter.
func (o *Outbox) boxFor(to *card.Card) (*box, error) {
	b := o.usableBox(to)
	if b == nil {
		job := o.newBoxJob(to)
		job.Run()
		if job.err != nil {
			return nil, job.err
		}
		b = job.keep()
	}
	b.letters++
	return b, nil
}
