package teams

import (
	"bytes"
	"math"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Changes are stored in the transaction that acknowledges them, and stay until they are on the list or can never be.
// Those that cannot be taken yet are judged again at each new list. So the order in which they came decides nothing.

const (
	// Bounds on the stored news, in bytes, counting newsOverhead for each message. What does not fit is asked for again.
	mostNewsOfOne, mostNews = 8 << 20, 32 << 20
	newsOverhead            = 8 << 10

	// linkWait is how long news that waits for relays goes on doing so without a link, if it can be judged without them.
	linkWait = 10 * time.Second

	// After a burst, a sender's news rests for about ten times as long as it has taken to judge.
	restPerStep = 100 * time.Nanosecond
	burst       = 10 * time.Second
	stepsATurn  = 1 << 24
)

// news is one message with changes to a team, and its row.
type news struct {
	number      uint64 // in order of arrival
	from        string
	key         wire.KeyID // of the sender's phone, if the device knew that
	senderEnded bool       // that phone had been revoked or replaced when the news came
	inTime      bool       // it was in the mailbox when this device dismissed its sender
	patient     bool       // it came from a relay, so relays can say more of it; see waits
	ref         team.Ref
	packed      []byte
	question    uint64    // the number that it asks with or repeats, or zero
	behind      uint64    // posts after this position of the inbox may have been written after it
	came        time.Time // to the second, as a pouch has its time

	standing  standing
	judgedBy  uint64      // the version of the list that gave it that standing
	pressing  bool        // no post goes until it is settled, or the user accepts the team again
	contested bool        // another manager's dismissal of its signer has come too
	answers   bool        // it is the list of a member whom this device has asked, after a restore
	effect    []team.Edit // what a doubted change would do
	id        uint64      // of a doubt: the version that it would give

	cameAt    time.Duration
	isWhole   bool // it is its sender's whole list; see hearWholeList
	confirmed bool // by the user
	needs     needs
	removals  []*team.Change // see ownRemovals
}

type standing uint8

const (
	unjudged standing = iota
	early             // it lacks the changes that it follows
	doubted           // it waits for a manager's word, or the user's
	declined          // by the user; it is kept so that she is not asked again
)

// needs is what some news was last found to wait for.
type needs struct {
	signers    []string   // two relays' word on whether their keys have ended
	sender     bool       // the same for its sender
	reading    bool       // the end of the mailbox
	dismissals bool       // and the judging of any that were in it
	parent     *team.Hash // a change that it follows
}

func (n *news) Code(c *wire.Coder) {
	c.Name(&n.from)
	c.Fixed(n.key[:])
	c.Flags(&n.senderEnded, &n.inTime, &n.patient, &n.pressing, &n.contested, &n.answers)
	n.ref.Code(c)
	c.Bytes(&n.packed)
	wire.Int(c, &n.standing, declined)
	c.Uint(&n.judgedBy)
	c.Uint(&n.id)
	team.CodeEdits(c, &n.effect)
	if c.More() {
		c.Time(&n.came)
	}
	if c.More() {
		c.Uint(&n.question)
		c.Uint(&n.behind)
	} else {
		n.behind = math.MaxUint64 // an older row has no place among the posts
	}
}

func (n *news) row() []byte { return rows.PositionKey(rows.TeamNewsTable, n.number) }

// newsroom is the stored news, and the state of its judging.
type newsroom struct {
	kept       []*news // by number; read by load
	reviewing  bool
	isAwaited  bool          // see AreCurrent
	pouchAt    time.Duration // when relays' replies to a pouch last came, or zero
	nextReview host.Alarm
	restsUntil *recent.Map[string, time.Duration] // by sender
	lookingUp  map[string]bool                    // by sender, each of whom has one look-up at a time
	lookedUpAt *recent.Map[string, time.Duration] // when the last answered look-up of a name began
}

func newNewsroom() newsroom {
	return newsroom{
		restsUntil: recent.New[string, time.Duration](1024), lookedUpAt: recent.New[string, time.Duration](1024), lookingUp: make(map[string]bool),
	}
}

func (s *Set) loadNews() {
	for key, n := range record.Values[news](s.env.Store, []byte{rows.TeamNewsTable}, nil) {
		n.number, n.cameAt, n.packed = record.Number(key), s.env.Now(), slices.Clone(n.packed)
		if now := s.env.Keeper.Now(); n.came.IsZero() || n.came.After(now) { // the clock has been put back
			n.came = now.Truncate(time.Second)
		}
		s.kept = append(s.kept, n)
	}
}

// newsOf lists a team's stored news.
func (s *Set) newsOf(id team.ID) (found []*news) {
	for _, n := range s.kept {
		if n.ref.ID == id {
			found = append(found, n)
		}
	}
	return found
}

// TakeNews takes changes to a team, or hears which list a member holds.
func (s *Set) TakeNews(from string, senderEnded bool, ref team.Ref, packed []byte, question uint64) {
	if of := s.cards.AddressOf(from); of != from {
		if from = of; len(packed) > 0 {
			return
		}
	}
	switch h := s.get(ref.ID); {
	case h.state == report.Left:
		s.noteGuide(h, from)
	case len(packed) > 0 || (ref.Version == 0 && ref.Serial == 0 && h.open() && s.isManagedByAnother(h)):
		n := &news{from: from, senderEnded: senderEnded, ref: ref, packed: slices.Clone(packed), question: question, cameAt: s.env.Now()}
		n.patient, n.inTime = s.links.Connected(), s.links.Connected() && slices.Contains(h.dismissed, from)
		n.came = s.env.Keeper.Now().Truncate(time.Second)
		if n.behind = s.hooks.Inbox().Last; n.patient && !s.reading.caughtUp { // mail that has waited comes in no order
			n.behind = s.reading.firstPos
		}
		if phone := s.cards.Usable(from); phone != nil {
			n.key = phone.KeyID()
		}
		s.keep(h, n)
		s.review()
	case h.behind(ref):
		s.want(ref, from, 0)
	case h.ref.Version > ref.Version || ref.Serial != 0:
		s.answerQuestion(h, from, question)
	case ref.Version == 0 && ref.Founder == from:
		s.answerCanvass(ref.ID)
	case ref.Version == 0:
		s.takeDenial(ref.ID, from)
	}
}

// isQuestion reports whether the sender asks for any list at all. She will post by the answer, so that follows the rest of the mail,
// in this run or a later one.
func (n *news) isQuestion() bool { return len(n.packed) == 0 }

// awaitsOtherMail reports whether a change to a question's list may be waiting: at the relays, in the inbox, or to be judged.
func (s *Set) awaitsOtherMail(question *news) bool {
	h := s.get(question.ref.ID)
	isChange := func(n *news) bool { return n.standing == unjudged && !n.isQuestion() && h.has(n.from) }
	if s.hooks.Inbox().Holding && s.env.Now() < question.cameAt+longestReading {
		s.reviewAt(s.env.Now() + readingLook)
		return true
	}
	isUnread := question.patient && s.isManagedByAnother(h) && h.has(question.from) && !s.readsPast(question.cameAt)
	return isUnread || slices.ContainsFunc(s.newsOf(h.ref.ID), isChange)
}

// hasReadAllBefore reports whether a question's wait has ended because no mail is left, and not for lack of time or of a link.
// With no link, only a pouch shows what the relays hold. A question from nearby does not come with that.
func (s *Set) hasReadAllBefore(question *news) bool {
	cameByPouch := !question.patient && s.pouchAt != 0 && question.cameAt < s.pouchAt+linkWait
	isUnread := s.isManagedByAnother(s.get(question.ref.ID)) && s.reading.endedAt < question.cameAt && !cameByPouch
	return !isUnread && !s.reading.cutShort && !s.hooks.Inbox().Holding
}

// TookPouch follows two relays' replies to a pouch.
func (s *Set) TookPouch() { s.pouchAt = s.env.Now() }

func (s *Set) keep(h *held, n *news) {
	s.dropNews(func(old *news) bool {
		return old.standing == early && old.from == n.from && bytes.Equal(old.packed, n.packed)
	})
	if !s.makeRoom(h, n) {
		s.askForAll(h, n)
		return
	}
	n.number = 1
	if len(s.kept) > 0 {
		n.number += s.kept[len(s.kept)-1].number
	}
	s.kept = append(s.kept, n)
	record.Put(s.env.Store, n.row(), n)
}

// makeRoom drops the oldest news that has been judged, if need be. A manager's news is held only to her own share.
func (s *Set) makeRoom(h *held, n *news) bool {
	for {
		hers := newsOverhead + len(n.packed)
		all := hers
		for _, old := range s.kept {
			all += newsOverhead + len(old.packed)
			if old.from == n.from {
				hers += newsOverhead + len(old.packed)
			}
		}
		if hers <= mostNewsOfOne && (all <= mostNews || (h.state == report.Accepted && h.list.Manages(n.from))) {
			return true
		}
		at := slices.IndexFunc(s.kept, func(old *news) bool {
			return old.standing != unjudged && (old.from == n.from || (hers <= mostNewsOfOne && !s.get(old.ref.ID).has(old.from)))
		})
		if at < 0 {
			return false
		}
		s.drop(s.kept[at])
	}
}

func (s *Set) drop(n *news) { s.dropNews(func(other *news) bool { return other == n }) }

func (s *Set) dropNews(which func(*news) bool) {
	s.kept = slices.DeleteFunc(s.kept, func(n *news) bool {
		if !which(n) {
			return false
		}
		s.env.Store.Delete(n.row())
		if n.standing == doubted || n.pressing {
			s.notify(n.ref.ID)
		}
		return true
	})
}

// setAside keeps news that cannot be taken on the present list.
func (s *Set) setAside(h *held, n *news, as standing) {
	n.standing, n.judgedBy = as, h.ref.Version
	if slices.Contains(s.kept, n) {
		record.Put(s.env.Store, n.row(), n)
	}
}

// review judges the news whose turn has come, as much as one turn of the loop allows.
func (s *Set) review() {
	rests := func(n *news) bool {
		until, _ := s.restsUntil.Get(n.from)
		if until > s.env.Now()+burst {
			s.reviewAt(until - burst)
		}
		return until > s.env.Now()+burst
	}
	s.judgeAllBut(rests, stepsATurn)
}

func (s *Set) reviewAt(when time.Duration) { s.nextReview.NoLater(s.env.Host, when, s.review) }

func (s *Set) judgeAllBut(skip func(*news) bool, steps int) {
	if s.load(); s.reviewing {
		return
	}
	s.reviewing = true
	defer func() { s.reviewing = false; s.tellAwaited() }()
	for n := s.nextNews(skip); n != nil; n = s.nextNews(skip) {
		if steps <= 0 {
			s.reviewAt(s.env.Now() + time.Millisecond)
			return
		}
		work := s.judge(n)
		until, _ := s.restsUntil.Get(n.from)
		s.restsUntil.Put(n.from, max(until, s.env.Now())+time.Duration(work)*restPerStep)
		steps -= work
	}
}

// nextNews keeps the order of one sender's news of a team. But none waits behind a look-up that may take days, since it may be a removal.
func (s *Set) nextNews(skip func(*news) bool) *news {
	type stream struct {
		from string
		id   team.ID
	}
	waiting := make(map[stream]bool)
	for _, n := range s.kept {
		switch hers := (stream{n.from, n.ref.ID}); {
		case waiting[hers] || !s.isDue(n):
		case skip(n):
			waiting[hers] = n.standing == unjudged
		case s.waits(n):
			waiting[hers] = n.standing == unjudged && s.isPatient(n) && !n.isQuestion()
		default:
			return n
		}
	}
	return nil
}

// isDue reports whether news has yet to be judged by the present list.
func (s *Set) isDue(n *news) bool {
	if n.standing == unjudged {
		return true
	}
	h := s.teams[n.ref.ID]
	if h == nil || n.standing == declined || h.ref.Version == n.judgedBy {
		return false
	}
	return n.needs.parent == nil || h.list.Holds(*n.needs.parent) || team.IsCutVersion(h.ref.Version) // its parent may never come
}

// waits reports whether news still lacks something that it needs, and asks for that.
func (s *Set) waits(n *news) bool {
	if n.isQuestion() {
		return s.awaitsOtherMail(n)
	}
	isStale := func(name string) bool {
		at, found := s.lookedUpAt.Get(name)
		return (!found || at < n.cameAt) && !s.isVouchedFor(name, n.came)
	}
	if at := slices.IndexFunc(n.needs.signers, isStale); at >= 0 {
		s.lookUp(n.needs.signers[at], n.from)
		return true
	}
	switch {
	case !s.isPatient(n):
		return false
	case n.needs.sender && isStale(n.from):
		s.lookUp(n.from, n.from)
	case n.needs.reading && !s.readsPast(n.cameAt):
	case !n.needs.dismissals || !s.awaitsDismissals():
		return false
	}
	s.reviewAt(s.env.Now() + time.Second)
	return true
}

// isPatient reports whether the relays may yet say more of some news, and soon.
func (s *Set) isPatient(n *news) bool {
	waited := s.env.Now() - n.cameAt
	return n.patient && waited < longestReading && (waited < linkWait || s.links.Connected())
}

// isVouchedFor is for a device with no link. It reports whether two relays have said who holds a name, in reply to a pouch that was
// made since some time. A name that has been revoked needs no more word.
func (s *Set) isVouchedFor(name string, since time.Time) bool {
	if s.links.Connected() {
		return false
	}
	if holder := s.cards.Usable(name); holder != nil {
		return !s.cards.Confirmed(holder).Before(since)
	}
	view := s.cards.View(name)
	return view.Holder == nil && len(view.EndedKeys()) > 0
}

// Signers lists those about whom a pouch must ask, for the oldest news that waits.
func (s *Set) Signers() (names []string) {
	s.load()
	work := 0
	for _, n := range s.kept {
		if work < stepsATurn && s.isDue(n) {
			changes := n.changes()
			work += team.Work(changes)
			for _, c := range s.get(n.ref.ID).list.Unknown(changes) {
				if !slices.Contains(names, c.Signer()) {
					names = append(names, c.Signer())
				}
			}
		}
	}
	return names
}

// Vouched follows the relays' replies to a pouch.
func (s *Set) Vouched() { s.reviewAt(s.env.Now()) }

// lookUp asks who holds a name. If the relays do not answer, the review that follows asks again.
func (s *Set) lookUp(name, sender string) {
	if s.lookingUp[sender] {
		return
	}
	s.lookingUp[sender] = true
	began := s.env.Now()
	s.cards.Refresh(name, func(answered bool) {
		delete(s.lookingUp, sender)
		if answered {
			s.lookedUpAt.Put(name, began)
		}
		s.review()
	})
}

// hurry is for a user who acts on a team now. Its news is judged without the relays' word, as far as it can be.
func (s *Set) hurry(typed string) {
	for _, h := range s.named(typed) {
		for _, n := range s.newsOf(h.ref.ID) {
			n.patient = n.patient && n.isQuestion()
		}
		s.judgeAllBut(func(n *news) bool { return n.ref.ID != h.ref.ID || !h.has(n.from) }, 4*stepsATurn)
	}
}

// Busy reports whether some news will be judged as soon as the relays have answered.
func (s *Set) Busy() bool {
	s.load()
	return s.isAwaited || slices.ContainsFunc(s.kept, func(n *news) bool { return n.standing == unjudged && (!n.isQuestion() || s.links.Connected()) })
}

// Judging is Busy for one team. A stranger's news does not count, unless it may be the first list.
func (s *Set) Judging(typed string) bool {
	name, hasList := team.Name(typed), slices.ContainsFunc(s.named(typed), (*held).open)
	return slices.ContainsFunc(s.kept, func(n *news) bool {
		return n.standing == unjudged && !n.isQuestion() && isNamed(n.ref.ID, name) && (!hasList || s.get(n.ref.ID).has(n.from))
	})
}
