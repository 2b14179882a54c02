package rollcall

import (
	"crypto/sha256"
	"slices"
	"time"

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

type sending struct {
	duties  map[duty]voice
	line    []duty // in which they are done; some may be done already
	busy    bool   // a batch is being written
	alarm   host.Alarm
	untimed int                              // tries for which the device was connected, and lacked the relays' time
	mended  *recent.Map[duty, time.Duration] // see oweSparingly
}

const (
	batchSize   = 512
	mostUnsaved = 4 << 20 // bytes of a commit that waits in memory
	retryAfter  = 500 * time.Millisecond
	mostUntimed = 20 // after that, a guess at the time is better than no call
)

func (s *Set) loadDuties() {
	s.duties, s.mended = make(map[duty]voice), recent.New[duty, time.Duration](1024)
	record.Each(s.Env.Store, rows.RollCallDutyTable, func(row, value []byte) {
		d := duty{id(row), string(row[len(id{}):])}
		s.duties[d] = voice(value[0])
		s.enqueue(d)
	})
}

func (s *Set) owe(d duty, v voice) { s.oweAfter(d, v, 0) }

// oweAfter waits only in this run: the next start does all duties at once.
func (s *Set) oweAfter(d duty, v voice, wait time.Duration) {
	if s.duties[d] >= v {
		return
	}
	s.duties[d] = v
	s.Env.Store.Put(d.key(), []byte{byte(v)})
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
	if s.duties[d] != 0 {
		delete(s.duties, d)
		s.Env.Store.Delete(d.key())
	}
}

// Busy reports whether messages are about to enter the outbox.
func (s *Set) Busy() bool { return s.busy || len(s.line) > 0 }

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
	if !s.ready(s.byID[callID], len(names)) {
		s.Env.After(&s.alarm, retryAfter, s.work)
		return
	}
	s.line, s.busy = s.line[len(names):], true
	next := func() { s.busy = false; s.work() }
	s.Outbox.PrepareEach(names, func(name string) { s.do(duty{callID, name}) }, func() {
		if s.Env.Store.Unsynced() > mostUnsaved {
			s.Env.Store.Sync(next)
		} else {
			next()
		}
	})
}

func (s *Set) ready(c *call, messages int) bool {
	if c == nil {
		return s.Outbox.MayAccept(0, messages) == nil
	}
	if _, timed := s.nowMs(); c.undated && !timed && s.untimed < mostUntimed {
		if s.Links.Connected() {
			s.untimed++
		}
		return false
	}
	if c.undated {
		s.date(c)
	}
	return s.Outbox.MayAccept(len(c.question), messages) == nil
}

func (s *Set) do(d duty) {
	v, c := s.duties[d], s.byID[d.call]
	s.settle(d)
	switch {
	case v == 0:
	case d.call == id{}:
		s.send(d.name, &note{kind: lostNote}, "", quietly)
	case c != nil && !c.deleted:
		p := s.peer(c, d.name)
		s.followCard(c, p)
		s.settle(d) // a new phone is told by this message
		if c.mine {
			s.tellAnswerer(c, p, v)
		} else {
			s.tellCaller(c, p)
		}
		s.savePeer(c, p)
	}
}

func (s *Set) tellAnswerer(c *call, p *peer, v voice) {
	n := &note{kind: questionNote, header: c.header, again: p.unsure, helps: p.answers.ids(answer.standingHelp)}
	if c.closedMs == 0 {
		n.topic = "" // the body has all of it
		p.pos = s.send(p.name, n, c.question, v)
	} else {
		n.kind = closeNote
		p.pos = s.send(p.name, n, c.closingText, min(v, aloudIf(c.closingText != "")))
	}
	if p.askedAt == 0 {
		p.askedAt = p.pos
	}
}

func (s *Set) tellCaller(c *call, p *peer) {
	repeated := p.answers[max(len(p.answers)-mostRepeated, 0):]
	for i, a := range slices.Backward(repeated) { // so that no corrected one counts, even for a moment
		s.sendAnswer(c, p, a, i == len(repeated)-1 && !p.unsure, quietly)
	}
	if len(repeated) == 0 {
		p.pos = s.send(p.name, &note{kind: silenceNote, header: c.header, seen: p.seen, current: !p.unsure}, "", quietly)
	}
}

func (s *Set) sendAnswer(c *call, p *peer, a answer, current bool, v voice) {
	p.pos = s.send(p.name, &note{kind: answerNote, header: c.header, answer: a, current: current}, a.body(), v)
}

func (s *Set) send(to string, n *note, body string, v voice) (pos uint64) {
	field := label.Field{Kind: label.RollCallNote, Value: wire.Marshal(nil, n)}
	var post proof.MessageID
	if v == aloud {
		field.Kind = label.RollCall
	}
	if v == aloud && n.fromCaller() { // as a send to a list, it shares its text and starts no conversations
		sum := sha256.Sum256(slices.Concat(n.salt[:], []byte(body)))
		post = proof.MessageID(sum[:])
	}
	return s.Outbox.SendFields(post, to, []byte(body), append(label.Fields{field}, n.answer.place...))
}

// progress describes the last message to a peer. One that is no longer in the outbox has been delivered.
func (s *Set) progress(p *peer) report.Outgoing {
	sent, found := s.Outbox.Find(p.pos)
	if !found && p.pos <= s.Outbox.Last() {
		sent.State = report.Delivered
	}
	return sent
}
