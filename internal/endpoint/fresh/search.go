package fresh

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
)

// A phase is the state of the search as a whole.
//
// A device that has run for P3's minute without a break has found any roster that was out before. A phone or a
// command seldom runs so long. Until then, whatever rests on the roster being the newest waits for the search to
// go through these phases in order. Only a try on a link that works counts, so a break sends it back to awaitingLink.
// Silence in earlier searches shortens no wait, since one who has come back slow looks the same until it answers.
type phase uint8

const (
	routine      phase = iota // nothing waits, so each visit is as late as P3 allows
	awaitingLink              // something waits, but no try could count yet
	firstTry                  // whoever has not answered lately is tried at once
	checkingLink              // some stayed silent, and a new proof must show that the link still works
	secondTry                 // they are tried once more, since no one short break can fail both tries
	complete                  // those who wait are about to be told
)

// progress is how far the search has come. The sweep and the mirrors only read it.
type progress struct {
	phase phase
	since time.Duration // only later answers count towards a complete search
	// A device that keeps stopping would never make a visit that is as late as P3 allows. So a run is eager if it
	// is to be brief, or if the last one left visits undone. It then searches from its start, even without a link.
	eager bool
}

func (p *progress) hurried() bool {
	return p.phase > awaitingLink || (p.phase == awaitingLink && p.eager)
}

// A search keeps P3: it hears from every relay and mirror, or tries it, often enough to fetch a roster within the minute.
type search struct {
	env     *env.Env
	links   *links.Set
	monitor *Monitor
	roll    *roll
	sweep   *sweep
	guests  *guests
	mirrors *mirrors

	progress
	linger
	tally      tally
	brief      bool          // the device stops once its work is done, and somebody sits waiting for that
	phaseAt    time.Duration // when the phase began
	brokenAt   time.Duration // the latest start, sleep, change of network or gap in the proofs
	wokeAt     time.Duration // silent mirrors' time counts from then
	wholeAt    time.Duration // when the device last had enough relays; see Outlook
	triedAt    time.Duration // when the first tries began
	clearUntil time.Duration // by the last complete search

	stepping   bool
	stepAt     time.Duration // when the alarm is to ring, or zero
	alarm      host.Alarm
	announcing host.Alarm
}

func newSearch(m *Monitor) *search {
	s := &search{env: m.env, links: m.links, monitor: m}
	s.sweep = newSweep(m.env, m.links, &s.progress, s.stepBy)
	s.roll = &roll{env: m.env, links: m.links, listener: s.sweep, proves: m.takeRollAsProof}
	s.guests = &guests{env: m.env, links: m.links, monitor: m, sweep: s.sweep}
	s.mirrors = &mirrors{env: m.env, links: m.links, monitor: m, progress: &s.progress}
	return s
}

func (s *search) start(brief bool) {
	s.sweep.followRoster() // first, so that no relay seems to have been listed since the start
	now := s.env.Now()
	s.brief, s.since, s.brokenAt, s.wokeAt = brief, now, now, now
	record.Get(s.env.Store, tallyKey, &s.tally)
	s.startLinger()
	s.roll.start()
	s.mirrors.startedAt = now
	s.eager = brief || s.stay != stayForLink
	if brief && s.stay == stayForLink && s.env.Keeper.CompleteWithin(timers.SearchLife) {
		s.clearUntil = now + timers.RosterDue - timers.SearchLife // commands in a row share one search
	} else if s.eager {
		s.enter(awaitingLink)
	}
}

func (s *search) enter(next phase) { s.phase, s.phaseAt = next, s.env.Now() }

func (s *search) steady() bool { return s.env.Now() >= s.brokenAt+timers.Unbroken }

func (s *search) clear() bool { return s.steady() || s.env.Now() < s.clearUntil }

// demand reports whether the device has looked everywhere lately, and makes it do so if not.
func (s *search) demand() bool {
	s.lookForSleep()
	if !s.clear() && s.phase == routine {
		s.enter(awaitingLink)
		s.stepBy(s.env.Now())
	}
	return s.clear()
}

