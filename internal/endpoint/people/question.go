package people

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/directory"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A question asks one cell which devices some addresses have. Any cell can say, so hers may be down or moving. The word on an
// address counts once two relays of that cell have named no key for it that this device lacks. So one liar can neither hide a
// device nor hold the check up with a false one. Whatever a question leaves open goes into a new one, through the next relay.

type question struct {
	frame   wire.SlotsRequest
	haste   haste
	open    map[string]subject // those that lack the word
	answers []answer
	fetched int // of those, how many have had their cards asked for

	sentAt time.Duration
	via    *links.Path
	flying bool // it is neither late, nor have two relays agreed
	alarm  host.Alarm
}

// A subject is one address of a question.
type subject struct {
	place int
	asked moment
}

// An answer is one relay's proved word.
type answer struct {
	relay roster.Key
	cell  string
	apart bool           // see apart.go
	keys  []wire.SlotKey // by place

	former []wire.KeyID // see former.go
}

func (a *answer) keysAt(place int) []wire.SlotKey {
	first, _ := slices.BinarySearchFunc(a.keys, place, func(k wire.SlotKey, place int) int { return cmp.Compare(k.Place, place) })
	last := first
	for last < len(a.keys) && a.keys[last].Place == place {
		last++
	}
	return a.keys[first:last]
}

// questions are those that may still be answered.
type questions struct {
	all        []*question
	failures   int // since two relays last agreed
	failingAt  time.Duration
	lastFailed *links.Path
	unheard    map[*links.Path]time.Duration // see isMute
}

const (
	// cardsPatience is how long the cards that two relays have named may take, before the relays are asked again.
	cardsPatience = 30 * time.Second
	// mostLate bounds the questions that are kept in case their answers still come.
	mostLate = 8
	// mostCopied is the most addresses in a question that also takes a second way.
	mostCopied = 4
)

func (s *Set) flying(h haste) (count int) {
	for _, q := range s.questions.all {
		if q.flying && q.haste == h {
			count++
		}
	}
	return count
}

// ways lists the paths that take a question, the best first. MustLook says that they may be too few, since some relay of 5.0.0 is among the others.
func (s *Set) ways() (ways []*links.Path, mustLook bool) {
	for _, p := range s.Links.Ranked() {
		if p.Ready() && p.ShowsSlots() {
			ways = append(ways, p)
		}
		mustLook = mustLook || (p.Ready() && !p.ShowsSlots())
	}
	mustLook = mustLook && len(ways) < 2
	return slices.DeleteFunc(ways, s.isMute), mustLook
}

// isMute reports whether a relay has said nothing since a question that is now late. Further ones would only pile up on its link, and
// all reach it together when a blackout ends. It is checked instead.
func (s *Set) isMute(p *links.Path) bool {
	askedAt, wasAsked := s.questions.unheard[p]
	isMute := wasAsked && p.HeardAt() <= askedAt && s.env.Now() > askedAt+time.Second+s.Links.Budget().RetryTimeout()
	if isMute {
		s.Links.Probe(p)
	}
	return isMute
}

// send notes when a path was first asked since it was last heard.
func (s *Set) send(q *question, p *links.Path) {
	all := &s.questions
	maps.DeleteFunc(all.unheard, func(p *links.Path, askedAt time.Duration) bool { return p.Closed() || p.HeardAt() > askedAt })
	if all.unheard == nil {
		all.unheard = make(map[*links.Path]time.Duration)
	}
	if _, wasAsked := all.unheard[p]; !wasAsked {
		all.unheard[p] = s.env.Now()
	}
	p.Send(new(q.frame))
}

