package pouches

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/inbox"
	"tideline.example/driftwood/internal/endpoint/people"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/pouch"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A reply is one that has opened, and so is its relay's word. That relay may lie, as on a link.
type reply struct {
	*pouch.Reply
	relay roster.Key
}

// each visits a reply's frames of one type.
func each[F wire.Frame](r reply, visit func(F)) {
	for _, frame := range r.Frames {
		if f, ok := frame.(F); ok {
			visit(f)
		}
	}
}

// echoed lists the pouch's own frames of one type.
func echoed[F wire.Frame](r reply) (frames []F) {
	for _, frame := range r.Echoed {
		if f, ok := frame.(F); ok {
			frames = append(frames, f)
		}
	}
	return frames
}

// unpack acts on the replies to one of the device's pouches. Done gets how many were good, once all that they brought is on disk.
func (x *Service) unpack(set pouch.Set, done func(good int)) {
	s := x.log.find(set.ID)
	if s == nil {
		x.env.Host.After(0, func() { done(0) })
		return
	}
	var replies []reply
	x.env.Host.Background(func() { replies = s.open(set) }, func() {
		x.takeRosters(replies, func() {
			replies = slices.DeleteFunc(replies, func(r reply) bool {
				_, _, seated := x.env.Keeper.Newest().Roster.Find(r.relay)
				return !seated || x.log.find(set.ID) == nil
			})
			x.unpacked++
			x.takeTime(replies)
			x.takeCards(s, replies)
			x.takeSlots(replies)
			x.takeForOutbox(s, replies)
			good := x.takeForInbox(s, replies)
			x.takeBlobs(replies, x.env.Now()+2*timers.Vigil, func() {
				done(good)
				// Neither a swap nor the next pouch waits any longer, but a letter may. Its text must still be here then.
				x.supplyLate(replies, x.env.Now()+timers.LongestLag)
			})
		})
	})
}

func (s *stub) open(set pouch.Set) (replies []reply) {
	for _, sealed := range set.Copies {
		at := slices.IndexFunc(s.keys, func(k replyKey) bool { return k.relay == sealed.Relay })
		if at < 0 {
			continue
		}
		if r, err := s.keys[at].key.Open(sealed.Sealed); err == nil && sumOf(r.Echoed) == s.echoed {
			replies = append(replies, reply{r, sealed.Relay})
		}
	}
	return replies
}

// takeRosters comes first, since a roster may burn a relay whose reply is among these.
func (x *Service) takeRosters(replies []reply, then func()) {
	switch {
	case len(replies) == 0:
		then()
	case replies[0].Roster == nil:
		x.takeRosters(replies[1:], then)
	default:
		x.env.Keeper.Offer(replies[0].Roster, func(error) { x.takeRosters(replies[1:], then) })
	}
}

// A tally notes which relays have said a thing. One of any two is honest.
type tally[T comparable] map[T][]roster.Key

// isSecond reports whether a relay's word makes two.
func (t tally[T]) isSecond(thing T, relay roster.Key) bool {
	if slices.Contains(t[thing], relay) {
		return false
	}
	t[thing] = append(t[thing], relay)
	return len(t[thing]) == 2
}

// takeTime passes on the latest time that two relays had reached. It moves no clock, since it says nothing of how long ago that was.
func (x *Service) takeTime(replies []reply) {
	reached := make(tally[bool])
	for _, r := range slices.SortedFunc(slices.Values(replies), func(a, b reply) int { return b.At.Compare(a.At) }) {
		if reached.isSecond(true, r.relay) {
			x.Dated(r.At)
		}
	}
}

