package standin

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// calling is the sender's side. No letter leaves before its recipient has accepted a call, so no relay can have one sent.
type calling struct {
	callers  map[string]*caller
	due      [2][]*caller // first calls, and later ones
	nextCall host.Alarm
	entry    *links.Path // that last brought an acceptance
	shunned  string      // the stand-in of the last passage that failed
	mayPass  bool        // the roster and the time let mail leave, as of the last review
}

// A caller is for a name that has mail waiting, and no passage.
type caller struct {
	name     string
	tries    []*try // the latest few, since an answer may be slow
	count    int    // of its calls
	failures int    // passages in a row that came to nothing
	suspects suspects
	spare    func() // opens a passage through the least suspect stand-in that has answered
	spareVia string
	isDue    bool
	alarm    host.Alarm
	fallback host.Alarm // takes the spare, if no better answers
}

// suspects has the entry relay and the stand-in of each of the last few passages that came to nothing. A liar is in
// more of those than any honest relay, so trying the least suspect finds a way in a few tries.
type suspects []string

func (s suspects) with(p *passage) suspects {
	const most = 16
	s = append(slices.Clone(s), p.path.Relay().Name, p.via)
	return s[max(len(s)-most, 0):]
}

func (s suspects) blame(relay string) (times int) {
	for _, name := range s {
		if name == relay {
			times++
		}
	}
	return times
}

type try struct {
	party
	path *links.Path
}

// FollowMail follows any change to what waits for a name.
func (s *Service) FollowMail(name string) {
	if len(s.down)+len(s.passages)+len(s.callers) == 0 {
		return
	}
	if p := s.passages[passageKey{name, false}]; p != nil {
		s.Mail.Serve(p)
		return
	}
	switch c := s.callers[name]; {
	case c != nil && !s.needsCall(name):
		s.forget(c)
	case c == nil && s.needsCall(name):
		s.callIn(s.callerFor(name), 0)
	}
}

// needsCall leaves out the device's notes to itself. Its owners could never count their acks as a sender's.
func (s *Service) needsCall(name string) bool {
	return name != s.env.Identity.Name && s.LacksHome(name) && s.Outbox.MayPass(name) && s.Cards.Usable(name) != nil
}

func (s *Service) callerFor(name string) *caller {
	c := &caller{name: name}
	s.callers[name] = c
	return c
}

func (s *Service) forget(c *caller) {
	c.alarm.Stop()
	c.fallback.Stop()
	delete(s.callers, c.name)
}

// reviewCallers calls again at once for those whose way back has closed.
func (s *Service) reviewCallers() {
	if len(s.down)+len(s.callers) == 0 {
		return
	}
	for _, name := range s.Outbox.Recipients() {
		if s.passages[passageKey{name, false}] == nil {
			s.FollowMail(name)
		}
		if c := s.callers[name]; c != nil && len(c.tries) > 0 && !slices.ContainsFunc(c.tries, func(t *try) bool { return !t.path.Closed() }) {
			c.tries = nil
			s.callIn(c, 0)
		}
	}
}

func (s *Service) callIn(c *caller, wait time.Duration) {
	s.env.After(&c.alarm, wait, func() {
		if !c.isDue {
			later := min(len(c.tries), 1)
			c.isDue, s.due[later] = true, append(s.due[later], c)
		}
		s.callSome()
	})
}

// callSome keeps calls to the share of retries, and those to people who have long been away to that of the background.
func (s *Service) callSome() {
	const atOnce, pressing = 64, 3
	for made := 0; len(s.due[0])+len(s.due[1]) > 0; made++ {
		line := &s.due[0]
		if len(*line) == 0 {
			line = &s.due[1]
		}
		c, class := (*line)[0], budget.Retries
		if len(c.tries) >= pressing {
			class = budget.Background
		}
		if wait := s.Links.Budget().Wait(class); s.callers[c.name] == c && (wait > 0 || made >= atOnce) {
			s.nextCall.NoLater(s.env.Host, s.env.Now()+wait, s.callSome)
			return
		}
		*line, c.isDue = pace.Shift(*line), false
		if s.callers[c.name] == c {
			s.makeCall(c, class)
		}
	}
}

