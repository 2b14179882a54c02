package people

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A device that is found late gets, in order, the mail that was written since its card and the mail that none of her devices has (oldmail.go).
// A stolen enroller could give a card any date, so that counts only back to when the slot was last seen empty.
const (
	// farthestBack holds for a slot that has not been seen empty since. It leaves room for one weekly round to fail.
	farthestBack = 14 * 24 * time.Hour
	// spreadTime is how long a card may take to reach the last of its owners.
	spreadTime = 10 * time.Second
	// clockSlack is how far apart two clocks can seem that agree.
	clockSlack = 2 * time.Second

	rowsAStep = 256
)

// byOwnClock converts one of the desk's times, which is taken to be the relays'.
func (s *Set) byOwnClock(t time.Time) (ms int64) {
	if offset := s.Links.ClockOffset(); offset.Abs() > clockSlack {
		t = t.Add(-offset - clockSlack)
	}
	return t.UnixMilli()
}

// floorFor is for a slot that has a device again. An old key's card may only have been void, while it waited to be adopted.
func (s *Set) floorFor(of string, c *card.Card, isNewKey bool) (ms int64) {
	ms = max(s.byOwnClock(joinedAt(c)), s.nowMs()-farthestBack.Milliseconds())
	if isNewKey {
		ms = max(ms, s.lookedMs(of)-spreadTime.Milliseconds())
	}
	return max(ms, 0)
}

// catchUp takes one step for each slot that needs it, and reports whether the disk had room.
func (s *Set) catchUp(p *person) (hadRoom bool) {
	if p.in(catching) == 0 {
		return true
	}
	hadRoom = true
	var joined []string
	for _, name := range p.names(p.in(catching)) {
		if hadRoom = s.step(p, name) && hadRoom; p.slotOf(name).stage == open {
			joined = append(joined, name)
		}
	}
	if !hadRoom && !s.hasRoom() {
		return false // the next try starts from the stored place, and passes over what has a copy
	}
	s.closeEmpty(p)
	s.save(p)
	for _, name := range joined {
		s.Joined(p.address, name)
		s.Changed(p.address)
	}
	return hadRoom
}

// sentSince lists the next positions whose mail may be owed to one of an address's devices.
func (s *Set) sentSince(p *person, after uint64) []uint64 {
	if p.address == s.Own() {
		return s.Index.SentTo("", after, rowsAStep)
	}
	return s.Index.SentTo(p.address, after, rowsAStep)
}

func (s *Set) step(p *person, name string) (hadRoom bool) {
	at := p.slotOf(name)
	positions := s.sentSince(p, at.cursor)
	for i, pos := range positions {
		row, isOwed := s.Outbox.Copyable(pos)
		if isOwed && row.SentMs < at.floorMs {
			isOwed = at.putOff == 0 && s.mayBeUntaken(p, name, pos)
			if isOwed && !s.hasWordOn(p, name, positions[i:]) {
				if s.awaitsWord(name) {
					s.errands.paused = true
					return true
				}
				at.putOff = pos
			}
			isOwed = isOwed && s.oldMail[name].untaken[pos]
		}
		if isOwed && !s.addCopy(p, name, pos, &row, pos <= s.rounds.row.breakPos) {
			return false
		}
		at.cursor = pos
	}
	if len(positions) < rowsAStep {
		if at.stage = open; at.putOff == 0 {
			delete(s.oldMail, name)
		}
	}
	return true
}

func (s *Set) addCopy(p *person, name string, pos uint64, row *rows.Message, unplaced bool) (hadRoom bool) {
	switch {
	case s.Outbox.MayKeep(row.TextSize(), 1) != nil:
		return false
	case p.address == s.Own():
		s.Outbox.AddOwnCopy(pos, name, p.address, unplaced)
	default:
		s.Outbox.AddCopy(pos, name, unplaced)
	}
	return true
}

// errands are the addresses that have a slot to catch up or to tell, or that a hint has spoken of. They are stored,
// since a command may end first.
type errands struct {
	owed   map[string]bool
	line   []string
	alarm  host.Alarm
	stuck  bool // for want of room
	paused bool // for the owners' word on old mail
}

// An errand is such an address's row.
type errand struct{ hinted address.Set }

func (e *errand) Code(c *wire.Coder) { wire.Int(c, &e.hinted, 0xff) }

func errandKey(of string) []byte { return record.Key(rows.ErrandTable, of) }

func (s *Set) loadErrands() {
	for key, e := range record.Values[errand](s.env.Store, []byte{rows.ErrandTable}, nil) {
		if s.enqueue(string(key[1:])); e.hinted != 0 {
			s.want(string(key[1:]), prompt, e.hinted)
		}
	}
}

func (s *Set) owe(of string) {
	if s.env.Store.Get(errandKey(of)) == nil {
		record.Put(s.env.Store, errandKey(of), new(errand))
	}
	s.enqueue(of)
}

func (s *Set) enqueue(of string) {
	if e := &s.errands; s.started && !e.owed[of] {
		e.owed[of], e.line = true, append(e.line, of)
		e.alarm.NoLater(s.env.Host, s.env.Now(), s.runErrands)
	}
}

// Busy reports whether messages are about to enter the outbox, or may once a look-up has been answered.
func (s *Set) Busy() bool {
	return (len(s.errands.line) > 0 && !s.errands.stuck) || (s.Links.Connected() && s.looks.promptOnes > 0)
}

func (s *Set) runErrands() {
	const atOnce, retry, pause = 16, 5 * time.Second, 100 * time.Millisecond
	e := &s.errands
	e.stuck, e.paused = false, false
	for i := 0; i < atOnce && len(e.line) > 0 && !e.stuck; i++ {
		of := e.line[0]
		e.line = e.line[1:]
		p := s.find(of)
		if e.stuck = p != nil && !(s.catchUp(p) && s.sendPutOff(p) && s.sendHints(p) && s.spreadNews(p)); e.stuck || (p != nil && (p.in(catching) != 0 || p.hasNews())) {
			e.line = append(e.line, of)
			continue
		}
		delete(e.owed, of)
		if p != nil && p.in(closed) != 0 {
			s.want(of, prompt, 0)
		}
		if s.looks.wanted[of] == nil && !p.owesOldMail() {
			s.env.Store.Delete(errandKey(of))
		}
	}
	if s.env.Store.Sync(func() {}); e.stuck {
		s.env.After(&e.alarm, retry, s.runErrands)
	} else if e.paused {
		s.env.After(&e.alarm, pause, s.runErrands)
	} else if len(e.line) > 0 {
		s.env.After(&e.alarm, 0, s.runErrands)
	}
}