// takeCards comes before any ack, which may be a thief's. It ignores cards that nothing here needs, so that a relay cannot fill the disk.
func (x *Service) takeCards(s *stub, replies []reply) {
	shown, denied := make(tally[string]), make(tally[string])
	for _, r := range replies {
		asked := make(map[string]bool)
		for _, f := range echoed[*wire.Lookup](r) {
			asked[f.Name] = true
		}
		persons := make(map[string]bool)
		for _, f := range echoed[*wire.SlotsRequest](r) {
			for _, of := range f.Addresses {
				persons[of] = true
			}
		}
		each(r, func(f *wire.Cards) {
			if len(f.Cards) == 0 {
				return
			}
			name := string(card.NameIn(f.Cards[0]))
			if of, _ := address.Split(name); asked[name] || persons[of] || persons[name] || name == x.env.Identity.Name || x.Outbox.WritesTo(name) {
				x.Cards.TakeCarried(f.Cards)
			}
			if asked[name] && r.Serves && shown.isSecond(name, r.relay) {
				x.Cards.Confirm(name, s.madeAt)
				x.Vouched()
			}
		})
		each(r, func(f *wire.Unknown) {
			if asked[f.Name] && denied.isSecond(f.Name, r.relay) && !x.Cards.Known(f.Name) {
				x.Outbox.Denied(f.Name, report.ErrUnknownName.Error())
			}
		})
	}
}

// takeSlots takes the relays' word on which devices people have.
func (x *Service) takeSlots(replies []reply) {
	var answers []people.CarriedAnswer
	var requests []*wire.SlotsRequest
	for _, r := range replies {
		each(r, func(f *wire.Slots) { answers = append(answers, people.CarriedAnswer{Relay: r.relay, Slots: f}) })
		requests = echoed[*wire.SlotsRequest](r) // each reply has the same
	}
	for _, request := range requests {
		x.People.TakeCarried(request, answers)
	}
}

// eachAnswer visits a reply's answers to the questions that the pouch asked.
func (r reply) eachAnswer(visit func(*wire.Ask, *wire.Reply)) {
	asks := make(map[uint64]*wire.Ask)
	for _, f := range echoed[*wire.Ask](r) {
		asks[f.Question] = f
	}
	each(r, func(f *wire.Reply) {
		if ask := asks[f.Question]; ask != nil {
			visit(ask, f)
		}
	})
}

func (x *Service) takeForOutbox(s *stub, replies []reply) {
	var receipts []*wire.Receipts
	var asks []*wire.Ask
	answers := make(map[uint64][]*wire.Reply)
	for _, r := range replies {
		each(r, func(f *wire.Delivered) { x.Outbox.TakeCarried(&f.Answer, true) })
		each(r, func(f *wire.Receipts) { receipts = append(receipts, f) })
		each(r, func(f *wire.Reply) { answers[f.Question] = append(answers[f.Question], f) })
		asks = echoed[*wire.Ask](r) // each reply has the same
	}
	for _, ask := range asks {
		if ask.From == x.env.Identity.Name {
			x.Outbox.TakeCarriedReplies(ask, answers[ask.Question])
		}
	}
	for _, id := range x.Outbox.CoveredByCarried(receipts) {
		x.Outbox.Note(id, report.Whereabouts{Place: report.AtRelays, Since: x.postedAt(s, replies)})
	}
	refused := make(tally[wire.Rejected])
	for _, r := range replies {
		each(r, func(f *wire.Rejected) {
			if refused.isSecond(*f, r.relay) {
				x.Outbox.ExplainCarried(*f)
			}
		})
	}
}

// postedAt is when the relays say that they had the pouch. It is only shown, and moves no clock.
func (x *Service) postedAt(s *stub, replies []reply) time.Time {
	byTime := slices.SortedFunc(slices.Values(replies), func(a, b reply) int { return a.At.Compare(b.At) })
	return slices.MaxFunc([]time.Time{s.madeAt, byTime[(len(byTime)-1)/2].At}, time.Time.Compare)
}

