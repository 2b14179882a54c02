package rollcall

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A duty is to tell a name how a call stands. With no call, it is to say that some of the name's mail is lost. Duties are
// stored, and become messages a few hundred at a time. So neither a crash nor a full disk leaves anyone out.
// One that is for a user to read has its place in her order from the start: see MakeWay.
type duty struct {
	call id
	name string
}

func (d duty) key() []byte { return append(record.Key(rows.RollCallDutyTable, d.call[:]), d.name...) }

// A voice says whom a message is for.
type voice uint8

const (
	quietly voice = iota + 1 // the other device, which shows it only if it is news
	aloud                    // its user
)

func aloudIf(condition bool) voice {
	if condition {
		return aloud
	}
	return quietly
}

// A debt is how a duty is owed. The zero value is for one that is not.
type debt struct {
	voice voice
	turn  uint64 // higher for one that was owed later
}

func (d *debt) Code(c *wire.Coder) {
	wire.Int(c, &d.voice, aloud)
	if c.More() {
		c.Uint(&d.turn)
	}
}

type sending struct {
	duties    map[duty]debt
	turn      uint64 // the highest of theirs
	line      []duty // in which they are done; some may be done already
	busy      bool   // a batch is being written
	gathered  bool   // the next batch has had its time to fill
	alarm     host.Alarm
	untimed   int                              // tries for which the device was connected, and lacked the relays' time
	restating map[string]bool                  // the names that are about to be told again what they have lost
	mended    *recent.Map[duty, time.Duration] // see oweSparingly
}

const (
	batchSize   = 512
	mostUnsaved = 4 << 20 // bytes of a commit that waits in memory
	gatherFor   = 500 * time.Millisecond
	retryAfter  = 500 * time.Millisecond
	whileQueued = 2 * time.Second // between looks at an answer whose copy is owed
	mostUntimed = 20              // after that, a guess at the time is better than no call
)

func (s *Set) loadDuties() {
	s.restating = make(map[string]bool)
	s.duties, s.mended = make(map[duty]debt), recent.New[duty, time.Duration](1024)
	record.Each(s.Env.Store, rows.RollCallDutyTable, func(row, value []byte) {
		d := duty{id(row), string(row[len(id{}):])}
		owed := debt{voice: aloud}
		record.Read(value, &owed)
		s.duties[d], s.turn = owed, max(s.turn, owed.turn)
		s.enqueue(d)
	})
	slices.SortStableFunc(s.line, s.byTurn)
}

func (s *Set) byTurn(a, b duty) int { return cmp.Compare(s.duties[a].turn, s.duties[b].turn) }

func (s *Set) owes(d duty) bool { return s.duties[d].voice != 0 }

func (s *Set) owe(d duty, v voice) { s.oweAfter(d, v, 0) }

// oweAfter waits only in this run: the next start does all duties at once.
func (s *Set) oweAfter(d duty, v voice, wait time.Duration) {
	if s.duties[d].voice >= v {
		return
	}
	s.turn++
	s.duties[d] = debt{v, s.turn}
	record.Put(s.Env.Store, d.key(), new(s.duties[d]))
	if wait > 0 {
		s.Env.Host.After(wait, func() { s.enqueue(d) })
	} else {
		s.enqueue(d)
	}
}

func (s *Set) enqueue(d duty) {
	s.line = append(s.line, d)
	s.alarm.NoLater(s.Env.Host, s.Env.Now(), s.work)
}

func (s *Set) settle(d duty) {
	if s.owes(d) {
		delete(s.duties, d)
		s.Env.Store.Delete(d.key())
	}
}

// Busy reports whether messages are about to enter the outbox, or may once a look-up that is due has been answered.
func (s *Set) Busy() bool {
	return s.busy || len(s.line) > 0 || s.isFeeding() || s.isVouching() || slices.ContainsFunc(s.calls, func(c *call) bool { return c.helpDue || s.owesLookUps(c) })
}

