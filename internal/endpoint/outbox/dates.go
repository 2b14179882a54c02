package outbox

import (
	"hash/crc32"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Dates order one name's letters across restores and replacements, so they come from the relays and not from a phone's
// clock. But a device that has rebooted may reach only one of its home relays, and its mail must leave all the same.
// It then guesses. A letter with a guessed date is not called saved until two clocks have shown that the date is not too high.

const (
	// clockSlack is how far a clock may differ from the relays' and still count as right.
	clockSlack = 2 * time.Second
	breakLead  = letter.BreakLead
	// relaysSlack is how far the time that relays agree on may move between two boots, and still be right.
	relaysSlack = 2 * time.Minute
	// secondOpinion, and two retry timeouts, is how long a device waits for a second relay, if its clock differs from the
	// first's or it has not heard the time since a break.
	secondOpinion = 3 * time.Second
	// otherCellsOpinion is how much longer it waits for a relay of another cell, if both are so.
	otherCellsOpinion = 20 * time.Second
)

// A dater tells the date for new letters.
type dater struct {
	env     *env.Env
	links   *links.Set
	members func() (wire.Date, bool)
	resume  func() // follows the end of a wait

	guessAt  time.Duration // when it stops waiting for the time; zero until it has had to wait
	alarm    host.Alarm
	seeking  host.Alarm // see hasSoundDates
	guessing bool       // it has guessed, and has not had the time since
}

// agreed is the relays' time. Two agree if they are within a minute, and the earlier counts, which is too rough for
// the order of mail. So the later counts here if the device's own clock bears it out.
func (d *dater) agreed() (time.Time, bool) {
	agreed, known := d.env.Keeper.Agreed()
	own := d.env.Host.Clock().Wall
	if lead := own.Sub(agreed); lead > clockSlack && lead < time.Minute && d.heardAnyClock() && d.links.ClockOffset().Abs() < clockSlack {
		return own, known
	}
	return agreed, known
}

// now reports false while letters should wait for the time.
func (d *dater) now(breakUndated bool) (date wire.Date, guessed, ok bool) {
	if agreed, known := d.agreed(); known {
		d.guessAt = 0
		return wire.DateOf(agreed), false, true
	}
	differs := !d.isBorneOut()
	if differs || breakUndated {
		if d.guessAt == 0 {
			d.guessAt = d.env.Now() + d.secondOpinionTime()
			d.alarm.Set(d.env.Host, d.guessAt, d.resume)
		}
		if d.env.Now() < d.guessAt {
			return 0, false, false
		}
	}
	if _, seconded := d.seconded(); differs && breakUndated && !seconded && len(d.env.Roster().Cells) > 1 && d.env.Now() < d.guessAt+otherCellsOpinion {
		d.links.SeekClock()
		d.env.After(&d.alarm, time.Second, d.resume)
		return 0, false, false
	}
	d.guessing = true
	return d.guess(breakUndated), true, true
}

func (d *dater) secondOpinionTime() time.Duration {
	return secondOpinion + 2*d.links.Budget().RetryTimeout()
}

// seconded is the time by the home relays or, failing that, by any two. Those may both lie, so it stays within what the device knows.
func (d *dater) seconded() (wire.Date, bool) {
	if agreed, known := d.agreed(); known {
		return wire.DateOf(agreed), true
	}
	said, found := d.links.SecondedClock()
	return max(wire.DateOf(d.env.Keeper.Told()), min(wire.DateOf(said), wire.DateOf(d.env.Roster().Expires))), found
}

// atOnce is now for a letter that may never have relays to wait for.
func (d *dater) atOnce(breakUndated bool) (date wire.Date, guessed bool) {
	if agreed, known := d.agreed(); known {
		return wire.DateOf(agreed), false
	}
	d.guessing = true
	return d.guess(breakUndated), true
}

// guess takes the earlier of the device's clock and the one relay's, so that neither alone can make it too high. Such a date
// would put the letter behind the next store's mail, if this one were lost before it could put that right.
//
// A store that has not heard the time since a break has nothing that keeps its dates above the lost store's, so for it the
// later clock counts. Mail leaves only under a current roster, whose expiry bounds what a liar can add. But if any two relays
// agree, its own clock has no say.
func (d *dater) guess(breakUndated bool) wire.Date {
	own := wire.DateOf(d.env.Keeper.Latest())
	if said, seconded := d.seconded(); seconded && breakUndated {
		return said
	} else if seconded {
		return min(own, said)
	}
	relays := min(wire.DateOf(d.env.Host.Clock().Wall.Add(d.links.ClockOffset())), wire.DateOf(d.env.Roster().Expires))
	heard := d.heardAnyClock()
	if other, met := d.members(); met && !heard { // a member of the camp stands in for the one relay
		relays, heard = other, true
	}
	if breakUndated || !heard {
		return max(own, relays)
	}
	return max(wire.DateOf(d.env.Keeper.Told()), min(own, relays))
}

// isBorneOut reports whether a relay's clock agrees with the device's.
func (d *dater) isBorneOut() bool {
	return d.heardAnyClock() && d.links.ClockOffset().Abs() <= clockSlack
}

func (d *dater) heardAnyClock() bool {
	for _, p := range d.links.Ranked() {
		if p.Welcomed() {
			return true
		}
	}
	return false
}

// learntTime reports, once, that the time has come since the last guess.
func (d *dater) learntTime() bool {
	_, known := d.env.Keeper.Agreed()
	learnt := d.guessing && known
	d.guessing = d.guessing && !known
	return learnt
}

// doubtDates follows a roster that disowns the time so far, as one does that undoes a thief's. All dates are then guesses.
func (o *Outbox) doubtDates(s *stream) {
	if _, known := o.env.Keeper.Agreed(); !known && s.lastDate != 0 && !s.guessed {
		s.guessed, o.dater.guessing = true, true
		s.save(o.env.Store)
	}
}

// checkDates forgets a stream's dates if the time shows that they were too high. They would otherwise put this store's
// mail behind that of the next. One that was too low stays, since its letter would still come before a new sealing.
func (o *Outbox) checkDates(s *stream, now wire.Date) {
	if !s.guessed && s.lastDate <= now.Add(relaysSlack) {
		return
	}
	_, agreed := o.dater.agreed()
	if !agreed && s.lastDate <= highestTrueDate(now) {
		return
	}
	s.guessed = !agreed
	if limit := highestTrueDate(now); s.lastDate > limit {
		s.lastDate = now.Add(breakLead) // no true date so far is above this
		for _, m := range s.queue {
			if m.ref.Date > limit {
				o.unseal(s, m.pos)
				m.ref.Date = 0
				m.save(o.env.Store)
			}
		}
	}
	s.save(o.env.Store)
}

func highestTrueDate(now wire.Date) wire.Date { return now.Add(breakLead + clockSlack) }

// hasSoundDates reports whether no later store can date its mail below a stream's. If that is not known, it has the time sought,
// and the stream's receipts counted again.
func (o *Outbox) hasSoundDates(s *stream) bool {
	if !s.guessed {
		return true
	}
	d := &o.dater
	now, seconded := d.seconded()
	if !seconded && d.heardAnyClock() {
		now, seconded = d.guess(false), true
	}
	if seconded && s.lastDate <= highestTrueDate(now) {
		return true
	}
	d.seeking.NoLater(o.env.Host, o.env.Now()+d.secondOpinionTime(), func() {
		if _, seconded := d.seconded(); !seconded {
			d.links.SeekClock()
		}
		o.reviewDates()
	})
	return false
}

// FollowClocks follows a relay's word of the time.
func (o *Outbox) FollowClocks() {
	if !o.dater.seeking.IsSet() {
		return
	}
	if _, seconded := o.dater.seconded(); seconded {
		o.dater.seeking.Stop()
		o.reviewDates()
	}
}

func (o *Outbox) reviewDates() {
	o.eachActive(o.sealNext)
	o.CountReceipts()
}

// A letter also says when its message was written. That orders nothing, so it may rest on the device's own clock. But only
// it shows that a message which is first sealed after a restore, or after it was set aside, is older than mail that has gone.

// A moment is a point in one boot of the machine. Once relays have told the time, it gives theirs, whatever the wall clock has done.
type moment struct {
	boot   uint64 // a hash; zero for no moment
	uptime time.Duration
}

func momentOf(now host.Reading) moment {
	return moment{1 + uint64(crc32.ChecksumIEEE([]byte(now.Boot))), now.Uptime}
}

// since is unknown for a moment of another boot.
func (m moment) since(earlier moment) (passed time.Duration, known bool) {
	if m.boot != earlier.boot {
		return 0, false
	}
	return max(m.uptime-earlier.uptime, 0), true
}

// noteWriting gives a new message its time of writing.
func (o *Outbox) noteWriting(m *message) {
	now, agreed := o.timeOfWriting()
	if !agreed {
		now, m.writtenIn, m.backlog = o.env.Host.Clock().Wall, momentOf(o.env.Host.Clock()), uint64(len(m.stream.queue))
	}
	if !agreed && o.parts.BreakUndated() {
		return // a clock that is about to be set might put it before the lost store's mail
	}
	m.writtenAt, m.byOwnClock = wire.DateOf(now), !agreed
	if agreed {
		m.writtenAt = max(m.writtenAt, m.stream.ackedWritten+1)
	}
	if before := m.stream.before(m.pos); before != nil && before.byOwnClock == m.byOwnClock {
		m.writtenAt = max(m.writtenAt, before.writtenAt+1)
	}
}

// Restored follows the mark of a restore. A message in the backup was written before all that the lost store wrote later. If the
// relays did not time it, it gets the earliest time that its place in the stream allows, since the clock may have been set since.
// But a name that had yet to get over an earlier break may have mail from before that, which the stream does not know. Only the clock is then left.
func (o *Outbox) Restored() {
	for _, s := range o.active {
		for _, m := range s.queue {
			if m.timedByRelays() {
				continue
			}
			m.writtenAt, m.byOwnClock, m.byGuess, m.untimed = 1, false, false, true
			if s.mended < o.parts.Breaks() {
				m.writtenAt, m.byOwnClock = wire.DateOf(time.UnixMilli(m.row.SentMs)), true
			}
			m.save(o.env.Store)
		}
	}
}

func (m *message) timedByRelays() bool {
	return m.writtenAt != 0 && !m.byOwnClock && !m.byGuess && !m.untimed
}

// doubtWriting follows the news that the store went back, for a message from before this run. Only the relays' time could
// have told whether it was in the old copy, or was written after that was put back.
func (m *message) doubtWriting(store host.Store) {
	if !m.timedByRelays() {
		m.untimed = true
		m.save(store)
	}
}

// writeAfter follows a cancel. A backup may still send that message, so no later one may bear an earlier time, whatever the clock says.
func (o *Outbox) writeAfter(cancelled *message) {
	s := cancelled.stream
	upTo := s.between(0, cancelled.pos)
	for _, m := range slices.Backward(upTo) {
		if m.timedByRelays() {
			s.ackedWritten = max(s.ackedWritten, m.writtenAt)
			break
		}
	}
	s.ackedWritten += wire.Date(len(upTo) + 1)
	s.save(o.env.Store)
}

// settleWriting returns a message's time of writing by the relays' clocks, for its next letter. It has no part of
// breakLead, or mail that the next store wrote within that would hide that this is late.
func (o *Outbox) settleWriting(m *message, l *wire.Letter, now wire.Date, guessed bool) (wire.Date, letter.Timing) {
	latest, sinceBreak := min(now, l.Date), l.Break && !m.untimed
	byOffset := m.byOwnClock && !sinceBreak
	guessed = guessed && (l.Break || !o.dater.isBorneOut()) // or the first mail of most boots would pass for a guess
	switch {
	case m.writtenAt == 0, m.byOwnClock && sinceBreak, m.byGuess && sinceBreak && l.Date >= now:
		waited, measured := momentOf(o.env.Host.Clock()).since(m.writtenIn)
		m.writtenAt, m.byOwnClock, m.byGuess = min(latest, now.Add(-waited)), false, guessed || !measured
	case m.byOwnClock:
		// The offset is rounded so that two copies of a store come to the same time.
		m.writtenAt, m.byOwnClock, m.byGuess = max(m.writtenAt.Add(o.parts.Links.ClockOffset().Round(2*clockSlack)), 1), false, guessed
	}
	// Whatever the clocks have done, each message of a store was written after the one that it follows.
	own := m.writtenAt
	isExact := m.timedByRelays() && !byOffset // so the cancel of a later message must not move it
	if m.stream.ackedPos < m.pos && !isExact {
		m.writtenAt = max(m.writtenAt, m.stream.ackedWritten+1)
	}
	if before := m.stream.before(m.pos); before != nil && (!isExact || before.timedByRelays()) {
		m.writtenAt = max(m.writtenAt, before.writtenAt+1)
	}
	m.writtenAt = min(m.writtenAt, l.Date)
	if raised := m.writtenAt > own; raised && l.Break && !m.byGuess && (guessed || m.left) {
		m.untimed = true // the time that raised it may be no relay's
	}
	switch {
	case m.untimed:
		return m.writtenAt, letter.Untimed
	case m.byGuess:
		return m.writtenAt, letter.Guessed
	}
	return m.writtenAt, letter.Timed
}