// noteBreak voids the tries that are under way, which may not have had their time.
func (s *search) noteBreak() {
	s.brokenAt = s.env.Now()
	if s.phase != routine || s.brief {
		s.enter(awaitingLink)
	}
}

// wake follows a sleep, a change of network or a time without proofs. The device is then as one that has just started.
func (s *search) wake() {
	s.wokeAt = s.env.Now()
	s.noteBreak()
}

// regainProof is called when a device that had no good proof gets one. A prompt first proof ends no gap.
func (s *search) regainProof(first bool) {
	s.brokenAt = s.env.Now()
	if !first || s.env.Now() > s.wokeAt+timers.SearchLife {
		s.wake()
	}
}

// lookForSleep goes by the alarm, since a sleep in which nothing fell due has cost the search nothing.
func (s *search) lookForSleep() {
	late := s.env.Now() - s.stepAt
	if s.stepAt == 0 || late <= timers.Overslept {
		return
	}
	s.stepAt = s.env.Now()
	s.wake()
	s.mirrors.awaitAfresh()
	if late > timers.SweepPause {
		s.sweep.pause()
	}
}

// keepAlive does whatever would fall due before the next keep-alive, while this one has the radio awake.
func (s *search) keepAlive(p *links.Path) {
	s.lookForSleep()
	s.roll.begin(p)
	s.sweep.keepAlive(p)
	s.mirrors.poll(s.links.KeepAlive())
}

// stepBy makes sure of a step no later than some time.
func (s *search) stepBy(at time.Duration) {
	if s.stepAt == 0 || at < s.stepAt {
		s.stepAt = max(at, s.env.Now())
		s.alarm.Set(s.env.Host, at, s.step)
	}
}

// step does all that is due. Each part then says when it next needs a step.
func (s *search) step() {
	if s.stepping { // closing a guest changes the links, which calls for a step too
		return
	}
	s.stepping = true
	defer func() { s.stepping = false }()
	s.lookForSleep()
	s.alarm.Stop()
	s.stepAt = 0
	s.followRoster()
	s.sweep.lookForReturn()
	s.callOnReturn()
	s.followLink()
	s.sweep.hearLinks()
	s.guests.review()
	s.guests.seek()
	s.sweep.visitByTide()
	s.sweep.visit()
	s.sweep.lastResort()
	s.roll.schedule()
	s.mirrors.poll(0)
	for _, m := range s.mirrors.all {
		s.stepBy(s.mirrors.dueAt(m))
	}
	s.reviewLinger()
	s.advance()
	s.reviewTally()
	s.links.Dialer().Review()
}

// followRoster lets the tries that are under way run on, since rosters may come faster than a silent server has had its time.
func (s *search) followRoster() {
	newMirrors := s.mirrors.followBundle()
	if s.sweep.version == s.env.Roster().Version {
		return
	}
	s.clearUntil = 0 // its new relays may have a newer one still
	s.sweep.followRoster()
	s.roll.followRoster()
	switch trying := s.phase >= firstTry && s.phase < complete; {
	case s.steady():
	case newMirrors || !trying:
		s.noteBreak()
	default:
		s.brokenAt = s.env.Now()
		s.callRoll()
	}
}

// followLink begins the first tries once there is a link on which they count, and voids them when it is lost.
func (s *search) followLink() {
	switch {
	case s.phase == routine || s.phase == complete:
	case s.clear():
		s.finish()
	case !s.monitor.welcomed() || s.monitor.lapsed():
		s.enter(awaitingLink)
	case s.phase == awaitingLink && !s.sweep.returning():
		if !s.brief { // a command counts from its start, so as to end within its usual minute
			s.wokeAt = s.env.Now()
		}
		s.beginTries()
	}
}

func (s *search) beginTries() {
	s.triedAt = s.env.Now()
	s.since = max(s.since, s.triedAt-timers.SearchLife)
	s.try(firstTry)
	switch w := s.sweep; {
	case w.heardAll(): // the roll that ended a gap in the proofs may have had everybody's word
	case w.rolledAt >= w.returnedAt && s.triedAt <= w.calmUntil+timers.QuietLink: // a return has just called it
		w.calledAt, w.rolled, w.pausedUntil = w.rolledAt, true, min(w.pausedUntil, s.triedAt)
	default:
		s.callRoll()
	}
}