// MakeWay implements endpoint.RollCalls. Without room for what it owes a name, no later message to that name is taken either.
func (s *Set) MakeWay(name string) error {
	for _, d := range s.ordersFor(name) {
		c := s.byID[d.call]
		if err := s.Outbox.MayKeep(max(len(c.question), len(c.closingText)), 1); err != nil {
			return err
		}
		s.do(d)
	}
	return nil
}

// ordersFor lists the duties that a name's user is to read, in their order. A quiet note on an end is read if that is news.
func (s *Set) ordersFor(name string) (orders []duty) {
	if len(s.duties) == 0 {
		return nil
	}
	for _, c := range s.calls {
		if d := (duty{c.id, name}); c.mine && (s.duties[d].voice == aloud || s.owes(d) && c.closingText != "") {
			orders = append(orders, d)
		}
	}
	slices.SortStableFunc(orders, s.byTurn)
	return orders
}

// doInTurn first does the earlier duties to the same name. A duty that was owed anew may stand in line ahead of those.
func (s *Set) doInTurn(d duty) {
	orders := s.ordersFor(d.name)
	for _, earlier := range orders[:max(slices.Index(orders, d), 0)] {
		s.do(earlier)
	}
	s.do(d)
}

// work does the next batch of duties, all of one call.
func (s *Set) work() {
	if s.busy || len(s.line) == 0 || s.Offline {
		return
	}
	callID := s.line[0].call
	var names []string
	for _, d := range s.line[:min(len(s.line), batchSize)] {
		if d.call != callID {
			break
		}
		names = append(names, d.name)
	}
	// People's further devices are found one by one, and their questions can go up once only if they are written together.
	if c := s.byID[callID]; c != nil && c.mine && c.further > 0 && c.asked >= leastForBrief && len(s.line) < batchSize/4 && !s.gathered {
		s.gathered, s.busy = true, true
		s.Env.Host.After(gatherFor, func() { s.busy = false; s.work() })
		return
	}
	if s.gathered = false; !s.ready(s.byID[callID], len(names)) {
		s.Env.After(&s.alarm, retryAfter, s.work)
		return
	}
	s.line, s.busy = s.line[len(names):], true
	next := func() { s.busy = false; s.work() }
	s.Outbox.PrepareEach(names, len(names), func(name string) { s.doInTurn(duty{callID, name}) }, func() {
		if s.Env.Store.Unsynced() > mostUnsaved {
			s.Env.Store.Sync(next)
		} else {
			next()
		}
	})
}

// ready waits a little for the relays' time, since the phones of release 3.0.0 keep a guess for good. It does not in a
// camp with no relays, whose mail leaves without them.
func (s *Set) ready(c *call, messages int) bool {
	if c == nil {
		return s.Outbox.MayKeep(0, messages) == nil
	}
	if _, timed := s.nowMs(); c.undated && !timed && s.untimed < mostUntimed && (s.Links.Connected() || !s.InCamp()) {
		if s.Links.Connected() {
			s.untimed++
		}
		return false
	}
	return s.Outbox.MayKeep(max(len(c.question), len(c.closingText)), messages) == nil
}

func (s *Set) do(d duty) {
	v, c := s.duties[d].voice, s.byID[d.call]
	switch {
	case v == 0:
	case d.call == id{}:
		s.send(d.name, &note{kind: lostNote}, "", quietly)
	case c == nil || c.deleted:
	case d.name == witnesses:
		s.tellWitnesses(c)
	default:
		s.date(c)
		p := s.peer(c, d.name)
		if !c.mine && slices.ContainsFunc(p.answers.repeated(), func(a answer) bool { return s.mayBeCancelled(a.pos) }) { // a copy would leave all the same
			s.Env.Host.After(whileQueued, func() { s.enqueue(d) })
			return
		}
		s.followCard(c, p) // a new phone is told by this message
		if c.mine {
			s.tellAnswerer(c, p, v)
		} else {
			s.tellCaller(c, p)
		}
		s.savePeer(c, p)
	}
	s.settle(d)
}