// takeForInbox takes the replies of those relays that still own the mailbox, and returns how many those are.
func (x *Service) takeForInbox(s *stub, replies []reply) (good int) {
	replies = slices.DeleteFunc(slices.Clone(replies), func(r reply) bool {
		owns := slices.ContainsFunc(x.env.Home().Relays[:], func(owner roster.Relay) bool { return owner.Key == r.relay })
		return !owns || !r.Serves || x.Cards.Revoked()
	})
	if len(replies) == 0 {
		return 0
	}
	if len(replies) >= 2 {
		var said [][]wire.Frame
		for _, r := range replies {
			said = append(said, r.Frames)
		}
		x.Inbox.ReportedByPouch(echoed[*wire.Acknowledge](replies[0]), said)
	}
	x.closeWays()
	visits, outcome := make([]inbox.Visit, len(replies)), noTrouble
	for i, r := range replies {
		// The inbox stores its answers for the next pouch, and the rest of what it says can't be heard.
		way := &inbox.Carrier{From: r.relay, Reply: func(wire.Frame) {}, Holds: make(map[wire.Blob]bool)}
		visits[i] = inbox.Visit{Way: way, Frames: r.Frames, Unsure: r.Unsure, Takeover: r.Takeover}
		x.ways = append(x.ways, way)
		each(r, func(f *wire.Fetch) {
			switch {
			case f.Blob == nil:
			case !f.Stop:
				way.Holds[*f.Blob] = true
			case len(way.Lacks) < mostParted:
				way.Lacks = append(way.Lacks, *f.Blob)
			}
		})
	}
	for i, r := range replies {
		each(r, func(f *wire.Shown) { x.Inbox.Received(visits[i].Way, f) })
	}
	if x.log.find(s.id) == nil { // those have shown that the device went back
		return len(replies)
	}
	x.Inbox.TakeVisits(visits)
	expired := make(tally[bool])
	for i, r := range replies {
		way := visits[i].Way
		each(r, func(f *wire.ClaimNotice) { x.Inbox.Received(way, f) })
		each(r, func(f *wire.Senders) { x.Inbox.TakeCarriedSenders(way, f) })
		r.eachAnswer(func(ask *wire.Ask, f *wire.Reply) {
			if ask.To == x.env.Identity.Name {
				x.Inbox.TakeCarriedReply(way, ask, f)
			}
		})
		if r.Expired && expired.isSecond(true, r.relay) {
			outcome = rosterExpired
		}
	}
	if len(replies) >= 2 {
		x.Inbox.GreetedAt(x.repliedBy(replies))
	}
	if len(replies) >= 2 && x.log.awaits(s) {
		x.takeParts(s, replies)
		x.log.noteAnswered(s, outcome)
	}
	return len(replies)
}

// repliedBy is a time by which an honest one of two or more relays had replied. No one clock can make it too early, or far too late.
func (x *Service) repliedBy(replies []reply) time.Time {
	var times []time.Time
	for _, r := range replies {
		times = append(times, r.At)
	}
	if len(times) < mostCopies {
		times = append(times, x.env.Keeper.Latest())
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[len(times)/2]
}

// takeBlobs gives the inbox the blobs that it wants. A letter asks for its own only in its turn, which may come after
// another's body, or after a wait for the third owner. So this goes on until nothing more moves.
func (x *Service) takeBlobs(replies []reply, until time.Duration, done func()) {
	x.env.Host.After(timers.HoldLook, func() {
		if x.supplyAll(replies) || (x.Inbox.Holding() && x.env.Now() < until) {
			x.takeBlobs(replies, until, done)
		} else {
			x.log.keepQuestions(x.Inbox.Questions())
			x.env.Store.Sync(done)
		}
	})
}

func (x *Service) supplyLate(replies []reply, until time.Duration) {
	if x.supplyAll(replies) || (x.Inbox.Holding() && x.env.Now() < until) {
		x.env.After(&x.nextSupply, timers.HoldLook, func() { x.supplyLate(replies, until) })
	} else {
		x.env.Store.Sync(func() {})
	}
}

func (x *Service) supplyAll(replies []reply) (completed bool) {
	for _, r := range replies {
		completed = x.supply(r) || completed
	}
	return completed
}

// supply reports whether a reply has made any blob whole.
func (x *Service) supply(r reply) (completed bool) {
	blobs, downloads := make(map[uint64]wire.Blob), x.Inbox.Files().Downloads()
	each(r, func(f *wire.Fetch) {
		if f.Blob != nil {
			blobs[f.Handle] = *f.Blob
		}
	})
	each(r, func(f *wire.Chunks) {
		b := blobs[f.Handle]
		completed = (downloads.Supply(b, f) && x.Shelf.Whole(b)) || completed
	})
	return completed
}