func (s *search) callRoll() {
	s.sweep.awaitRoll()
	s.roll.hurry()
}

// try has everybody who has not answered tried anew.
func (s *search) try(which phase) {
	s.enter(which)
	s.sweep.expectAgain()
	s.mirrors.expectAgain()
	s.stepBy(s.env.Now())
}

// advance ends a phase whose tries have all been answered, have failed, or have had their time.
func (s *search) advance() {
	if s.phase < firstTry || s.phase == complete {
		return
	}
	s.stepBy(s.env.Now() + timers.SearchTick) // so that a sleep is noticed
	if s.env.Keeper.Storing() || s.lingering() {
		return
	}
	switch end, begun := s.triesEnd(); {
	case !begun, s.phase == secondTry && s.links.Dialer().Undecided():
	case s.env.Now() < end:
		// A thin link's dials and proofs are slow, and a short wake has no time for one after the other.
		if s.phase != secondTry && s.links.Budget().Thin() && s.env.Now() >= s.sweep.dialledAt+timers.LaterDial {
			s.checkLink()
		}
		s.stepBy(end)
	case s.phase == secondTry && s.sweep.lacksOneListedSince(s.triedAt):
		renewedAt := s.mirrors.renewedAt
		s.beginTries()
		s.mirrors.renewedAt = renewedAt
	case s.phase == secondTry || (s.sweep.heardAll() && s.mirrors.heardAll()):
		oldest := min(s.sweep.oldestAnswer(), s.mirrors.oldestAnswer())
		s.clearUntil = min(oldest, s.triedAt) + timers.RosterDue
		if s.brief {
			s.env.Keeper.NoteComplete(s.env.Now() - oldest)
			s.env.Keeper.NoteUnfinished(false)
		}
		s.finish()
	case s.linkWorked():
		if !s.brief { // a command makes do with two usual dials
			s.sweep.oweWholeTime()
		}
		s.links.Dialer().Hurry()
		s.try(secondTry)
		s.links.RetryHome()
	default:
		s.checkLink()
	}
}

func (s *search) checkLink() {
	if s.phase == firstTry {
		s.enter(checkingLink)
	}
	if s.monitor.askedAt < s.phaseAt {
		s.monitor.askUnlessAskedSince(s.phaseAt)
	}
}

// triesEnd reports whether every try has begun, and when the last that is still open will have had its time. Polls
// and the links to home relays go on through both tries, so only the second waits for them.
func (s *search) triesEnd() (end time.Duration, begun bool) {
	last := s.phase == secondTry
	limit := max(s.wokeAt+timers.LongestSilence, s.mirrors.renewedAt+timers.SecondPatience)
	timeFor := func(triedAt time.Duration) time.Duration {
		least := triedAt + timers.SecondPatience
		return max(least, min(least+s.linkDelay(rosterBytes), limit))
	}
	for t := range s.sweep.unheard {
		switch {
		case t.home:
			if last && s.links.Trying(t.relay.Key) {
				end = max(end, timeFor(s.phaseAt))
			}
		case t.state < dialling, t.guest != nil && t.guest.InLine():
			return 0, false
		case t.state == dialling:
			end = max(end, timeFor(t.dialledAt))
		}
	}
	if last && s.mirrors.open() {
		end = max(end, limit)
	}
	return end, !s.mirrors.any(unpolled)
}

func (s *search) finish() {
	s.enter(complete)
	// A roster may be coming in this very turn, and the sender must first drop its old owners' receipts.
	s.env.After(&s.announcing, 0, func() {
		// The status is reported twice, so that whoever waits sees a change however short the search was.
		s.monitor.hooks.Changed()
		if s.phase == complete {
			s.enter(routine)
			s.monitor.hooks.Regained()
			s.monitor.hooks.Changed()
		}
	})
}