// mostCopies bounds the quiet notes that wait behind a question which has not left.
const mostCopies = 16

// tellAnswerer says nothing to someone whose question was cancelled, since every note has its words. Only a reminder asks her anew.
func (s *Set) tellAnswerer(c *call, p *peer, v voice) {
	n, body := &note{kind: questionNote, again: p.unsure || (c.uncounted && p.witness), helps: p.answers.unsettled()}, c.wording()
	s.followClosing(c, p, v)
	closes := c.closedMs != 0 && v == aloud && (!c.withheld || p.wordless)
	switch {
	case closes || (c.closedMs != 0 && !p.unclosed && !s.mayBeCancelled(p.closing)): // no other note tells of an end that may be taken back
		if n.kind, body = closeNote, c.closingText; p.wordless {
			body = ""
		}
		v = min(v, aloudIf(body != ""))
	case c.closedMs != 0:
		v = quietly
	}
	asks, isCopy := v == aloud && n.kind == questionNote, v == quietly && s.mayBeCancelled(p.first)
	if (p.withdrawn && !asks && (n.kind == questionNote || p.isUntold())) || (isCopy && len(p.copies) == mostCopies && n.kind == questionNote) {
		return
	}
	if c.unconfirmed && !p.reached { // her phone has not named the call, so its words would be new to her
		return
	}
	if asks {
		n.opens, n.tag, p.opens, p.reminder = p.opens, p.reminder, false, tag{}
	}
	s.tell(c, p, n, body, v)
	p.askedAt, p.withdrawn = cmp.Or(p.askedAt, p.pos), false
	if asks {
		p.first, p.last, p.lastKeyed = cmp.Or(p.first, p.askedAt), p.pos, n.opens || n.tag != tag{}
		s.vouchSoon(c, p)
	}
	if closes {
		p.closing, p.unclosed = p.pos, false
	}
	if isCopy && len(p.copies) < mostCopies {
		p.copies = append(p.copies, p.pos)
	}
}

// followClosing is for a row of a closed call that knows of no closing message. It was made after the end, or by release 3.0.0.
func (s *Set) followClosing(c *call, p *peer, v voice) {
	if c.closedMs == 0 || p.closing != 0 || p.unclosed || p.withdrawn {
		return
	}
	if v == aloud || p.pos == 0 {
		p.unclosed = c.withheld
	} else {
		p.closing, p.unclosed = p.pos, s.progress(p).State == report.Cancelled
	}
}

// isUntold reports whether her only question was cancelled. If a lost store may have asked her before, she must hear of the end.
func (p *peer) isUntold() bool { return p.withdrawn && !p.inherited }

// endFirst follows the end of the first question to a person. It returns the messages that must be cancelled with it.
func (p *peer) endFirst(cancelled bool) (copies []uint64) {
	copies, p.copies = p.copies, nil
	if !cancelled || p.reached || len(p.answers) > 0 {
		return nil
	}
	p.withdrawn, p.first, p.askedAt = true, 0, 0
	if p.isUntold() && p.closing != 0 {
		copies = append(copies, p.closing)
	}
	return copies
}

func (s *Set) cancel(positions []uint64) {
	for _, pos := range positions {
		s.Outbox.Cancel(pos, func(report.Outgoing, error) {})
	}
}

// Withdraw comes before a post is cancelled. It takes back those of its messages that have yet to enter the outbox.
func (s *Set) Withdraw(post proof.MessageID) {
	for _, c := range s.calls {
		isQuestion := post == postOf(c.salt, c.wording())
		if !c.mine || c.deleted || (!isQuestion && (c.closedMs == 0 || post != postOf(c.salt, c.closingText))) {
			continue
		}
		if !isQuestion {
			c.withheld = true
			s.save(c)
		}
		for _, p := range slices.Collect(s.peers(c, "")) {
			d := duty{c.id, p.name}
			isOwed := s.duties[d].voice == aloud && isQuestion == (c.closedMs == 0)
			isUnasked := isQuestion && p.first == 0 && p.askedAt == p.closing // the end may have taken her question's place
			var copies []uint64
			if isUnasked {
				copies = p.endFirst(true)
			}
			if isOwed {
				s.settle(d)
				p.unclosed = !isQuestion
			}
			if isOwed && p.unsure {
				s.owe(d, quietly)
			}
			if isOwed || isUnasked {
				s.savePeer(c, p)
				s.cancel(copies)
			}
		}
	}
}

