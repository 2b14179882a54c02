package people

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// No hint comes from a phone that is flat, or from a thief's. So an address is also looked up when none of its known
// devices takes its mail, and in a weekly round of all who have been written to.
const (
	roundEvery = 7 * 24 * time.Hour
	roundCheck = time.Hour // a sleep stops timers
	roundStep  = 16        // looks that a round keeps waiting
	roundPause = 10 * time.Second

	// overdue, and a few round trips, is how long mail waits before that. The looks then come ever more rarely.
	overdue     = 10 * time.Second
	shortestGap = 30 * time.Second
)

type rounds struct {
	row   roundRow
	alarm host.Alarm

	backlogs host.Alarm
	settled  map[string]bool // addresses that have been looked up since their last device was revoked
}

type roundRow struct {
	beganMs  int64 // by this device's clock; zero in a store that has had none
	sinceMs  int64 // it covers those who have been written to since
	underWay bool
	after    string // the last name that it has dealt with

	// The device last found that it had lost a store at this time, and with its outbox at this position.
	breakMs  int64
	breakPos uint64
}

func (r *roundRow) Code(c *wire.Coder) {
	c.Count(&r.beganMs)
	c.Count(&r.sinceMs)
	c.Flags(&r.underWay)
	c.Name(&r.after)
	c.Count(&r.breakMs)
	c.Uint(&r.breakPos)
}

var roundKey = []byte{rows.RoundTable}

func (s *Set) saveRound() {
	if s.hasRoom() {
		record.Put(s.env.Store, roundKey, &s.rounds.row)
	}
}

// startRounds has a device that is not its address's very first look for its siblings.
func (s *Set) startRounds() {
	if r := &s.rounds.row; r.beganMs == 0 {
		r.beganMs = s.nowMs()
		s.saveRound()
	}
	if (s.Cards.Own().Serial > 1 || s.Own() != s.self()) && s.lookedMs(s.Own()) == 0 {
		s.want(s.Own(), prompt, 0)
	}
	s.goRound()
}

// WentBack follows a restore. Those who had told the lost store of their devices will not do so again soon.
func (s *Set) WentBack() {
	now := s.nowMs()
	s.rounds.row = roundRow{beganMs: now, sinceMs: max(now-farthestBack.Milliseconds(), 0), underWay: true, breakMs: now, breakPos: s.Totals.Outbox()}
	s.saveRound()
	s.goRound()
}

// lookAfterBreak is for an address that only the lost store may have written to.
func (s *Set) lookAfterBreak(of string) {
	s.followClock()
	if at := s.rounds.row.breakMs; at != 0 && s.nowMs()-at < tellAgain.Milliseconds() && s.lookedMs(of) < at {
		s.want(of, routine, 0)
	}
}

// followClock brings back the times that looks must pass, if the clock has been put back since. No look could pass them otherwise.
func (s *Set) followClock() {
	r, now := &s.rounds.row, s.nowMs()
	before := *r
	if r.underWay && r.beganMs > now {
		r.beganMs, r.sinceMs = now, max(r.sinceMs-(r.beganMs-now), 0)
	}
	if r.breakMs = min(r.breakMs, now); *r != before {
		s.saveRound()
	}
}

func (s *Set) goRound() {
	if !s.started {
		return
	}
	r, wait := &s.rounds.row, roundCheck
	s.followClock()
	if age := s.nowMs() - r.beganMs; !r.underWay && (age >= roundEvery.Milliseconds() || age < -roundEvery.Milliseconds()) {
		const clocksApart = 24 * time.Hour // letters are dated by the relays'
		r.beganMs, r.sinceMs, r.underWay, r.after = s.nowMs(), max(min(r.beganMs, s.nowMs())-clocksApart.Milliseconds(), 0), true, ""
	}
	if r.underWay {
		wait = roundPause
	}
	if r.underWay && s.Links.Connected() && len(s.looks.lines[routine]) == 0 {
		s.stepRound(r)
	}
	s.env.After(&s.rounds.alarm, wait, s.goRound)
}

// stepRound stores its place only once the looks before that are over.
func (s *Set) stepRound(r *roundRow) {
	s.saveRound()
	due, read, isOver := []string(nil), 0, true
	if r.after == "" {
		due = append(due, s.Own())
	}
	for name, last := range s.Outbox.Addressees(r.after) {
		if len(due) == roundStep || read == 4*rowsAStep {
			isOver = false
			break
		}
		if r.after, read = name, read+1; last.UnixMilli() >= r.sinceMs {
			due = append(due, name)
		}
	}
	for i, name := range due {
		due[i] = s.Cards.AddressOf(name)
	}
	due = slices.DeleteFunc(due, func(of string) bool { return s.lookedMs(of) >= r.beganMs })
	for _, of := range due {
		s.want(of, routine, 0)
	}
	if isOver && len(due) == 0 {
		r.underWay = false
		s.saveRound()
	}
}

// MailMoved follows any change to what waits in the outbox.
func (s *Set) MailMoved() { s.watchBacklogs(overdue) }

func (s *Set) watchBacklogs(wait time.Duration) {
	if s.started {
		s.rounds.backlogs.NoLater(s.env.Host, s.env.Now()+wait, s.checkBacklogs)
	}
}

// checkBacklogs looks up the addresses whose devices all have old mail waiting.
func (s *Set) checkBacklogs() {
	if !s.Links.Connected() {
		return
	}
	type silence struct {
		devices int
		age     time.Duration
		haste   haste
	}
	const never = time.Duration(1<<63 - 1)
	next, now, least := never, s.env.Host.Clock().Wall, overdue+4*s.Links.Budget().RoundTrip()
	silent, order := make(map[string]silence), []string(nil)
	for b := range s.Outbox.Backlogs() {
		age, of := now.Sub(b.Written).Abs(), s.Cards.AddressOf(b.Name)
		if !b.Stuck || age < least {
			next = min(next, max(least-age, overdue/2))
			continue
		}
		v, seen := silent[of]
		if !seen {
			v.age, order = age, append(order, of)
		}
		if v.devices, v.age = v.devices+1, min(v.age, age); b.Urgent {
			v.haste = prompt
		}
		silent[of] = v
	}
	for _, of := range order {
		v := silent[of]
		if v.devices < len(s.Others(of)) || of == s.Own() || !s.Cards.Exists(of) && s.find(of) == nil || s.rounds.settled[of] {
			continue
		}
		gap := max(min(v.age/2, max(time.Hour, v.age/24)), shortestGap)
		wait := gap - time.Duration(s.nowMs()-s.lookedMs(of))*time.Millisecond
		if wait <= 0 && s.looks.wanted[of] == nil {
			s.want(of, v.haste, 0)
			// Her next device gets the first slot, whose card the outbox waits for.
			if !slices.ContainsFunc(s.Devices(of), s.Counts) {
				s.rounds.settled[of] = true
			}
		}
		if wait <= 0 {
			wait = gap
		}
		next = min(next, max(wait, overdue))
	}
	if next != never {
		s.watchBacklogs(next)
	}
}
