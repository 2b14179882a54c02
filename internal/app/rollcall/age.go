package rollcall

import (
	"cmp"
	"math"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
)

// A copy cannot know of a call for help that waits for a starting seat which is off. So it is only ever as of some time, at which
// that seat was taking its mail. It goes stale when that time is not renewed, whether the roll call is open or has ended.

// heartbeat is the longest that a seat leaves the others without word of an open call.
const heartbeat = time.Minute

// heartbeatAt grows with the time since a call's end, so that two days cost 250 letters and not 2,880.
func heartbeatAt(ms, endMs int64) time.Duration {
	const longest = 15 * time.Minute
	if endMs == 0 {
		return heartbeat
	}
	return max(time.Duration(min((ms-endMs)/10, longest.Milliseconds()))*time.Millisecond, heartbeat)
}

// lastKeptMs is the time up to which a table is kept current. After that it is only a record.
func lastKeptMs(endMs int64) int64 {
	if endMs == 0 {
		return math.MaxInt64
	}
	return endMs + mendFor.Milliseconds()
}

// endMs is zero while a call is open.
func (s *Set) endMs(c *call) int64 {
	if s.phase(c) == Open {
		return 0
	}
	return cmp.Or(c.closedMs, c.untilMs)
}

func (s *Set) endOfMirror(m *mirror) int64 {
	if s.phaseOf(m) == Open {
		return 0
	}
	return cmp.Or(m.closedMs, m.untilMs)
}

// isStale reports whether a copy may lack a call for help, or a revocation. It allows for a heartbeat that is late.
func (s *Set) isStale(m *mirror) bool {
	nowMs, _ := s.nowMs()
	endMs := s.endOfMirror(m)
	isOverdue := min(nowMs, lastKeptMs(endMs))-m.asOfMs > (heartbeatAt(m.asOfMs, endMs) + 2*heartbeat).Milliseconds()
	return m.doubted || s.isDisowned(m) || m.asOfMs == 0 || isOverdue
}

// hearing is whether this device has taken the mail that waited while its relays did not serve it.
type hearing struct {
	caughtUp bool
	watch    func() (known, arriving bool) // nil unless it is finding out
	alarm    host.Alarm
}

// hearAnew follows the start or the end of its relays' service.
func (s *Set) hearAnew() {
	s.hearing.caughtUp, s.hearing.watch = false, nil
	s.hearing.alarm.Stop()
	for _, c := range s.calls {
		s.shareSoon(c)
	}
}

// isListening reports whether an answer that was sent by now would have come. Without relays, answers come straight from their phones.
func (s *Set) isListening() bool {
	if !s.outlook.served {
		return s.outlook.homeDown || s.InCamp()
	}
	if !s.hearing.caughtUp && s.hearing.watch == nil {
		s.listen()
	}
	return s.hearing.caughtUp && !s.HasBacklog()
}

func (s *Set) listen() {
	const lookEvery = 50 * time.Millisecond
	h := &s.hearing
	h.watch = s.WatchMail()
	var look func()
	look = func() {
		switch known, arriving := h.watch(); {
		case !known:
			s.Env.After(&h.alarm, lookEvery, look)
		case arriving:
			s.Env.After(&h.alarm, max(retryAfter, 2*s.Links.Budget().RoundTrip()), s.listen)
		default:
			h.caughtUp, h.watch = true, nil
			s.feedAll()
		}
	}
	s.Env.After(&h.alarm, lookEvery, look)
}

// isFeeding reports whether a batch may be about to enter the outbox.
func (s *Set) isFeeding() bool { return s.feeding.IsSet() || s.hearing.watch != nil }

// Refresh asks the seat that has a table to confirm this device's copy, and waits for any backlog. The result says whether the wait
// is over, and whether a copy has been confirmed.
func (s *Set) Refresh(typed string) func() (isOver, isFresh bool) {
	const patience = 5 * time.Second
	_, m, _ := s.findAny(typed)
	began := s.Env.Now()
	isLate := func() bool { return s.Env.Now()-began > patience+8*s.Links.Budget().RoundTrip() }
	if m == nil {
		return func() (bool, bool) { return !s.CatchingUp() || isLate(), true }
	}
	if s.Offline || !s.Cards.IsSeat(m.caller) || s.Outbox.MayKeep(0, 1) != nil {
		return func() (bool, bool) { return true, false }
	}
	w := &want{call: m.id, echo: uint64(s.newEra()) + 1}
	s.tellSeat(m.caller, w)
	s.Env.Store.Sync(func() {})
	return func() (bool, bool) { return m.echo == w.echo || isLate(), m.echo == w.echo }
}

// echo follows a want that is only for a sign of life.
func (s *Set) echo(c *call, seat string, number uint64) {
	if c != nil && c.mine && !c.deleted {
		s.feedOf(c, seat).echo = number
		s.shareSoon(c)
	}
}
