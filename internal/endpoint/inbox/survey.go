package inbox

import (
	"cmp"
	"slices"
	"time"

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

// A sender that never writes again would leave its gap unreported. So a device that went back has the owners list the lost
// store's last ack for each name. A replacement has them list the names whose saved mail only its predecessor could have opened.
//
// Both go a page at a time, in the polls' share of the link, until two owners have listed all. An ack proves itself, so the third
// then has its turn. Stranded mail needs two owners' word, so the third is asked for as long as the two disagree.

// A survey is one of the two. That of lost acks is stored, since a phone may never run for long.
type survey struct {
	in       *Inbox
	stranded bool

	lost   wire.Leap   // the serials to look among; zero when there is nothing to do
	then   wire.Leap   // those to look among afterwards, if any
	unused []wire.Leap // and last these, each by itself, in which every ack is another store's
	pages  []page

	others  wire.Serial // as in a fork
	hidden  wire.Serial // the highest ack of this round that may hide a gap; see lookBehind
	descent uint64      // how many rounds have looked behind such acks, or repeated the whole

	asked   Way // that was asked last, until it replies
	unheard int // questions in a row
	turn    int
	alarm   host.Alarm
	place   budget.Place
	again   host.Alarm // for the next look at the lists that can grow
	looks   int        // in this run

	promptedAt time.Duration // when an owner's word last called for a look; see takePrompt

	endedAt    wire.Date  // of the last round
	nextRepeat host.Alarm // see repeatLater
}

// A page says how far one owner's list has been gone through.
type page struct {
	owner roster.Key
	after string
	last  bool
	// partial says that the owner was still being given answers, so its list must be gone through again.
	partial bool

	asked bool
	alone map[strandedMail]bool // that no other owner has listed
}

type strandedMail struct {
	from string
	key  wire.KeyID
}

func (s *survey) Code(c *wire.Coder) {
	s.lost.Code(c)
	wire.List(c, &s.pages, len(roster.Cell{}.Relays), func(p *page, c *wire.Coder) {
		c.Fixed(p.owner[:])
		c.Name(&p.after)
		c.Flags(&p.last, &p.partial)
	})
	if c.More() {
		s.then.Code(c)
	}
	if c.More() {
		s.others.Code(c)
		s.hidden.Code(c)
		c.Uint(&s.descent)
	}
	if c.More() {
		new(wire.Serial).Code(c) // no longer used
	}
	if c.More() {
		wire.List(c, &s.unused, mostUnused, (*wire.Leap).Code)
	}
	if c.More() {
		s.endedAt.Code(c)
	}
}

func loadLostSurvey(in *Inbox) *survey {
	s := &survey{in: in}
	record.Get(in.env.Store, []byte{rows.LostSurveyTable}, s)
	s.reopen()
	return s
}

func (s *survey) save() {
	if !s.stranded {
		record.Put(s.in.env.Store, []byte{rows.LostSurveyTable}, s)
	}
}

// begin starts afresh, and takes in what an earlier survey had left to do.
func (s *survey) begin(at fork) {
	lost := at.lost
	s.others, s.hidden, s.descent = cmp.Or(s.others, at.others), 0, 0
	if s.lost != (wire.Leap{}) {
		lost = wire.Leap{First: min(lost.First, s.lost.First), Last: max(lost.Last, s.lost.Last)}
	}
	s.lost, s.pages, s.asked, s.unheard, s.looks = lost, nil, nil, 0, 0
	s.save()
	s.resume()
}

func (s *survey) needed() bool {
	if s.stranded {
		return s.in.cards.Own().Serial > 1 || len(s.in.history.toldOfFormer) >= 2
	}
	return s.lost != wire.Leap{}
}

// resume follows each new path. That may lead to an owner that answers, so the waits start short again.
func (s *survey) resume() {
	if !s.needed() {
		return
	}
	in := s.in
	s.unheard = min(s.unheard, 1)
	if s.asked == nil || s.asked.Closed() {
		in.env.After(&s.alarm, 0, s.next)
	} else {
		s.alarm.NoLater(in.env.Host, in.env.Now()+s.patience(), s.next)
	}
}

// patience is how long a reply is waited for.
func (s *survey) patience() time.Duration {
	return pace.Backoff(2*timers.HoldLook+s.in.links.Budget().RetryTimeout(), s.unheard, timers.StrandedLook)
}

func (s *survey) pageOf(owner roster.Key) *page {
	owners := s.in.env.Home().Relays
	isFormer := func(p page) bool {
		return !slices.ContainsFunc(owners[:], func(r roster.Relay) bool { return r.Key == p.owner })
	}
	if slices.ContainsFunc(s.pages, isFormer) {
		s.pages, s.looks = slices.DeleteFunc(s.pages, isFormer), 0 // a new owner's list grows as its mail arrives
	}
	at := slices.IndexFunc(s.pages, func(p page) bool { return p.owner == owner })
	if at < 0 {
		at, s.pages = len(s.pages), append(s.pages, page{owner: owner, alone: make(map[strandedMail]bool)})
	}
	return &s.pages[at]
}

// next takes the owners in turn, so that a liar's endless list holds up no other.
func (s *survey) next() {
	in, link := s.in, s.in.links.Budget()
	s.asked = nil
	s.alarm.Stop()
	if s.stranded {
		s.again.NoLater(in.env.Host, in.env.Now()+timers.StrandedLook, s.lookAgain)
	}
	if slices.ContainsFunc(s.pages, func(p page) bool { return p.last && p.partial }) {
		s.again.NoLater(in.env.Host, in.env.Now()+s.nextLook(), s.lookAgain)
	}
	open := slices.DeleteFunc(in.owners.ways(), func(way Way) bool { owner, _ := way.Owner(); return s.pageOf(owner).last })
	finished := len(slices.DeleteFunc(slices.Clone(s.pages), func(p page) bool { return !p.last || p.partial || len(p.alone) > 0 }))
	if finished >= 2 && !s.stranded && (len(open) == 0 || s.unheard > 0) {
		s.endRound()
		return
	}
	if len(open) == 0 || (finished >= 2 && s.stranded) {
		return
	}
	wait := link.WaitInLine(&s.place)
	if wait > 0 {
		in.env.After(&s.alarm, wait, s.next)
		return
	}
	s.turn++
	s.asked = open[s.turn%len(open)]
	owner, _ := s.asked.Owner()
	p := s.pageOf(owner)
	p.asked = true
	s.asked.Send(&wire.Senders{Stranded: s.stranded, Lost: s.lost, After: p.after})
	in.env.After(&s.alarm, s.patience(), s.next)
	s.unheard++
}

// nextLook is the wait before partial lists are asked for again. Owners hold stranded mail back for half a minute, so the
// waits grow only once that has passed.
func (s *survey) nextLook() time.Duration {
	const steady = 4
	switch {
	case !s.stranded:
		return pace.Backoff(timers.Vigil, s.looks, timers.StrandedLook)
	case s.looks < steady:
		return timers.Vigil
	}
	return pace.Backoff(steady*timers.Vigil, s.looks-steady, timers.StrandedLook)
}

func (s *survey) endRound() {
	switch latest := len(s.unused) - 1; {
	case s.hidden > s.others:
		s.lost, s.descent = wire.Leap{First: s.others, Last: s.hidden - 1}, s.descent+1
	case s.then == wire.Leap{} && latest >= 0:
		s.lost, s.others, s.unused = s.unused[latest], s.unused[latest].First, s.unused[:latest]
	default:
		s.lost, s.others, s.then = s.then, 0, wire.Leap{}
	}
	s.hidden, s.pages, s.unheard, s.endedAt = 0, nil, 0, s.in.now()
	s.save()
	s.resume()
	s.repeatLater(false)
}

// repeatLater has a device that went back ask again. The lost store may have taken mail straight from senders, in a camp or past a cell that
// was down, and those acks reach the owners only when their senders next do. Only that store knew whether it did, so every restore
// is followed by such rounds. Each waits for as long again as the restore is old.
func (s *survey) repeatLater(atStart bool) {
	in := s.in
	if in.history.rollbacks == 0 || !in.history.wary() {
		return
	}
	longest := timers.SlowestResurvey
	if in.hooks.InCamp() {
		longest = timers.CampResurvey
	}
	age, rested := s.endedAt.Time().Sub(in.history.brokeAt.Time()), in.now().Time().Sub(s.endedAt.Time()).Abs()
	wait := max(min(max(age, timers.FirstResurvey), longest)-rested, 0)
	if atStart && in.hooks.InCamp() { // where such mail is the rule
		wait = 0
	}
	in.env.After(&s.nextRepeat, wait, func() {
		if !s.needed() && in.history.wary() {
			s.lost, s.descent = wire.Leap{First: 1, Last: in.serials.noted}, s.descent+1
			s.resume()
		}
	})
}

// lookBehind follows a name's last ack. If the lost store gave that to a message which this one has too, it was answering a
// repeat, and may have taken newer mail before. So another round looks below it. After a few, the gap is reported as unsure.
func (s *survey) lookBehind(a *wire.Answer) {
	const deepest = 8
	switch {
	case s.others == 0 || a.Serial < s.others || !s.lost.Has(a.Serial) || a.Ref.ID.IsMark() || s.in.hasReportedLost(a.From):
	case s.descent < deepest:
		s.hidden = max(s.hidden, a.Serial)
	default:
		s.in.reportLost(a.From, true)
	}
}

func (s *survey) canGrow(p page) bool { return p.last && (s.stranded || p.partial) }

func (s *survey) reopen() { s.pages = slices.DeleteFunc(s.pages, s.canGrow) }

// lookSoon follows a new sign that the lists may have grown. The waits between looks then start short again.
func (s *survey) lookSoon() {
	s.looks = 0
	s.again.NoLater(s.in.env.Host, s.in.env.Now()+timers.AwayAfter, s.lookAgain)
}

// takePrompt takes an owner's word that its list has grown since it gave it. A liar's brings one look a minute.
func (s *survey) takePrompt(p *page) {
	if now := s.in.env.Now(); p.last || p.after != "" {
		if now >= s.promptedAt {
			s.promptedAt = max(now+timers.AwayAfter, s.promptedAt+time.Minute)
		}
		s.looks = 0
		s.again.NoLater(s.in.env.Host, s.promptedAt, s.lookAgain)
	}
}

func (s *survey) lookAgain() {
	s.looks, s.asked, s.unheard = s.looks+1, nil, 0
	s.reopen()
	s.resume()
}

// takeSenders takes an owner's page.
func (in *Inbox) takeSenders(way Way, f *wire.Senders) {
	s := in.lost
	if f.Stranded {
		s = in.stranded
	}
	owner, isOwner := way.Owner()
	if !isOwner {
		return
	}
	p := s.pageOf(owner)
	if f.SaysMoreStranded() {
		s.takePrompt(p)
		return
	}
	if !p.asked || f.Lost != s.lost || f.After != p.after {
		return
	}
	way.Account(f, links.Needed)
	in.links.Budget().Charge(budget.Background, min(links.Cost(f), wire.MaxPart))
	s.place.Leave()
	s.asked, s.unheard = nil, 0
	p.partial = (p.partial || f.Partial) && in.history.wary() // after that the acks have expired
	// A list that is out of order, or has a false ack, is at its end.
	p.asked, p.last = false, len(f.Items) == 0
	for _, item := range f.Items {
		sound := s.stranded || (item.Answer != nil && item.Answer.From == item.From && in.isOwn(item.Answer))
		if !sound || item.From < p.after || item.From == f.After || roster.CheckName(item.From) != nil {
			p.last = true
			break
		}
		p.after = item.From
		if s.stranded {
			s.takeStranded(p, strandedMail{item.From, item.Key})
		} else {
			in.believe(item.Answer)
			s.lookBehind(item.Answer)
		}
	}
	s.save()
	s.next()
}

// takeStranded reports a key's stranded mail once, on the word of two owners. They can't tell whether mail of 2.1.0 or earlier has been
// sent again, and neither can the device: what has come may be from a backup that lacks the rest.
func (s *survey) takeStranded(lister *page, mail strandedMail) {
	store, key := s.in.env.Store, append(rows.NamePrefix(rows.SurveyTable, mail.from), mail.key[:]...)
	switch {
	case store.Get(key) != nil || lister.alone[mail]:
	case slices.ContainsFunc(s.pages, func(p page) bool { return p.alone[mail] }):
		for _, p := range s.pages {
			delete(p.alone, mail)
		}
		store.Put(key, present)
		s.in.addGap(mail.from, true)
	default:
		const mostAlone = 1 << 12 // a liar's list has no end
		lister.alone[mail] = true
		lister.last = len(lister.alone) >= mostAlone
	}
}
