package standin

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// listening is the recipient's side.
type listening struct {
	standIns []*standIn // the three relays of that cell, in the order in which they are tried; none while the device has a home
	tending  host.Alarm
	// accepted has the calls that have brought no frame yet. A relay can replay a call, so one ends no passage until then.
	accepted *recent.Map[acceptance, *party]
	calledBy int // counts its passages
}

type acceptance struct {
	route wire.Route
	call  wire.PassageNonce
}

// A standIn is a relay at which the device listens, or might.
type standIn struct {
	relay     roster.Relay
	path      *links.Path // or nil
	dialledAt time.Duration
	failures  int
	retryAt   time.Duration
	owed      int // calls that it has been asked for, and has not brought
	earned    int // how many more than the fewest it may be asked for
	askedAt   time.Duration
}

// mostCalled bounds the passages to the device. Its senders close theirs soon after the last answer.
const mostCalled = 4096

// fewestCalls are asked for on any link.
const fewestCalls = 2

func newListening() listening { return listening{accepted: recent.New[acceptance, *party](mostCalled)} }

// wantedStandIns goes by one relay's word, since it costs little to listen in vain. Once the device listens, only its owners end that.
func (s *Service) wantedStandIns() []roster.Relay {
	r := s.env.Roster()
	cell, found := wire.StandIn(r, s.env.Identity.Name, s.isDown)
	owners, said := s.Owners(), len(s.witnesses(s.env.Home().Name)) > 0
	if !found || owners >= 2 || s.Cards.Revoked() || !said && (owners > 0 || !s.Listening()) {
		return nil
	}
	return r.Cells[cell].Relays[:]
}

// Listening reports whether a stand-in would pass mail to the device now.
func (s *Service) Listening() bool {
	return slices.ContainsFunc(s.standIns, func(st *standIn) bool { return st.path != nil && st.path.Ready() && !st.path.Closed() })
}

// reviewStandIns keeps links to two, so that one that lies or fails holds nothing up.
func (s *Service) reviewStandIns() {
	s.seatStandIns(s.wantedStandIns())
	now, useful := s.env.Now(), 0
	for _, st := range s.standIns {
		s.followStandIn(st)
		trialEnd := st.dialledAt + s.Links.DialGrace()
		switch {
		case st.path == nil:
		case st.path.Ready() && s.says(st.path, s.env.Home().Name): // an earlier release never says so
			useful++
		case now < trialEnd:
			useful++
			s.tending.NoLater(s.env.Host, trialEnd, s.review)
		}
	}
	for _, st := range s.standIns {
		if st.path != nil || useful >= 2 {
			continue
		}
		if now >= st.retryAt {
			s.dial(st)
		}
		if st.path != nil {
			useful++
			s.tending.NoLater(s.env.Host, now+s.Links.DialGrace(), s.review)
		} else {
			s.tending.NoLater(s.env.Host, st.retryAt, s.review)
		}
	}
}

// seatStandIns closes the links to those that are no longer wanted, which tells them that the device has stopped listening.
func (s *Service) seatStandIns(wanted []roster.Relay) {
	var doomed []*links.Path
	s.standIns = slices.DeleteFunc(s.standIns, func(st *standIn) bool {
		stays := slices.ContainsFunc(wanted, func(r roster.Relay) bool { return r.Key == st.relay.Key })
		if !stays {
			doomed = append(doomed, st.path)
		}
		return !stays
	})
	if len(s.standIns) < len(wanted) {
		for _, i := range s.env.Chance.Perm(len(wanted)) {
			if !slices.ContainsFunc(s.standIns, func(st *standIn) bool { return st.relay.Key == wanted[i].Key }) {
				s.standIns = append(s.standIns, &standIn{relay: wanted[i]})
			}
		}
	}
	if len(doomed) > 0 {
		s.Links.Close(doomed...)
		s.Links.Tend()
	}
}

// followStandIn also adopts a link that the device has for another reason, since a relay keeps only one to each device.
func (s *Service) followStandIn(st *standIn) {
	if st.path != nil && st.path.Closed() {
		if st.path.Welcomed() && s.env.Now() > st.dialledAt+timers.Steady {
			st.failures = 0
		}
		s.fail(st)
	}
	if st.path == nil {
		s.seat(st, lists.Find(s.Links.Guests(), func(p *links.Path) bool { return p.Relay().Key == st.relay.Key && p.Welcomed() }))
	}
	s.askForCalls(st)
}

