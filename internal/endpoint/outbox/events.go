package outbox

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/roster"
)

// A change of links or of roster ends whatever wait it makes pointless.

// hurry makes a stream offer at once what is unsaved, and poll for what is only undelivered.
func (x *transmitter) hurry(s *stream) {
	w, now := &s.wait, x.env.Now()
	switch s.phase() {
	case probing, blocked:
		w.hurried, w.tries, w.since = true, 0, now
	case awaitingAck:
		w.hurried = w.hurried || w.latest.at == 0 || now-w.latest.at > timers.ReconnectPoll
	}
	x.review(s)
}

// eachActive visits the streams that have mail. A visit may end any of them.
func (o *Outbox) eachActive(visit func(*stream)) {
	for _, s := range slices.Clone(o.active) {
		if !s.empty() {
			visit(s)
		}
	}
}

// Resume starts again after the links, the gate or the want of the time had stopped everything.
func (o *Outbox) Resume() {
	o.askForMarks()
	x := o.transmitter
	x.halted = o.dater.learntTime() || x.halted
	if !x.halted || !x.mayUpload() {
		return
	}
	x.halted = false
	o.eachActive(func(s *stream) {
		o.sealNext(s)
		x.hurry(s)
	})
	x.flush()
	o.sharer.resume()
	o.claimer.resume()
	o.inquirer.serve()
}

// CountReceipts counts the receipts that came while the device had no good freshness proof, or had yet to search.
func (o *Outbox) CountReceipts() {
	o.eachActive(func(s *stream) {
		for _, m := range s.enclosed {
			for _, c := range m.claims {
				o.claimer.countReceipts(c)
			}
		}
		o.transmitter.countReceipts(s)
		o.transmitter.proceed(s)
	})
}

// Wake ends the waits for a cell that answered through no path, now that it has answered or that
// there is a new way to it.
func (o *Outbox) Wake(cell string) {
	x := o.transmitter
	x.cell(cell).silent = false
	x.heardFrom(x.cell(cell))
	for _, s := range o.active {
		lacksRoom := s.phase() == blocked && s.cramped > 1 // owners that were only catching up will take it now
		if s.wait.tries > 1 && !lacksRoom && o.env.CellOf(s.to).Name == cell {
			x.abandonFlights(s, 0)
			x.hurry(s)
		}
	}
}

// PathsLost does not wait for what was on its way over paths that have closed to be late.
func (o *Outbox) PathsLost(lost []*links.Path) {
	x := o.transmitter
	x.halted = x.halted || !x.links.Connected()
	for _, s := range o.active {
		switch {
		case !slices.Contains(lost, s.via):
		case s.phase() == sending:
			x.reroute(s)
		case s.phase() != blocked:
			x.hurry(s)
		}
	}
	o.claimer.pathsLost(lost)
	if !o.parts.Links.Connected() {
		lostAt := o.env.Now()
		o.env.After(&o.nextPolls, timers.ReconnectPoll+time.Second, func() { o.repeatPollsUpTo(lostAt) })
	}
}

// repeatPollsUpTo is for the polls that were too fresh to repeat when all links were lost. A phone that wakes sends
// them into dead links, and acks would then have no way to it until the next, which may be hours away.
func (o *Outbox) repeatPollsUpTo(lostAt time.Duration) {
	for _, s := range o.active {
		if s.phase() == awaitingAck && s.wait.latest.at <= lostAt {
			o.transmitter.hurry(s)
		}
	}
	o.claimer.hurry(func(c *claim) bool { return c.isPolled() && c.offeredAt <= lostAt })
}

// Demoted moves what is on its way through a relay that has lost its place to the next.
func (o *Outbox) Demoted(p *links.Path) {
	for _, s := range o.active {
		if s.via == p && s.wait.tries == 0 && s.phase() == sending {
			o.transmitter.reroute(s)
		}
	}
}

func (x *transmitter) reroute(s *stream) {
	s.wait.hurried = !s.followCopies()
	x.review(s)
}

// FollowRoster follows a new roster. Receipts count only from its owners, and new owners are offered what the old ones had.
func (o *Outbox) FollowRoster(old *roster.Roster) {
	x, now := o.transmitter, o.env.Now()
	o.claimer.forgetOwners(old)
	o.recallAll()
	o.eachActive(func(s *stream) {
		for _, seat := range changedSeats(old, o.env.Roster(), s.to) {
			o.retractUntold(s)
			s.dropReceipt(seat)
			o.unshowHeld(s)
			s.wait.polls, s.wait.since, s.wait.latest.at = 0, now, now
		}
		o.doubtDates(s)
		o.address(s)
		o.sealNext(s)
		o.parts.Moved(s.to)
		x.hurry(s)
	})
	x.flush()
	o.claimer.followRoster(old)
}

// changedSeats lists the seats in which a name's owners differ between two rosters.
func changedSeats(old, next *roster.Roster, name string) (seats []int) {
	before := &old.Cells[old.Home(name)]
	for seat, owner := range next.Cells[next.Home(name)].Relays {
		if owner.Key != before.Relays[seat].Key {
			seats = append(seats, seat)
		}
	}
	return seats
}
