package ways

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/lists"
)

// A try through a bridge costs a handshake even if its relay is dead. A sweep of sixty relays by three bridges would
// jam a link until every try timed out. So tries that can wait stand in a line, which moves at the link's pace.
type line struct {
	waiting      []*race
	freeAt       time.Duration // when the link will have carried the tries so far
	crowdedUntil time.Duration
	overtaken    int // tries that could not wait, since the line last moved
	moving       host.Alarm
}

// mostOvertaking is three home relays by three bridges. Any more hold the line up no longer, or a dead cell's redials would for good.
const mostOvertaking = 9

// admit reports whether a race may try a way now. If not, it is advanced when its turn comes.
func (s *Set) admit(r *race, w *way) bool {
	if w == s.direct || w.silent {
		return true
	}
	othersFirst := len(s.waiting) > 0 && s.waiting[0] != r
	if r.canWait && (othersFirst || s.freeAt > s.Now()) {
		if !slices.Contains(s.waiting, r) {
			s.waiting = slices.Insert(s.waiting, s.placeFor(r), r)
		}
		s.planMove()
		return false
	}
	s.crowdedUntil = s.Now() + s.gap(pollTrips)
	if r.canWait || len(s.waiting) == 0 {
		s.overtaken = 0
	} else if s.overtaken++; s.overtaken > mostOvertaking {
		return true
	}
	s.freeAt = s.Now() + s.hooks.LinkTime(AddedBytes)
	if !r.canWait && !s.linked && s.state == searching { // the first link must not share a slow one
		s.freeAt += (AddedTrips + 1) * s.roundTrip()
	}
	return true
}

// hastenLine follows a try that a gate has accepted. If it met no queue, the link has more room than its measured
// rate, which an idle device knows only from a few handshakes.
func (s *Set) hastenLine(t *try) {
	if s.linked && t.trip < s.roundTrip()*5/4 {
		s.freeAt -= max(s.freeAt-s.Now(), 0) * 2 / 3
		s.planMove()
	}
}

// placeFor has every relay tried through one gate before any is tried through a second.
func (s *Set) placeFor(r *race) int {
	again := func(r *race) bool {
		return slices.ContainsFunc(r.tries, func(t *try) bool { return t.way != s.direct && !t.way.silent })
	}
	if at := slices.IndexFunc(s.waiting, again); at >= 0 && !again(r) {
		return at
	}
	return len(s.waiting)
}

func (s *Set) planMove() {
	if len(s.waiting) > 0 {
		s.moving.Set(s.Host, s.freeAt, s.waiting[0].advance)
	}
}

func (s *Set) leaveLine(r *race) {
	s.waiting = lists.Without(s.waiting, r)
	s.planMove()
}

// Crowded reports whether the handshakes of bridges may be on the link.
func (s *Set) Crowded() bool { return s.Now() < s.crowdedUntil }

// InLine reports whether a dial has a try that waits for the link.
func (s *Set) InLine(link host.Link) bool {
	d, ours := link.(*dial)
	return ours && slices.Contains(s.waiting, &d.race)
}
