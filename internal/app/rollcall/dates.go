package rollcall

import (
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// A call's times are by the relays' clocks. One that is started without those has guessed times, which its caller puts
// right, at both ends, as soon as it has a better clock.

// datesSlack is how far a guess may be out before that is worth a message to everyone.
const datesSlack = 5 * time.Second

// A reading is a time, with the machine's uptime at that moment.
type reading struct {
	wallMs   int64
	uptimeMs int64
	boot     [16]byte
}

func (b *reading) Code(c *wire.Coder) {
	wire.Int(c, &b.wallMs, lastMs)
	c.Count(&b.uptimeMs)
	c.Fixed(b.boot[:])
}

// nowMs is the relays' time, or else the device's best guess.
func (s *Set) nowMs() (ms int64, timed bool) {
	now, timed := s.Env.Keeper.Agreed()
	if !timed {
		now = s.Env.Keeper.Latest()
	}
	return min(max(now.UnixMilli(), 1), lastMs/2), timed
}

// earliestMs is a time that has surely come. The device's own clock has no say, or a fast one would hide an open call.
func (s *Set) earliestMs() int64 {
	return max(s.Env.Keeper.Told().UnixMilli(), s.Env.Roster().Issued.UnixMilli())
}

func (s *Set) wallMs() int64 { return min(max(s.Env.Host.Clock().Wall.UnixMilli(), 1), lastMs/2) }

// begin gives a new call its times.
func (s *Set) begin(c *call, validFor time.Duration) {
	now, timed := s.nowMs()
	c.startMs, c.undated, c.guessed = now, !timed, !timed
	if validFor != 0 {
		c.untilMs = now + validFor.Milliseconds()
	}
	c.began = s.read(s.wallMs())
	if c.began.wallMs < s.Env.Roster().Issued.UnixMilli() {
		c.began.wallMs = 0 // the clock is behind, and may be put right
	}
}

func (s *Set) read(ms int64) reading {
	clock := s.Env.Host.Clock()
	return reading{ms, clock.Uptime.Milliseconds(), keySum(clock.Boot)}
}

// sinceMs reports zero and false if the machine has been switched off since a reading.
func (s *Set) sinceMs(then reading) (ms int64, measured bool) {
	if now := s.read(0); now.boot == then.boot && now.uptimeMs >= then.uptimeMs {
		return now.uptimeMs - then.uptimeMs, true
	}
	return 0, false
}

// ageMs may have to rest on the wall clock, which was either right at the start or as wrong as it is now. It takes
// the lesser age, since a call that ends too soon asks nobody.
func (s *Set) ageMs(c *call, nowMs int64) int64 {
	if age, measured := s.sinceMs(c.began); measured {
		return age
	}
	if c.began.wallMs == 0 || (c.began.boot == [16]byte{} && c.began.wallMs < s.issuedAtOpenMs) { // release 3.0.0 stored no reading
		return 0
	}
	ifRight, ifAsWrong := nowMs-c.began.wallMs, s.wallMs()-c.began.wallMs
	if min(ifRight, ifAsWrong) < -datesSlack.Milliseconds() {
		return max(ifRight, ifAsWrong, 0)
	}
	return max(min(ifRight, ifAsWrong), 0)
}

// date moves an undated call onto the relays' time. Until that is known, a later clock in the camp stands in for it: this
// one may have stood still, and the call would then have expired before anyone was asked.
func (s *Set) date(c *call) {
	if !c.undated {
		return
	}
	now, timed := s.nowMs()
	if !timed {
		members, heard := s.MembersClock()
		if !heard || members.Time().UnixMilli() < now+time.Minute.Milliseconds() {
			return
		}
		now = min(members.Time().UnixMilli(), lastMs/2)
	}
	start := now - s.ageMs(c, now)
	misled := max(start-c.startMs, c.startMs-start) > datesSlack.Milliseconds()
	if !timed && (!misled || start < c.startMs) {
		return
	}
	c.undated, c.guessed = !timed, !timed
	s.move(c, start)
	s.save(c)
	if !misled {
		return
	}
	var told []string
	for p := range s.peers(c, "") {
		if p.pos != 0 {
			told = append(told, p.name)
		}
	}
	for _, name := range told {
		s.owe(duty{c.id, name}, quietly)
	}
}

// move gives a call another start, and keeps its length. It moves by whole seconds, for the sake of headerFor.
func (s *Set) move(c *call, startMs int64) {
	const second = 1000
	shift := (startMs - c.startMs) / second * second
	c.startMs = min(max(c.startMs+shift, 1), lastMs)
	if c.untilMs != 0 {
		c.untilMs = min(max(c.untilMs+shift, 1), lastMs)
	}
	s.awaitExpiry(c)
}

// takeDates lets a caller put its guess right. A guess that lies in the future gives way to the time of its arrival.
func (s *Set) takeDates(c *call, n *note) {
	if !c.guessed {
		return
	}
	c.guessed = n.guessed
	if now, timed := s.nowMs(); n.guessed && timed && n.startMs > now {
		s.move(c, min(c.startMs, now))
	} else {
		s.move(c, n.startMs)
	}
}

func (s *Set) expired(c *call) bool {
	if c.untilMs == 0 {
		return false
	}
	if c.undated {
		age, measured := s.sinceMs(c.began)
		return measured && age >= c.untilMs-c.startMs
	}
	since, _ := s.sinceMs(c.carried)
	return max(s.earliestMs(), c.carried.wallMs+since) >= c.untilMs
}

// CarriedTime implements endpoint.RollCalls. A camp's device has no other word of how long it was switched off.
func (s *Set) CarriedTime(at time.Time) {
	s.carried = s.read(min(max(at.UnixMilli(), 0), lastMs))
	for _, c := range s.calls {
		if since, _ := s.sinceMs(c.carried); c.untilMs != 0 && s.phase(c) == Open && s.carried.wallMs > c.carried.wallMs+since {
			c.carried = s.carried
			s.save(c)
		}
	}
}

// awaitExpiry has an event follow the end of a call's time.
func (s *Set) awaitExpiry(c *call) {
	if c.untilMs == 0 || s.phase(c) != Open {
		return
	}
	wait := 10 * time.Second
	if now, timed := s.nowMs(); timed {
		wait = time.Duration(min(max(c.untilMs-now, 100), time.Minute.Milliseconds())) * time.Millisecond // a sleep stops timers
	}
	s.Env.After(&c.expiring, wait, func() {
		switch {
		case s.phase(c) != Expired:
		case c.undated || s.earliestMs() >= c.untilMs:
			s.touch(c)
		default: // a reboot must not open it again
			c.carried = s.read(c.untilMs)
			s.save(c)
		}
		s.awaitExpiry(c)
	})
}
