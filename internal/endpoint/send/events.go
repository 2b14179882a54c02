package send

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/roster"
)

// A change of links or of roster ends whatever wait it makes pointless.

// hurry makes a stream offer at once what is unsaved, and poll for what is only undelivered.
func (x *Transmitter) hurry(s *stream) {
	switch s.phase() {
	case probing, blocked:
		s.hurried, s.tries, s.since = true, 0, x.env.Now()
	case awaitingAck:
		s.hurried = s.hurried || s.triedAt == 0 || x.env.Now()-s.triedAt > timers.ReconnectPoll
	}
	x.review(s)
}

// Resume starts again after the links or the gate had stopped everything.
func (x *Transmitter) Resume() {
	if !x.halted || !x.mayUpload() {
		return
	}
	x.halted = false
	for _, s := range x.outbox.active {
		x.hurry(s)
	}
	x.flush()
	x.claims.resume()
}

// Wake ends the waits for a cell that answered through no path, now that it has answered or that
// there is a new way to it.
func (x *Transmitter) Wake(cell string) {
	delete(x.silentCells, cell)
	for _, s := range x.outbox.active {
		if s.tries > 1 && s.phase() != blocked && x.env.CellOf(s.to).Name == cell {
			x.abandonFlights(s, 0)
			x.hurry(s)
		}
	}
}

// PathsLost does not wait for what was on its way over paths that have closed to be late.
func (x *Transmitter) PathsLost(lost []*links.Path) {
	x.halted = x.halted || !x.links.Connected()
	if slices.ContainsFunc(lost, func(p *links.Path) bool { return p.AtHome() && p.Welcomed() }) {
		x.chains.closeAll()
	}
	for _, s := range x.outbox.active {
		switch {
		case !slices.Contains(lost, s.via):
		case s.phase() == sending:
			x.reroute(s)
		case s.phase() != blocked:
			x.hurry(s)
		}
	}
	x.claims.pathsLost(lost)
}

// Demoted moves what is on its way through a relay that has lost its place to the next.
func (x *Transmitter) Demoted(p *links.Path) {
	for _, s := range x.outbox.active {
		if s.via == p && s.tries == 0 && s.phase() == sending {
			x.reroute(s)
		}
	}
}

func (x *Transmitter) reroute(s *stream) {
	s.hurried = !s.followCopies()
	x.review(s)
}

// FollowRoster follows a new roster. Receipts count only from its owners (rule 7), and new
// owners are offered what the old ones had (rule 14).
func (x *Transmitter) FollowRoster(old *roster.Roster) {
	x.outbox.blobs.followRoster(old)
	for _, s := range x.outbox.active {
		before := &old.Cells[old.Home(s.to)]
		for seat, owner := range x.env.CellOf(s.to).Relays {
			if owner.Key != before.Relays[seat].Key {
				s.ownersGone++
				x.outbox.retractSaved(s)
				s.vouched[seat] = min(s.vouched[seat], s.saved)
				s.polls, s.since, s.triedAt = 0, x.env.Now(), x.env.Now()
			}
		}
		// Both relays that saved a letter may be gone with it, by one roster or by several. Mail that the
		// new owners saved behind it could never be delivered, so they must first show that they have it (rule 8).
		if s.ownersGone >= 2 {
			s.inherited, s.ownersGone = max(s.inherited, s.next-1), 0
		}
		x.outbox.address(s)
		x.hurry(s)
	}
	x.flush()
	x.claims.followRoster(old)
}
