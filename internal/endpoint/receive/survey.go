package receive

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A sender that never writes again would leave its gap unreported. So a restored device has the owners list
// everyone whose mail it has acknowledged, and inquires about those that are ahead of it (rewinds.go).
// A replacement has them list the senders whose saved mail only its predecessor could have opened.
//
// Both go a page at a time, in the polls' share of the link, until two owners have listed all.

// A survey is one of the two. Its pages are stored, since a phone may never run for long.
type survey struct {
	in       *Inbox
	stranded bool

	rewinds uint64 // how often the store had gone back when it began
	pages   []page

	asked    *links.Path   // that owes the next page
	items    []wire.OldSender // what is left of the latest
	lister   roster.Key    // whose that is
	unheard  int           // questions in a row
	turn     int
	finished bool // for now
	alarm    host.Alarm
	place    budget.Place
	said     map[wire.OldSender]roster.Key // stranded mail that one owner has listed
}

// A page says how far one owner's list has been gone through.
type page struct {
	owner roster.Key
	after string
	last  bool
}

func (s *survey) Code(c *wire.Coder) {
	c.Uint(&s.rewinds)
	wire.List(c, &s.pages, len(roster.Cell{}.Relays), func(p *page, c *wire.Coder) {
		c.Fixed(p.owner[:])
		c.Name(&p.after)
		c.Flags(&p.last)
	})
}

func (s *survey) pageOf(owner roster.Key) *page {
	owners := s.in.env.Home().Relays
	if !slices.ContainsFunc(s.pages, func(p page) bool { return p.owner == owner }) {
		s.pages = slices.DeleteFunc(s.pages, func(p page) bool {
			return !slices.ContainsFunc(owners[:], func(r roster.Relay) bool { return r.Key == p.owner })
		})
		s.pages = append(s.pages, page{owner: owner})
	}
	return &s.pages[slices.IndexFunc(s.pages, func(p page) bool { return p.owner == owner })]
}

// Survey goes on with what a restored or replacement device has to ask. It follows each new path.
func (in *Inbox) Survey() {
	if s := in.missed; s.rewinds != in.rewinds.count {
		s.alarm.Stop()
		*s = survey{in: in, rewinds: in.rewinds.count}
	}
	for _, s := range []*survey{in.missed, in.stranded} {
		if needed := s.rewinds > 0 || s.stranded && in.cards.Own().Serial > 1; needed && !s.finished && (s.asked == nil || s.asked.Closed()) {
			in.env.After(&s.alarm, 0, s.next)
		}
	}
}

func (s *survey) next() {
	in, link := s.in, s.in.links.Budget()
	s.asked = nil
	if len(slices.DeleteFunc(slices.Clone(s.pages), func(p page) bool { return !p.last })) >= 2 {
		s.finish()
		return
	}
	wait := link.WaitInLine(&s.place)
	if len(s.items) > 0 && in.rewinds.inquiries[s.items[0].From] != nil {
		wait = max(wait, link.RetryTimeout())
	}
	switch {
	case !in.links.Connected():
	case wait > 0:
		in.env.After(&s.alarm, wait, s.next)
	case len(s.items) > 0:
		s.takeItem()
		in.env.After(&s.alarm, 0, s.next)
	default:
		s.ask()
	}
}

func (s *survey) finish() {
	s.finished = true
	if s.stranded {
		s.in.env.After(&s.alarm, timers.StrandedLook, func() {
			s.finished, s.pages, s.said = false, nil, nil
			s.next()
		})
	}
}

// ask takes the owners in turn, so a liar's endless list holds up no other.
func (s *survey) ask() {
	in := s.in
	open := slices.DeleteFunc(slices.Clone(in.links.Ranked()), func(p *links.Path) bool {
		return !p.AtHome() || !p.Ready() || s.pageOf(p.Relay().Key).last
	})
	if len(open) == 0 {
		return
	}
	s.turn++
	s.asked = open[s.turn%len(open)]
	s.asked.Send(&wire.OldSenders{Stranded: s.stranded, After: s.pageOf(s.asked.Relay().Key).after})
	in.env.After(&s.alarm, pace.Backoff(timers.HoldPoll+in.links.Budget().RetryTimeout(), s.unheard, timers.StrandedLook), s.next)
	s.unheard++
}

// TakeSenders takes an owner's page.
func (in *Inbox) TakeSenders(p *links.Path, f *wire.OldSenders) {
	s := in.missed
	if f.Stranded {
		s = in.stranded
	}
	if p != s.asked || f.After != s.pageOf(p.Relay().Key).after {
		return
	}
	p.Excuse(f)
	in.links.Budget().Charge(budget.Background, min(links.Cost(f), wire.MaxPart))
	s.place.Leave()
	s.asked, s.unheard, s.items, s.lister = nil, 0, f.Items, p.Relay().Key
	if len(f.Items) == 0 {
		s.pageOf(s.lister).last = true
		s.save()
	}
	s.next()
}

func (s *survey) save() {
	if !s.stranded {
		record.Put(s.in.env.Store, []byte{rows.SurveyTable}, s)
	}
}

// takeItem leaves an item in place until its inquiry has ended.
func (s *survey) takeItem() {
	const inquiryBytes = 256 // less than it costs, like a poll that brings news
	in, item := s.in, s.items[0]
	switch seg := in.segmentOf(item.Segment, nil); {
	case roster.CheckName(item.From) != nil:
	case s.stranded:
		s.takeStranded(item)
	case (seg == nil || seg.count < item.Acked) && in.rewinds.inquiryFor(item.From) != nil:
		in.links.Budget().Charge(budget.Background, inquiryBytes)
		s.place.Leave()
		return
	}
	s.items = s.items[1:]
	if len(s.items) == 0 {
		s.pageOf(s.lister).after = item.From
		s.save()
	}
}

// takeStranded reports a key's stranded mail once, on the word of two owners.
func (s *survey) takeStranded(item wire.OldSender) {
	const mostSaid = 1 << 12
	store, key := s.in.env.Store, append(rows.NamePrefix(rows.SurveyTable, item.From), item.Key[:]...)
	switch first, said := s.said[item]; {
	case store.Get(key) != nil:
	case said && first != s.lister:
		store.Put(key, []byte{1})
		s.in.addGap(item.From, true)
	case len(s.said) < mostSaid:
		if s.said == nil {
			s.said = make(map[wire.OldSender]roster.Key)
		}
		s.said[item] = s.lister
	}
}
