package directory

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Look-ups are paced as uploads are: through a window, with a copy through a second relay (rule 17),
// and again through the next relay when they are late.

// answerBytes is about what a card costs the downlink.
const answerBytes = 300

// asker is the state that all searches share.
type asker struct {
	window            pace.Window
	queues            [hastes]pace.Line[*search] // that wait for room in the window
	resting           []*search                  // that were denied, and wait for the link's background share
	nextAsk, nextWake host.Alarm
	wakePlace         budget.Place

	inBurst  int // see pauses
	burstEnd time.Duration
}

// asking is the state of one search's questions.
type asking struct {
	place  pace.Place[*search]
	step   step
	tries  int
	since  time.Duration // of the first of these tries
	flight pace.Flight   // of the latest question
	asked  []*links.Path // those that have not answered yet, the latest last
	first  *links.Path   // of the first try, until there is an answer
	copied bool          // the latest is a copy
	alarm  host.Alarm
	owed   []owed

	questioned []*links.Path // all that were asked; only they will tell of a later card
	lagging    bool          // one gave the name to a key that has ended, and so owes no news of it

	denied                  []*links.Path // the relays that last denied it
	deniedAt, firstDeniedAt time.Duration
}

// owed is a question that one relay has lately been asked, and has not answered.
type owed struct {
	by    *links.Path
	since time.Duration
}

type step uint8

const (
	stopped  step = iota
	queued        // for the window
	flying        // in the window
	answered      // perhaps falsely, so it is asked again if it has not ended by its deadline
	resting       // after a denial
)

// askForCard asks the next relay as soon as there is room.
func (d *Directory) askForCard(s *search) {
	if s.step != queued {
		d.stopAsking(s)
		d.enqueue(s)
	}
	d.ask()
}

func (d *Directory) enqueue(s *search) {
	s.step = queued
	d.queues[s.haste].Join(&s.place, s)
}

// next is the search that is asked first, or nil.
func (d *Directory) next() *search {
	for h := range hastes {
		if s := d.queues[ForHelp-h].First(); s != nil {
			return s
		}
	}
	return nil
}

func (d *Directory) stopAsking(s *search) {
	if s.step == flying {
		d.window.Abandon(s.flight)
	}
	s.step = stopped
	s.alarm.Stop()
}

func (d *Directory) ask() {
	d.window.Fit(d.links.Budget().DownRate(), d.links.Budget().RetryTimeout())
	for s := d.next(); s != nil && d.links.Connected() && d.window.Open(); s = d.next() {
		isLoneCall := s.haste >= ForRollCall && d.queues[s.haste].Len() == 1 // a call for help may be an answer to a roll call
		if !isLoneCall && (!d.links.HasRoom(budget.Lookups, &d.resuming, d.ask) || d.pauses()) {
			return
		}
		s.place.Leave()
		if s.step != queued {
			continue
		}
		if !d.roomForCard(s.name) {
			s.step = stopped
			d.env.After(&s.alarm, timers.RoomLook, func() { d.askForCard(s) })
			continue
		}
		if s.tries == 0 {
			s.since = d.env.Now()
		}
		p := d.links.Nth(s.tries)
		d.question(s, p)
		d.inBurst++
		s.step, s.flight, s.asked, s.copied = flying, d.window.Launch(answerBytes, d.env.Now()), []*links.Path{p}, false
		s.tries++
		if s.tries == 1 {
			s.first = p
			d.env.After(&s.alarm, d.links.Budget().CopyDelay(), func() { d.askSecond(s) })
		} else {
			d.await(s)
		}
	}
}

// pauses spreads a long list's look-ups over the round trip. Answers that leave together share a TLS record, of which
// nothing is read before all has come. So a whole window that went at once would keep a slow link idle for half the time.
func (d *Directory) pauses() bool {
	const bursts, leastBurst = 4, 16
	now, trip := d.env.Now(), d.links.Budget().RoundTrip()
	if now >= d.burstEnd {
		d.inBurst, d.burstEnd = 0, now+trip/(bursts+1)
	}
	full := trip >= timers.ShortLink && d.inBurst >= max(leastBurst, d.window.Size()/answerBytes/bursts)
	if full {
		d.resuming.NoLater(d.env.Host, d.burstEnd, d.ask)
	}
	return full
}

// roomForCard keeps the answers for a long list of new names from filling the disk.
func (d *Directory) roomForCard(name string) bool {
	const roomForOne = 4 << 10 // with the letter that is sealed to it
	return d.env.Store.Take(int64(d.window.Flying()/answerBytes+1)*roomForOne) || name == d.env.Identity.Name || d.Known(name)
}

// question does not repeat itself to a relay that is only late, or that has not been heard since. Its link loses nothing.
func (d *Directory) question(s *search, p *links.Path) {
	now := d.env.Now()
	s.owed = slices.DeleteFunc(s.owed, func(o owed) bool {
		return o.by.Closed() || now >= o.since+timers.SameLookup && o.by.HeardAt() > o.since
	})
	if at := slices.IndexFunc(s.owed, func(o owed) bool { return o.by == p }); at >= 0 {
		if now >= s.owed[at].since+timers.SameLookup {
			d.links.Probe(p)
		}
		return
	}
	s.owed = append(s.owed, owed{p, now})
	p.Send(&wire.Lookup{Name: s.name})
	s.questioned = append(slices.DeleteFunc(s.questioned, func(old *links.Path) bool { return old == p || old.Closed() }), p)
}