func (s *Service) makeCall(c *caller, class budget.Class) {
	const keptTries = 4
	p := s.entryFor(c)
	if !s.needsCall(c.name) || p == nil {
		s.forget(c) // FollowMail or Review brings it back
		return
	}
	own, to := s.env.Identity, s.Cards.Usable(c.name)
	t := &try{party{card: to, route: wire.Route{From: own.Name, FromKey: own.KeyID(), To: c.name, ToKey: to.KeyID()}, call: s.newNonce()}, p}
	t.pair = s.pairWith(&t.party)
	if t.pair == nil {
		return
	}
	f := &wire.Passing{Kind: wire.Call, Route: t.route, Call: t.call, Window: s.window()}
	f.Tag = t.pair.PassingTag(f, wire.PassageNonce{})
	p.Send(f)
	link := s.Links.Budget()
	link.Owe(f.Size())
	link.Charge(class, links.Cost(f))
	c.tries = append(c.tries[max(len(c.tries)-keptTries+1, 0):], t)
	s.callIn(c, pace.Backoff(timers.FirstCall+2*link.RetryTimeout(), c.count, timers.SlowestCall))
	c.count++
}

// entryFor takes the relays in turn, the least suspect first.
func (s *Service) entryFor(c *caller) *links.Path {
	paths := s.witnesses(s.env.CellOf(c.name).Name)
	if len(paths) == 0 {
		return nil
	}
	first := max(slices.Index(paths, s.entry), 0)
	paths = slices.Concat(paths[first:], paths[:first])
	slices.SortStableFunc(paths, func(a, b *links.Path) int { return c.suspects.blame(a.Relay().Name) - c.suspects.blame(b.Relay().Name) })
	return paths[c.count%len(paths)]
}

// takeAccept opens a passage through the first stand-in that brings the answer, unless that has lately failed.
func (s *Service) takeAccept(from *links.Path, f *wire.Passing) (wanted bool) {
	c := s.callers[f.Route.To]
	if c == nil {
		p := s.passages[passageKey{f.Route.To, false}]
		return p != nil && p.tookSpare(f)
	}
	at := slices.IndexFunc(c.tries, func(t *try) bool { return t.call == f.Call && t.route == f.Route && t.path == from })
	if at < 0 || !c.tries[at].pair.CheckPassing(f, f.Reply) {
		return false
	}
	recipient := c.tries[at].party
	recipient.reply, recipient.mostWindow, recipient.patience = f.Reply, f.Window, f.Patience
	begin := func() {
		s.forget(c)
		s.entry = from
		p := s.open(&recipient, from, f.Via, false)
		p.failures, p.suspects = c.failures, c.suspects
		s.Mail.Serve(p)
	}
	blame := c.suspects.blame(f.Via)
	if blame == 0 && f.Via != s.shunned {
		begin()
		return true
	}
	if least := c.suspects.blame(c.spareVia); c.spare == nil || blame < least || blame == least && c.spareVia == s.shunned {
		c.spare, c.spareVia = begin, f.Via
	}
	c.fallback.NoLater(s.env.Host, s.env.Now()+timers.PassageQueue+f.Patience/2, func() { c.spare() })
	return true
}

// callAgain follows the end of a passage from this device. One that has come to nothing costs a wait that doubles, so that
// a relay which passes on calls and drops letters cannot keep the link busy.
func (s *Service) callAgain(p *passage) {
	name := p.card.Name
	if !s.needsCall(name) || s.callers[name] != nil || s.passages[passageKey{name, false}] != nil {
		return
	}
	c := s.callerFor(name)
	s.shunned, c.failures, c.suspects = p.via, p.failures+1, p.suspects.with(p)
	if p.delivered || s.env.Now() > p.openedAt+timers.SlowestCall {
		c.failures = 1
	}
	var wait time.Duration
	if c.failures > 1 {
		wait = pace.Backoff(timers.FirstCall, c.failures-2, timers.SlowestCall)
	}
	s.callIn(c, wait)
}
