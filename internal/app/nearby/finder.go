package nearby

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/time/rate"
)

const (
	round         = 15 * time.Second    // so that a roster crosses a new link well inside a minute
	crowdRate     = 75                  // the most announcements a second, of all devices together
	leastGap      = 3 * time.Second / 2 // between one device's announcements
	greetings     = 3                   // quick announcements of a newcomer, in case some are lost
	questions     = 3
	firstQuestion = time.Second / 2
	askAgain      = 5 * time.Second
	reportDelay   = 100 * time.Millisecond
)

// A finder decides what one device says, and when. It has no socket and no clock.
//
// Every device announces itself once a round, to all. So only a newcomer has to ask, and one answer serves
// everyone who has. The larger the crowd, the longer each takes to answer, as in RTCP.
type finder struct {
	port     uint16
	networks func() []network
	send     func(network, []byte)
	report   func(Found)

	self     Self
	on       []presence
	crowd    crowd
	reported Found
	extras   *rate.Limiter // packets about one instance, which others' packets cause

	greetings int       // that are still to be sent
	chance    float64   // where in the gap the next announcement falls
	owed      time.Time // since when one is owed, or zero
	questions int       // to everyone, that it still has to ask or overhear

	announced, named, asked, stepped time.Time // when it last did so
	askAt, turnEnds, reportAt        time.Time // when it next will
}

// A presence is the device on one network.
type presence struct {
	network
	advert
}

// become takes a new camp, role or roster.
func (f *finder) become(self Self, now time.Time) {
	if self == f.self {
		return
	}
	if self.Camp != f.self.Camp {
		f.arrive(now)
	}
	f.self, f.named = self, time.Time{}
	f.crowd.reread(self)
	f.owe(now)
	f.reportAt = now
}

// arrive makes the device a newcomer. Its new name tells those who have mail for it to dial again.
func (f *finder) arrive(now time.Time) {
	f.greetings, f.questions, f.named = greetings, questions, time.Time{}
	f.chance, f.askAt = rand.Float64(), now.Add(rand.N(firstQuestion))
	f.survey(now)
	f.owe(now)
}

func (f *finder) owe(now time.Time) {
	if f.owed.IsZero() {
		f.owed = now
	}
}

// survey renames the device if that is due, and reports whether it is on other networks than before.
func (f *finder) survey(now time.Time) (moved bool) {
	networks := f.networks()
	moved = !slices.EqualFunc(networks, f.on, func(n network, p presence) bool { return n.prefix == p.prefix && n.face.Index == p.face.Index })
	if moved || now.Sub(f.named) >= NameLife-round {
		f.on, f.named = nil, now
		for _, n := range networks {
			address := netip.AddrPortFrom(n.prefix.Addr(), f.port)
			f.on = append(f.on, presence{n, advert{f.self.NewInstance(address.String()), address}})
		}
	}
	return moved
}

// step does what is due, and returns when to call it again. Any other call may bring that forward.
func (f *finder) step(now time.Time) (next time.Time) {
	// Only the wall clock counts a laptop's sleep.
	if now.Round(0).Sub(f.stepped) > round {
		f.arrive(now)
	}
	f.stepped = now.Round(0)
	if !now.Before(f.announceAt()) {
		f.announce(now)
	}
	if !now.Before(f.askAt) {
		f.ask(now)
	}
	if !now.Before(f.turnEnds) {
		f.turnEnds, f.reportAt = now.Add(f.crowd.endTurn(now)), now
	}
	if !now.Before(f.reportAt) {
		f.reportAt = f.turnEnds
		found := f.crowd.found()
		if !slices.Equal(found.Neighbours, f.reported.Neighbours) || !slices.Equal(found.Members, f.reported.Members) {
			f.reported = found
			f.report(found)
		}
	}
	return slices.MinFunc([]time.Time{f.announceAt(), f.askAt, f.reportAt}, time.Time.Compare)
}

// announceAt follows the crowd as it is now, so devices that start together slow down as they hear each other.
func (f *finder) announceAt() time.Time {
	if f.owed.IsZero() {
		return f.announced.Add(round - time.Duration(f.chance*float64(round/4)))
	}
	size := 0
	for _, d := range f.crowd.line {
		if d.InCamp || f.self.Camp.IsZero() { // junk must not slow a camp down
			size++
		}
	}
	share := time.Duration(size) * time.Second / crowdRate
	gap, rest := leastGap+share, leastGap+share
	if f.greetings == 0 {
		rest = max(leastGap, share) // with a whole gap of rest, answers would bunch at its end
	}
	return slices.MaxFunc([]time.Time{f.owed.Add(time.Duration(f.chance * float64(gap))), f.announced.Add(rest)}, time.Time.Compare)
}

func (f *finder) announce(now time.Time) {
	if f.survey(now) {
		f.arrive(now)
	}
	for _, p := range f.on {
		f.send(p.network, p.announcement(recordLife))
	}
	f.announced, f.owed, f.chance = now, time.Time{}, rand.Float64()
	f.greetings = max(f.greetings-1, 0)
	if f.greetings > 0 {
		f.owe(now)
	}
}

func (f *finder) ask(now time.Time) {
	question := browse()
	if f.questions == 0 {
		question = browse(announcers) // a phone's own service speaks only when it is asked
	}
	f.asked = now
	f.noteQuestion(now)
	for _, p := range f.on {
		f.send(p.network, question)
	}
}

// noteQuestion puts the next one off, whoever has asked.
func (f *finder) noteQuestion(at time.Time) {
	f.questions, f.askAt = max(f.questions-1, 0), at.Add(round)
	if f.questions > 0 {
		f.askAt = at.Add(askAgain)
	}
}

// handle ignores hosts beyond a router, which could otherwise find the device or steer it.
func (f *finder) handle(message *dnsmessage.Message, from netip.Addr, now time.Time) {
	at := slices.IndexFunc(f.on, func(p presence) bool { return p.prefix.Contains(from) })
	if at < 0 {
		return
	}
	on := f.on[at]
	if !message.Response {
		f.answer(message, on, now)
		return
	}
	ports, unresolved := instancesIn(message)
	for instance, port := range ports {
		address := netip.AddrPortFrom(from, port)
		own := slices.ContainsFunc(f.on, func(p presence) bool { return p.address == address })
		if !own && f.crowd.hear(f.self, instance, address.String(), now) && f.reportAt.Sub(now) > reportDelay {
			f.reportAt = now.Add(reportDelay)
		}
	}
	for _, instance := range unresolved {
		// Everyone hears the answer, and only the one who asked follows it up.
		if now.Sub(f.asked) < round/4 && f.extras.AllowN(now, 1) {
			f.send(on.network, ask(instance, dnsmessage.TypeSRV))
		}
	}
}

func (f *finder) answer(query *dnsmessage.Message, on presence, now time.Time) {
	if on.isResolvedBy(query) && f.extras.AllowN(now, 1) {
		f.send(on.network, on.announcement(recordLife))
	}
	if !asksFor(query, dnsmessage.MustNewName(service)) {
		return
	}
	// A device hears its own questions too. On several networks, another's covers only one.
	overheard, toEveryone := now.Sub(f.asked) > firstQuestion && len(f.on) == 1, len(query.Answers) == 0
	if overheard && (toEveryone || f.questions == 0) {
		f.noteQuestion(now.Add(leastGap + rand.N(askAgain)))
	}
	if !on.isKnownTo(query) {
		f.owe(now)
	}
}

func (f *finder) leave() {
	for _, p := range f.on {
		f.send(p.network, p.announcement(0))
	}
}
