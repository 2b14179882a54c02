package people

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
)

// A device that is found late gets, in order, the mail that is unchecked and the mail that none of her devices has (oldmail.go).
// Its card's date does not count, since a stolen enroller could give it any.
const (
	// farthestBack bounds the senders who are told of a new sibling.
	farthestBack = 14 * 24 * time.Hour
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
	if joined != nil {
		s.tryChecks(p.address)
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
		if !s.passNotices(p, name, pos) {
			return false
		}
		row, isOwed := s.Outbox.Copyable(pos)
		if isOwed && !s.isOwedAnyway(p, name, pos, &row) {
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
		if isOwed && !s.addCopy(p, name, pos, &row, pos <= s.history.breakPos) {
			return false
		}
		if !isOwed && !s.addGap(p, name, pos) {
			return false
		}
		at.cursor = pos
	}
	if len(positions) < rowsAStep {
		if !s.passNotices(p, name, 0) {
			return false
		}
		if at.stage = open; at.putOff == 0 {
			delete(s.oldMail, name)
		}
	}
	return true
}

// isOwedAnyway reports whether a device that is catching up gets a message even if another has taken it.
// Mail that was saved is checked again only for its recipient's sake.
func (s *Set) isOwedAnyway(p *person, name string, pos uint64, row *rows.Message) bool {
	at, isSettled := p.slotOf(name), row.WasSaved && row.Person() != p.address
	return at.stage == catching && (at.wasOpen || (s.isUnchecked(row.Person(), pos) && !isSettled))
}

func (s *Set) addCopy(p *person, name string, pos uint64, row *rows.Message, unplaced bool) (hadRoom bool) {
	switch {
	case s.MakeWay != nil && s.MakeWay(p.address, name, pos) != nil, s.Outbox.MayKeep(row.TextSize(), 1) != nil:
		return false
	case p.address == s.Own():
		s.Outbox.AddOwnCopy(pos, name, p.address, unplaced)
	default:
		s.Outbox.AddCopy(pos, name, unplaced)
	}
	return true
}

// addGap has a device report a message that it is owed, if that is erased.
func (s *Set) addGap(p *person, name string, pos uint64) (hadRoom bool) {
	row, isErased := s.Outbox.ErasedLead(pos)
	if !isErased || row.Person() != p.address || !s.isOwedAnyway(p, name, pos, &row) {
		return true
	}
	if hadRoom = s.Outbox.MayKeep(0, 1) == nil; hadRoom {
		s.Outbox.AddGap(pos, p.address, name)
	}
	return hadRoom
}

// errands are the addresses that have a slot to catch up, to tell or to retire. They are stored,
// since a command may end first.
type errands struct {
	owed   map[string]bool
	line   []string
	alarm  host.Alarm
	stuck  bool // for want of room
	paused bool // for the owners' word on old mail
}

func errandKey(of string) []byte { return record.Key(rows.ErrandTable, of) }

func (s *Set) loadErrands() {
	for key := range record.Rows(s.env.Store, []byte{rows.ErrandTable}, nil) {
		s.enqueue(string(key[1:]))
	}
}

func (s *Set) owe(of string) {
	if s.env.Store.Get(errandKey(of)) == nil {
		s.env.Store.Put(errandKey(of), []byte{0})
	}
	s.enqueue(of)
}

func (s *Set) enqueue(of string) {
	if e := &s.errands; s.started && !e.owed[of] {
		e.owed[of], e.line = true, append(e.line, of)
		e.alarm.NoLater(s.env.Host, s.env.Now(), s.runErrands)
	}
}

// Busy reports whether messages are about to enter the outbox, or may once the relays have answered.
func (s *Set) Busy() bool {
	return (len(s.errands.line) > 0 && !s.errands.stuck) || (s.Links.Connected() && s.Checking())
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
			s.want(of, prompt)
		} else if !p.owesOldMail() {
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