func (d *Directory) askSecond(s *search) {
	second := links.Another(d.links.Ranked(), s.first)
	isHurried := s.haste > ForOne || len(s.waiters) > 0 || !d.hooks.HasOnlyBacklog(s.name)
	if s.step == flying && isHurried && second != nil && d.links.Budget().Unanswered() < budget.BlindBytes && d.links.Budget().MayCopy(d.window.Flying()-answerBytes) {
		d.question(s, second)
		d.links.Budget().Charge(budget.Copies, answerBytes)
		s.asked, s.copied = append(s.asked, second), true
		s.tries++
	}
	d.await(s)
}

// await asks again once the question is late.
func (d *Directory) await(s *search) {
	due := d.window.Due(s.flight, timers.Silence.Wait(d.links.Budget().RetryTimeout(), (s.tries-1)/2, s.flight.At-s.since))
	if s.copied {
		due += d.links.Budget().CopyDelay()
	}
	if len(s.asked) > 0 {
		due = max(due, d.links.Overload().Postponed(s.asked[len(s.asked)-1], s.flight.At, s.tries-len(s.asked)))
	}
	if due <= d.env.Now() && !d.links.MayRepeat(s.flight.At, links.LookupBytes, nil) {
		due = d.env.Now() + d.links.Budget().RetryTimeout()
		for _, p := range s.asked {
			d.links.Probe(p)
		}
	}
	if due <= d.env.Now() {
		d.askForCard(s)
	} else {
		s.alarm.Set(d.env.Host, due, func() { d.await(s) })
	}
}

// answered learns from how soon an answer came, and through which relay.
func (d *Directory) answered(s *search, p *links.Path) {
	s.owed = slices.DeleteFunc(s.owed, func(o owed) bool { return o.by == p })
	if s.step != flying {
		return
	}
	p.Earned()
	s.step = answered
	d.window.Land(s.flight, d.env.Now())
	if s.tries == 1 || s.copied { // otherwise this may answer an earlier try
		d.links.MailCleared(s.flight.At, links.LookupBytes)
	}
	switch {
	case s.first == nil, d.links.AnsweredInOverload(p, s.first, s.flight.At), p == s.first && p.Queued(s.flight.At):
	case p == s.first && (s.tries == 1 || s.copied):
		d.links.Budget().ObserveLookup(s.flight, d.env.Now())
	case p != s.first && s.copied:
		d.links.Overtaken(s.first)
	case p != s.first:
		d.links.Missed(s.first) // the upload that follows should not wait for the same relay again
	}
	s.first = nil
	d.ask()
}

// rest follows a denial by two relays. Each will tell of a card for the name for as long as its path
// stays open, so the search need hardly ask again.
func (d *Directory) rest(s *search, deniers []*links.Path) {
	d.stopAsking(s)
	s.step = resting
	s.denied, s.deniedAt, s.firstDeniedAt = deniers, d.env.Now(), cmp.Or(s.firstDeniedAt, d.env.Now())
	d.wakeLater(s)
	d.ask()
}

func (d *Directory) wakeLater(s *search) {
	first, age := timers.FirstAfterDenial, s.deniedAt-s.firstDeniedAt
	if slices.ContainsFunc(s.denied, (*links.Path).Closed) {
		first, age = timers.FirstPoll, 0 // nobody may tell of a card now, however long the name has had none
	} else if s.lagging {
		first = timers.FirstPoll
	}
	wait := timers.Denial.Wait(first, 0, age)
	s.alarm.Set(d.env.Host, s.deniedAt+wait, func() {
		s.denied, d.resting = nil, append(d.resting, s)
		d.wake()
	})
}

// wake asks about denied names again, within the link's background share.
func (d *Directory) wake() {
	for len(d.resting) > 0 {
		if wait := d.links.Budget().WaitInLine(&d.wakePlace); wait > 0 {
			d.env.After(&d.nextWake, wait, d.wake)
			return
		}
		s := d.resting[0]
		d.resting = pace.Shift(d.resting)
		if s.step == resting {
			d.links.Budget().Charge(budget.Background, 2*answerBytes)
			d.wakePlace.Leave()
			d.askAfresh(s)
		}
	}
}

// wakeAll is for a change of enrollers, which can give a name its device back without a new card.
func (d *Directory) wakeAll() {
	for _, s := range d.searching {
		if s.step == resting {
			d.resting = append(d.resting, s)
		}
	}
	d.wake()
}

func (d *Directory) askAfresh(s *search) {
	s.tries, s.questioned, s.owed, s.lagging = 0, nil, nil, false
	d.askForCard(s)
}

// ResumeSearches sends the look-ups that waited for the device to have a link.
func (d *Directory) ResumeSearches() { d.ask() }

// PathsLost asks again whatever was to be answered over paths that have closed or lost their place.
func (d *Directory) PathsLost(lost ...*links.Path) {
	isLost := func(p *links.Path) bool { return slices.Contains(lost, p) }
	d.searching = slices.DeleteFunc(d.searching, func(s *search) bool { return d.searches[s.name] != s })
	for _, s := range d.searching {
		s.asked = slices.DeleteFunc(s.asked, isLost)
		switch {
		case s.step == resting && slices.ContainsFunc(s.denied, isLost):
			d.wakeLater(s)
		case s.step == flying && len(s.asked) == 0:
			d.stopAsking(s)
			s.tries = 0
			d.enqueue(s)
		}
	}
	d.env.After(&d.nextAsk, 0, d.ask)
}