func (s *Set) tellCaller(c *call, p *peer) {
	repeated := p.answers.repeated()
	sure := !p.unsure && s.Hindrance() != endpoint.CopyRunning // she may have answered since, on the copy
	for i, a := range slices.Backward(repeated) {              // so that no corrected one counts, even for a moment
		latest := i == len(repeated)-1
		if !s.mayRepeat(c, a) {
			a.text, a.place = "", nil
		}
		s.tell(c, p, &note{kind: answerNote, answer: a, current: latest && sure, overtaken: !latest, replies: p.askedAgain}, a.body(), quietly)
	}
	if len(repeated) == 0 {
		s.tell(c, p, &note{kind: silenceNote, seen: p.seen, unalarmed: !s.HasAuthority(c.caller), current: sure, replies: p.askedAgain}, "", quietly)
	}
	p.askedAgain = false
}

// tell sends a peer a note, with all that every note says of its call.
func (s *Set) tell(c *call, p *peer, n *note, body string, v voice) {
	n.header, n.guessed, n.census = c.headerFor(p), c.guessed, c.census
	n.warrant, n.tag, n.era = s.warrantFor(c), cmp.Or(n.tag, n.answer.tag), c.era
	if n.kind == questionNote && shorten(body, mostTopic) == c.topic {
		n.topic = "" // the body has all of it
	}
	if c.mine {
		n.brief = s.invitesBrief(c, n)
	} else {
		s.abridge(c, p, n, v)
	}
	if n.brief && !c.mine {
		body = "" // nobody reads it
	}
	p.pos, p.delivered, p.cancelled = s.send(p.name, n, body, v), false, false
	if c.mine && n.fromCaller() {
		s.Persons.Written(p.person(), p.pos, false)
	}
}

func (s *Set) send(to string, n *note, body string, v voice) (pos uint64) {
	field := label.Field{Kind: label.RollCallNote, Value: wire.Marshal(nil, n)}
	var post proof.MessageID
	if v == aloud {
		field.Kind = label.RollCall
	}
	if v == aloud && n.fromCaller() { // as a send to a list, it shares its text and starts no conversations
		post = postOf(n.salt, body)
	}
	return s.Outbox.SendFields(post, to, []byte(body), append(label.Fields{field}, n.answer.place...))
}

func postOf(salt [16]byte, text string) proof.MessageID {
	sum := sha256.Sum256(slices.Concat(salt[:], []byte(text)))
	return proof.MessageID(sum[:])
}

// mayBeCancelled reports whether the message at a position is still queued.
func (s *Set) mayBeCancelled(pos uint64) bool {
	sent, found := s.Outbox.Find(pos)
	return pos > s.Outbox.Last() || (found && sent.State == report.Queued)
}

// isUnderWay reports whether the message at a position may yet be delivered.
func (s *Set) isUnderWay(pos uint64) bool {
	sent, found := s.Outbox.Find(pos)
	return pos > s.Outbox.Last() || (found && sent.State < report.Delivered)
}

// progress describes the last message to a peer. Its row may have left the outbox, so the peer keeps how it ended.
func (s *Set) progress(p *peer) report.Outgoing {
	sent, found := s.Outbox.Find(p.pos)
	switch {
	case found, p.pos == 0, p.pos > s.Outbox.Last():
	case p.delivered, s.Outbox.WasDelivered(p.pos):
		sent.State = report.Delivered
	case p.cancelled:
		sent.State = report.Cancelled
	default:
		sent.State = report.Abandoned
	}
	return sent
}
