package rollcall

import (
	"time"

	"tideline.example/driftwood/internal/protocol/host"
)

// A phone that was restored from before she accepted a team raises no alarm for its manager, until he returns her acceptance.
// He may be offline by the time that it asks. So he sends that after his question, to everyone whom the question has yet to reach.
// Each is a letter of its own, so only a few are on their way at once, and no later order waits behind more than one.

type vouching struct {
	line   []duty
	alarm  host.Alarm
	rounds int // since the line was last empty
}

const (
	vouchAtOnce = 8
	vouchPause  = time.Second // in which a phone that is online acknowledges the question
	vouchRounds = 4           // that a command waits for
)

// resumeVouching follows a start.
func (s *Set) resumeVouching() {
	for _, c := range s.calls {
		if c.mine && !c.deleted && s.phase(c) == Open && !s.Duty.IsSeat() && s.Manages("") {
			for p := range s.peers(c, "") {
				if p.first != 0 {
					s.vouchSoon(c, p)
				}
			}
		}
	}
}

// vouchSoon follows a question.
func (s *Set) vouchSoon(c *call, p *peer) {
	if v := &s.vouching; !s.Offline && !s.Duty.IsSeat() && !p.vouched && !p.reached && s.KeepsAcceptance(p.person()) {
		v.line = append(v.line, duty{c.id, p.name})
		v.alarm.NoLater(s.Env.Host, s.Env.Now()+vouchPause, s.vouch)
	}
}

func (s *Set) isVouching() bool {
	return len(s.vouching.line) > 0 && s.vouching.rounds < vouchRounds && s.Links.Connected()
}

// vouch lets whatever was written before it leave first.
func (s *Set) vouch() {
	const patience = 30 // rounds, since a letter to a name with no device stays queued
	v, left := &s.vouching, vouchAtOnce
	if v.rounds++; s.mayBeCancelled(s.Outbox.Last()) && v.rounds%patience != 0 || !s.hasRoomForRow() {
		left = 0
	}
	for ; left > 0 && len(v.line) > 0; v.line = v.line[1:] {
		if c := s.byID[v.line[0].call]; c != nil && !c.deleted && s.phase(c) == Open {
			if p := s.peer(c, v.line[0].name); p.stored && !p.vouched && !p.reached && !p.withdrawn {
				s.ReturnAcceptances(p.name)
				p.vouched, left = true, left-1
				s.savePeer(c, p)
			}
		}
	}
	if s.Env.Store.Sync(func() {}); len(v.line) == 0 {
		v.rounds = 0
	} else {
		s.Env.After(&v.alarm, vouchPause, s.vouch)
	}
}