// ask may be given nil.
func (s *Set) ask(q *question, ways []*links.Path, mustLook bool) {
	if q == nil {
		return
	}
	all, link, cost := &s.questions, s.Links.Budget(), 2*(links.Cost(&q.frame)+budget.PacketOverhead)
	if mustLook {
		cost = len(q.open) * links.LookupBytes
		for _, of := range q.frame.Addresses {
			s.look(of, q.open[of].asked)
		}
	}
	for _, of := range q.frame.Addresses {
		if !s.Cards.Exists(of) && !s.Cards.Awaits(of) { // an answer leaves out a first slot that has had only one card
			s.Cards.Lookup(of, func(error) {})
		}
	}
	if q.haste == routine {
		link.Charge(budget.Background, cost)
	}
	if len(ways) == 0 {
		return
	}
	q.via, q.sentAt, q.flying = ways[0], s.env.Now(), true
	if all.failures > 0 {
		q.via = ways[(slices.Index(ways, all.lastFailed)+1)%len(ways)]
	} else if guest := lists.Find(ways, func(p *links.Path) bool { return !p.AtHome() }); guest != nil && s.apart.tries > 0 {
		q.via = guest
	}
	// The entry relay's own cell comes first. It may have only that relay left, so after a round of the ways any other is asked.
	if cells := s.env.Roster().Cells; all.failures >= len(ways) {
		q.frame.Cell = cells[s.env.Chance.IntN(len(cells))].Name
	}
	q.frame.All = all.failures > 0
	s.env.Host.Random(q.frame.Nonce[:])
	s.send(q, q.via)
	all.all = append(all.all, q)
	if q.haste == prompt && len(q.open) <= mostCopied && all.failures == 0 && len(ways) > 1 && link.TwoWays() {
		s.env.After(&q.alarm, link.CopyDelay(), func() { s.sendCopy(q, ways[1]) })
	} else {
		s.awaitAnswers(q)
	}
}

// sendCopy keeps one bad relay from costing a round trip (rule 17).
func (s *Set) sendCopy(q *question, p *links.Path) {
	if link := s.Links.Budget(); link.MayCopy(0) && !s.Links.MailIsBehind() {
		s.send(q, p)
		link.Charge(budget.Copies, links.Cost(&q.frame))
	}
	s.awaitAnswers(q)
}

func (s *Set) awaitAnswers(q *question) {
	all, link, now := &s.questions, s.Links.Budget(), s.env.Now()
	wait := link.RetryTimeout()
	if all.failures > 0 {
		wait = timers.Silence.Wait(wait, all.failures/2, now-all.failingAt)
	}
	due := max(q.sentAt+wait+pace.Transfer(2*link.Unanswered(), link.Rate()), s.Links.Overload().Postponed(q.via, q.sentAt, all.failures))
	if due <= now && !q.via.Closed() && !s.Links.MayRepeat(q.sentAt, links.Cost(&q.frame), nil) {
		s.Links.Probe(q.via)
		due = now + link.RetryTimeout()
	}
	if due > now && !q.via.Closed() {
		q.alarm.Set(s.env.Host, min(due, now+timers.SlowestRetry), func() { s.awaitAnswers(q) })
		return
	}
	if all.failures++; all.failures == 1 {
		all.failingAt = now
	}
	all.lastFailed = q.via
	s.giveUp(q)
}

// giveUp has what a question has left open asked again.
func (s *Set) giveUp(q *question) {
	all := &s.questions
	q.flying, q.via = false, nil
	for _, of := range q.frame.Addresses {
		if subject, isOpen := q.open[of]; isOpen {
			s.wantAs(of, subject.asked.want)
		}
	}
	if late := slices.DeleteFunc(slices.Clone(all.all), func(q *question) bool { return q.via != nil }); len(late) > mostLate {
		all.all = lists.Without(slices.Clone(all.all), late[0])
	}
}

// Welcomed follows a relay's Welcome, after which a question may have a way.
func (s *Set) Welcomed() {
	if s.apart.tries > 0 && slices.ContainsFunc(s.Links.Guests(), (*links.Path).Welcomed) {
		s.askPastApart()
	}
	for _, q := range slices.Clone(s.questions.all) {
		if q.flying && q.via.Closed() {
			q.alarm.Stop()
			s.giveUp(q)
		}
	}
	s.askSoon()
}

// TakeSlots takes relays' answer to a question.
func (s *Set) TakeSlots(p *links.Path, f *wire.Slots) {
	q := lists.Find(s.questions.all, func(q *question) bool { return q.frame.Nonce == f.Nonce })
	if q == nil || f.Cell != q.frame.Cell {
		return
	}
	heard := len(q.answers)
	if s.note(q, p.Relay().Key, f); len(q.answers) == heard {
		return
	}
	p.Earned()
	if latest := q.answers[len(q.answers)-1]; slices.ContainsFunc(q.answers[:len(q.answers)-1], latest.agreesWith) {
		s.questions.failures = 0
		if q.flying {
			s.Links.Cleared(q.sentAt, links.Cost(&q.frame))
			s.env.After(&q.alarm, cardsPatience, func() { s.giveUp(q) })
			q.flying = false
		}
	}
	s.conclude(q, q.frame.Addresses...)
	for ; q.fetched < len(q.answers) && len(q.answers) > 1; q.fetched++ { // a liar's answer alone costs no look-up
		s.fetchCards(q, q.answers[q.fetched].keys)
	}
	s.askSoon()
}

