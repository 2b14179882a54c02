package members

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/camp"
	"tideline.example/driftwood/internal/protocol/host"
)

// An advert shows its name only to someone who guesses it. So each name that is sought is tested against each advert, once.

const (
	// testsAtOnce keeps a post to thousands from holding up the loop.
	testsAtOnce = 4096
	// dialsAtOnce keeps it from starting hundreds of handshakes together. A dial that is older than slowDial takes no
	// place, since its member may have gone.
	dialsAtOnce = 16
	slowDial    = time.Second
	// witnessLinks are kept for their clocks alone, while mail waits for more of those.
	witnessLinks = 4
)

// A Target is a name, or else all who have a role.
type Target struct {
	Name string
	Role camp.Roles
}

// A spot is an address at which some member advertises.
type spot struct {
	camp.Member
	mark   camp.Mark
	number uint64  // rises with each new advert
	link   *Member // that was dialled to it, or nil
	name   string  // of the card that has been shown there since the advert came, if any

	failures         int
	since, notBefore time.Duration
}

// A search is the adverts that match a target.
type search struct {
	Target
	spots  []*spot
	tested uint64 // the number of the last advert
}

type dialler struct {
	spots    []*spot // by number
	adverts  uint64
	sought   map[Target]*search
	searches []*search // in the order in which they began
	tending  host.Alarm
}

// SetAdverts replaces all that discovery hears. Open links stay, whatever it says.
func (s *Set) SetAdverts(heard []camp.Member) {
	if s.code.IsZero() {
		return
	}
	gone := make(map[string]*spot)
	for _, p := range s.spots {
		gone[p.Address] = p
	}
	s.spots = s.spots[:0]
	for _, member := range heard[:min(len(heard), mostLinks)] {
		p := cmp.Or(gone[member.Address], new(spot))
		delete(gone, member.Address)
		if p.Member != member {
			s.adverts++
			*p = spot{Member: member, mark: s.code.MarkOf(member.Advert), number: s.adverts, link: p.link}
			p.checkLink()
		}
		s.spots = append(s.spots, p)
	}
	for _, p := range gone {
		p.number = math.MaxUint64 // so each search drops it, as it does one that has changed
	}
	slices.SortFunc(s.spots, func(a, b *spot) int { return cmp.Compare(a.number, b.number) })
	s.tendSoon()
}

// checkLink follows a new advert, which may mean that the member has restarted and forgotten the link.
func (p *spot) checkLink() {
	if p.link != nil && p.link.stage == ready {
		p.link.askTheTime()
	}
}

// Seek keeps a link to a target for as long as it is wanted.
func (s *Set) Seek(t Target, wanted bool) {
	switch {
	case !wanted:
		delete(s.sought, t)
	case s.sought[t] == nil:
		s.sought[t] = &search{Target: t}
		s.searches = append(s.searches, s.sought[t])
		s.tendSoon()
	}
}

func (s *Set) seeks(m *Member) bool {
	if s.sought[Target{Name: m.Card.Name}] != nil {
		return true
	}
	return m.spot != nil && slices.ContainsFunc([]camp.Roles{camp.Lender, camp.Courier}, func(role camp.Roles) bool {
		return m.spot.Roles&role != 0 && s.sought[Target{Role: role}] != nil
	})
}

// Roles are those of the advert that was dialled, or none.
func (m *Member) Roles() camp.Roles {
	if m.spot == nil {
		return 0
	}
	return m.spot.Roles
}

func (s *Set) tendSoon() { s.tendAt(s.env.Now()) }

func (s *Set) tendAt(at time.Duration) {
	if len(s.searches) > 0 && !s.code.IsZero() {
		s.tending.NoLater(s.env.Host, at, s.tend)
	}
}

// tend is the only place from which members are dialled.
func (s *Set) tend() {
	s.searches = slices.DeleteFunc(s.searches, func(q *search) bool { return s.sought[q.Target] != q })
	if s.cards.Revoked() {
		return
	}
	linked, tests, anyLinked := make(map[string]bool), 0, false
	for _, m := range s.All() {
		linked[m.Card.Name], anyLinked = true, anyLinked || s.seeks(m)
	}
	for _, q := range s.searches {
		if linked[q.Name] {
			continue
		}
		if tests >= testsAtOnce {
			s.tendSoon()
			return
		}
		tests += s.match(q)
		for _, p := range q.spots {
			s.dial(p)
		}
	}
	if anyLinked && s.lacksClocks() > 0 {
		s.dialWitnesses()
	}
}

// match brings a search up to date, and returns how many adverts it has tested.
func (s *Set) match(q *search) (tests int) {
	q.spots = slices.DeleteFunc(q.spots, func(p *spot) bool { return p.number > q.tested })
	for _, p := range slices.Backward(s.spots) {
		if p.number <= q.tested {
			break
		}
		tests++
		if p.Roles&q.Role != 0 || (q.Name != "" && s.code.Names(p.Advert, q.Name)) {
			q.spots = append(q.spots, p)
		}
	}
	q.tested = s.adverts
	return tests
}

// dialWitnesses goes through the members whose clocks the device has not heard, a few at a time.
func (s *Set) dialWitnesses() {
	places, first := witnessLinks, s.env.Chance.IntN(len(s.spots)+1)
	for _, p := range s.spots {
		if p.name == "" && p.link != nil {
			places--
		}
	}
	for _, p := range slices.Concat(s.spots[first:], s.spots[:first]) {
		if places > 0 && p.name == "" && s.dial(p) {
			places--
		}
	}
}

// dial reports whether it has begun a link. If it is too soon for one, the Set is tended again in time.
func (s *Set) dial(p *spot) bool {
	now, young := s.env.Now(), 0
	if p.link != nil {
		return false
	}
	if now < p.notBefore {
		s.tendAt(p.notBefore)
		return false
	}
	for _, m := range s.links {
		if m.stage == dialling && now < m.heardAt+slowDial {
			young++
		}
	}
	if young >= dialsAtOnce {
		s.tendAt(now + slowDial/4)
		return false
	}
	p.link = s.add(s.env.Host.Dial(host.Route{Addresses: []string{p.Address}, Limit: timers.NeighbourRedial}), camp.Dialler)
	p.link.spot, p.link.Address = p, p.Address
	return true
}

// met follows a member that has become ready.
func (s *Set) met(m *Member) {
	if m.spot != nil {
		m.spot.name = m.Card.Name
	}
	s.tendSoon()
}

func (s *Set) hungUp(m *Member) {
	if p, now := m.spot, s.env.Now(); p != nil {
		if p.failures == 0 {
			p.since = now
		}
		p.link, p.notBefore = nil, now+s.env.Chance.Jitter(timers.MemberRedial.Wait(slowDial/4, p.failures, now-p.since))
		p.failures++
	}
	s.tendSoon()
}