func (s *Service) dial(st *standIn) {
	if !s.Links.Connected() { // the search for any way in comes first, and Review follows its end
		st.retryAt = s.env.Now() + timers.SlowestStandIn
		return
	}
	if st.failures%2 == 0 {
		s.seat(st, s.Links.DialGuest(st.relay, 0, 0))
	} else { // her network may block that cell, and not the one that she is connected to
		s.seat(st, s.Links.TunnelToGuest(st.relay, st.failures/2))
	}
	if st.path == nil {
		s.fail(st)
	}
}

func (s *Service) seat(st *standIn, p *links.Path) {
	if p != nil {
		st.path, st.dialledAt, st.owed = p, s.env.Now(), 0
		p.Pin()
	}
}

func (s *Service) fail(st *standIn) {
	st.path, st.retryAt = nil, s.env.Now()+s.env.Chance.Jitter(pace.Backoff(time.Second, st.failures, timers.SlowestStandIn))
	st.failures++
}

// askForCalls keeps about a second's worth on their way. They queue behind the mail that earlier ones have brought, which sets their pace.
// The link may have slowed since its rate was measured, so only calls that come promptly earn more.
func (s *Service) askForCalls(st *standIn) {
	const bytesForEach = 1500 // two stand-ins' calls, and a text
	most := min(max(s.Links.Budget().DownRate()/bytesForEach, fewestCalls), fewestCalls+st.earned, wire.MaxCalls)
	if st.path != nil && st.path.Ready() && st.owed <= most/2 {
		st.path.Send(&wire.Passing{Kind: wire.Listen, Alarms: true, Window: most - st.owed})
		st.owed, st.askedAt = most, s.env.Now()
	}
}

// takeCall accepts a call through each stand-in that brings it. The sender picks one.
func (s *Service) takeCall(from *links.Path, f *wire.Passing) (wanted bool) {
	st := lists.Find(s.standIns, func(st *standIn) bool { return st.path == from })
	if st == nil || st.owed == 0 {
		return false
	}
	st.owed--
	if s.env.Now() < st.askedAt+time.Second+s.Links.Budget().RoundTrip() {
		st.earned = min(st.earned+1, wire.MaxCalls)
	} else {
		st.earned /= 2
	}
	defer s.askForCalls(st)
	key := acceptance{f.Route, f.Call}
	sender, known := s.accepted.Get(key)
	if !known {
		sender = s.checkCall(f)
	}
	if sender == nil {
		return false
	}
	s.accepted.Put(key, sender)
	link := s.Links.Budget()
	patience := min(2*link.RetryTimeout()+2*link.PartTime(), wire.MaxPatience).Truncate(time.Millisecond)
	accept := &wire.Passing{Kind: wire.Accept, Back: true, Route: f.Route, Call: f.Call, Window: s.window(), Reply: sender.reply, Patience: patience}
	accept.Tag = sender.pair.PassingTag(accept, sender.reply)
	from.Send(accept)
	return true
}

// checkCall returns nil unless the call is from a key that holds its name, as far as the device knows.
func (s *Service) checkCall(f *wire.Passing) *party {
	c, err := card.Parse(f.Card)
	own := s.env.Identity
	if err != nil || f.Route != (wire.Route{From: c.Name, FromKey: c.KeyID(), To: own.Name, ToKey: own.KeyID()}) {
		return nil
	}
	if c.Revoked || c.Serial == 0 || !s.Cards.Meet(c) || s.Cards.View(c.Name).Excludes(c.KeyID()) {
		return nil
	}
	sender := &party{card: c, route: f.Route, call: f.Call, reply: s.newNonce(), mostWindow: f.Window}
	sender.pair = s.pairWith(sender)
	if sender.pair == nil || !sender.pair.CheckPassing(f, wire.PassageNonce{}) {
		return nil
	}
	return sender
}

// takeFirst opens a passage with its first frame.
func (s *Service) takeFirst(from *links.Path, f *wire.Passing) (wanted bool) {
	key := acceptance{f.Route, f.Call}
	sender, _ := s.accepted.Get(key)
	if sender == nil || f.Number != 1 || !from.Pinned() || !sender.pair.CheckPassing(f, sender.reply) {
		if from.Pinned() {
			from.Send(f.HungUp())
		}
		return false
	}
	s.accepted.Delete(key)
	if earlier := s.passages[passageKey{f.Route.From, true}]; earlier != nil {
		earlier.Close()
	}
	if s.calledBy == mostCalled {
		lists.Find(s.allPassages(), func(p *passage) bool { return p.called }).Close()
	}
	s.calledBy++
	return s.open(sender, from, "", true).take(f)
}