func (a answer) agreesWith(other answer) bool {
	return a.cell == other.cell && a.apart == other.apart && slices.Equal(a.keys, other.keys) && slices.Equal(a.former, other.former)
}

// note keeps those of a frame's vouches that are true and new.
func (s *Set) note(q *question, entry roster.Key, f *wire.Slots) {
	cells := s.env.Roster().Cells
	at, _, isSeated := s.env.Roster().Find(entry)
	if f.Cell != "" {
		at = slices.IndexFunc(cells, func(cell roster.Cell) bool { return cell.Name == f.Cell })
	}
	isSound := slices.IsSortedFunc(f.Keys, func(a, b wire.SlotKey) int {
		return cmp.Compare(a.Place*address.Slots+a.Slot, b.Place*address.Slots+b.Slot)
	})
	if !isSeated || at < 0 || !isSound || (len(f.Keys) > 0 && f.Keys[len(f.Keys)-1].Place >= len(q.frame.Addresses)) {
		return
	}
	for _, v := range f.Vouches {
		relay := cells[at].Relays[v.Seat].Key
		isNew := !slices.ContainsFunc(q.answers, func(a answer) bool { return a.relay == relay })
		if pair := s.env.Pairs.With(relay); isNew && pair != nil && pair.CheckSlots(q.frame.Addresses, f, v.Proof) {
			q.answers = append(q.answers, answer{relay, cells[at].Name, f.Apart, f.Keys, f.Former})
		}
	}
}

// knows reports whether the device has a record of a key. It may know that the key has ended since.
func (s *Set) knows(of string, k wire.SlotKey) bool {
	view := s.Cards.View(address.Name(of, k.Slot))
	return view.Holds(k.Key) || slices.Contains(view.Keys(), k.Key)
}

// fetchCards asks for those that the device lacks. Each comes to CardChanged.
func (s *Set) fetchCards(q *question, keys []wire.SlotKey) {
	for _, k := range keys {
		of := q.frame.Addresses[k.Place]
		name := address.Name(of, k.Slot)
		switch subject, isOpen := q.open[of]; {
		case !isOpen || s.knows(of, k):
		case s.Cards.Exists(name):
			s.Cards.Refresh(name, func(bool) {})
		case q.haste != prompt:
			s.Cards.Search(name, directory.ForMany)
		case subject.asked.isNoted:
			s.Cards.Search(name, directory.ForHelp)
		default:
			s.Cards.Search(name, directory.ForOne)
		}
	}
}

// conclude passes on the word on those of some addresses that now have it.
func (s *Set) conclude(q *question, addresses ...string) {
	for _, of := range addresses {
		subject, isOpen := q.open[of]
		var complete []*answer // that name no key which this device lacks
		for i := 0; i < len(q.answers) && isOpen; i++ {
			a := &q.answers[i]
			if slices.ContainsFunc(a.keysAt(subject.place), func(k wire.SlotKey) bool { return !s.knows(of, k) }) {
				continue
			}
			// Two that differ on being apart settle nothing, since either may be the liar.
			mate := lists.Find(complete, func(other *answer) bool {
				return other.cell == a.cell && other.apart == a.apart && (subject.place > 0 || slices.Equal(other.former, a.former))
			})
			if complete, isOpen = append(complete, a), mate == nil; isOpen {
				continue
			}
			if delete(q.open, of); subject.place == 0 {
				s.hearFormer(a.former)
			}
			if s.prepare(of); a.apart {
				s.hearApart(of, subject.asked)
			} else {
				s.hear(of, subject.asked)
			}
		}
	}
	if len(q.open) == 0 {
		q.alarm.Stop()
		s.questions.all = lists.Without(s.questions.all, q)
		s.askSoon()
	}
}
