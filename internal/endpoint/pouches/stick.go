package pouches

import (
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/pouch"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A stage is how far a swap has come. They follow each other in this order.
type stage uint8

const (
	reading    stage = iota // the caller hands over the file's entries
	connecting              // it finds out which end of the road it is at
	posting                 // in town
	delivering              // in the camp, members take their replies and hand in new pouches
	packingOwn
	writing // the caller takes the entries for the new file
)

// A Swap is one exchange with a stick, and is the same at either end. The device takes all that the file has, does
// what it can for each pouch, and gives it all back. The caller reads and writes the file.
type Swap struct {
	*Service
	stage   stage
	since   time.Duration // of that stage
	done    func(error)
	own     *pouch.Entry // that the file had for this device, or nil
	packed  *packing     // the device's new pouch, or nil
	toPost  []pouch.ID   // that the device had when it found that it is online
	left    []*bag       // to be written
	outcome report.Swap
	probe   probe
	full    bool // an entry has found no room
}

// A probe finds out whether open links lead anywhere. An uplink that drops packets leaves them open for a minute.
type probe struct {
	sentAt   time.Duration // or zero
	answered bool          // by two relays
}

// BeginSwap starts one. End must follow.
func (x *Service) BeginSwap() (*Swap, error) {
	if x.swap != nil {
		return nil, report.ErrSwapping
	}
	x.swap, x.bags.displaced = &Swap{Service: x}, 0
	return x.swap, nil
}

// posts may be called on nil.
func (s *Swap) posts() bool { return s != nil && s.stage == posting }

func (s *Swap) ownSlot() pouch.Slot { return s.slotOf(roster.KeyOf(s.env.Identity.Key)) }

// Take takes an entry of the file. A stick never replaces a pouch that its member has handed in.
func (s *Swap) Take(e *pouch.Entry) error {
	if e.Slot == s.ownSlot() {
		s.own = e
		return nil
	}
	b, from := s.bags.bySlot[e.Slot], passing
	if s.isCourier() {
		from = fromStick
	}
	if b == nil || (b.source != fromMember && b.pouch.id != e.Pouch.ID) {
		b = s.bags.keep(e.Slot, e.Pouch, from)
	}
	if b == nil {
		s.full = true
		return report.ErrNoRoom
	}
	if b.pouch.id == e.Pouch.ID && b.postedAt.IsZero() && !e.PostedAt.IsZero() {
		b.postedAt, b.untold = e.PostedAt, true
		s.bags.save(b)
	}
	// The time is another device's. So none counts that is still to come, and if the last replies are gone, any others will do.
	repliedAt := slices.MinFunc([]time.Time{e.RepliedAt, s.env.Keeper.Now()}, time.Time.Compare)
	age := repliedAt.Compare(b.repliedAt.Truncate(time.Second))
	news := len(e.Replies.Copies) > 0 && (age > 0 || (age < 0 && len(b.replies.copies) == 0))
	if news && !s.bags.addReplies(b, e.Replies, repliedAt) {
		s.full = true
		return report.ErrNoRoom
	}
	return nil
}

// Exchange takes the file's roster, or nil if there was no file. It calls done once the entries for the new file are ready.
func (s *Swap) Exchange(update []byte, done func(error)) {
	s.done, s.outcome.NewFile = done, update == nil
	s.Review()
	s.env.Keeper.Offer(update, func(error) { // most often it is no newer
		if s.own == nil {
			s.enter(connecting)
			return
		}
		s.checkIDs(s.own.Pouch.ID)
		owed := s.log.find(s.own.Pouch.ID)
		s.unpack(s.own.Replies, func(good int) {
			if s.log.awaits(owed) && !s.own.PostedAt.IsZero() {
				s.log.noteTrouble(tooFewReplies)
			}
			s.outcome.Replies = good
			s.enter(connecting)
		})
	})
}

func (s *Swap) enter(next stage) {
	s.stage, s.since = next, s.env.Now()
	s.Review()
}

func (s *Swap) review() {
	waited := s.env.Now() - s.since
	s.reviewIn(timers.PouchLook)
	switch {
	case s.stage == connecting && s.Links.Connected():
		s.tryLinks()
	case s.stage == connecting && !s.mayYetConnect(waited),
		s.stage == posting && (s.post.unposted == 0 || s.post.isStalled(s.since)):
		s.enter(delivering)
	case s.stage == delivering && !s.awaitsMarks() && (waited >= timers.SwapPause || !slices.ContainsFunc(s.peers, func(p *peer) bool { return p.collects })):
		s.stage = packingOwn
		s.packOwn()
	}
}

// mayYetConnect reports whether a device with no link has ways left to try.
func (s *Swap) mayYetConnect(waited time.Duration) bool {
	if ways := s.Ways(); ways.Bridges > 0 && !ways.Blocked {
		return waited < timers.SwapBridges
	}
	return s.Links.HomeUntried() && !s.Fresh.CutOff() && waited < 3*timers.SwapPause
}

// tryLinks calls the device online only once a relay has spoken during this swap.
func (s *Swap) tryLinks() {
	if s.probe.sentAt == 0 {
		s.probe.sentAt = s.env.Now()
		s.Cards.Refresh(s.env.Identity.Name, func(fresh bool) {
			s.probe.answered = fresh
			s.Review()
		})
	}
	waited := s.env.Now() - s.probe.sentAt
	heard := slices.ContainsFunc(s.Links.Ranked(), func(p *links.Path) bool { return p.HeardAt() > s.probe.sentAt })
	switch {
	case (s.probe.answered && !s.short) || (heard && waited >= timers.SwapPause):
		s.outcome.Online, s.outcome.Posted = true, len(s.bags.all)
		for _, b := range s.bags.all {
			s.toPost = append(s.toPost, b.pouch.id)
			if !b.isBeingPosted() {
				b.startErrands(0)
			}
		}
		s.enter(posting)
	case waited >= 3*timers.SwapPause:
		s.enter(delivering)
	}
}

// mayCarry needs only the device's own clock, unless that was found behind. A stick has none, so the second is that
// of the relay, which refuses the letters of an expired roster.
func (s *Swap) mayCarry() bool { return s.Members.OwnClockAllows() || s.Members.MaySend() }

// packOwn packs mail that is not saved even beside a good link, which may fail in the next second.
func (s *Swap) packOwn() {
	served := s.outcome.Online && s.probe.answered && !s.short
	if unsaved, _ := s.Outbox.Waiting(); (served && unsaved == 0) || s.Cards.Revoked() {
		s.ready(nil)
		return
	}
	s.gather(s.mayCarry, func(p *packing) {
		if served && !p.hasMail() {
			s.ready(nil)
			return
		}
		s.outcome.Left = s.Outbox.CountLeftBehind(func(id wire.ID) bool { return p.added[id] }, func(b wire.Blob) bool {
			return p.staged[b] || slices.Contains(p.log.carried, markOf(b))
		})
		p.seal(s.mayCarry, func(err error) {
			if err == nil && s.swap == s && s.bags.keep(s.ownSlot(), p.set, passing) == nil {
				err = report.ErrNoRoom
			}
			s.packed = p
			s.ready(err)
		})
	})
}

func (s *Swap) ready(err error) {
	s.stage, s.left = writing, slices.Clone(s.bags.all)
	s.env.Store.Sync(func() { s.done(err) })
}

// Next returns an entry for the new file, or nil after the last.
func (s *Swap) Next() *pouch.Entry {
	for len(s.left) > 0 {
		b := s.left[0]
		s.left = s.left[1:]
		if s.bags.bySlot[b.slot] != b {
			continue
		}
		s.outcome.Pouches++
		if b.isAnswered(s.env.Roster()) {
			s.outcome.Answered++
		}
		if slices.Contains(s.toPost, b.pouch.id) && b.lacksReplies(s.env.Roster()) {
			s.outcome.Unposted++
		}
		return &pouch.Entry{
			Slot: b.slot, Pouch: s.bags.read(b, &b.pouch, b.pouch.copies...), PostedAt: b.postedAt,
			Replies: s.bags.read(b, &b.replies, b.replies.copies...), RepliedAt: b.repliedAt,
		}
	}
	return nil
}

// Outcome describes a swap whose entries have all been taken.
func (s *Swap) Outcome() report.Swap {
	s.outcome.Warning = s.Status().Warning
	if s.bags.displaced > 0 {
		s.outcome.Warning = fmt.Sprintf("a stick holds %d pouches and %d GiB, so the oldest %d have made way", pouch.MaxEntries, pouch.MaxCarried>>30, s.bags.displaced)
	}
	if s.packed != nil && !s.mayCarry() {
		s.outcome.Warning = "this device's pouch has none of its messages. " + s.env.Keeper.Gate().Advice()
	}
	return s.outcome
}

// End follows the writing of the file, or any failure. Only a courier keeps what it has taken from the stick.
func (s *Swap) End(written bool) {
	s.unstored = nil
	if written {
		s.unstored, s.unstoredOn = s.packed, s.stickKey()
	}
	if s.full { // the sticks still have those pouches, and here they would fail every later swap
		s.bags.drop(func(b *bag) bool { return b.source == fromStick })
	}
	s.bags.dropPassing()
	s.swap = nil
	s.reviewIn(0)
}

// ConfirmSwap follows the news that the last swap's file is safe on the stick. Only then does the outbox say that mail is on its way.
func (x *Service) ConfirmSwap() {
	if x.unstored != nil {
		x.unstored.noteGiven(x.unstoredOn)
		x.unstored = nil
		x.Review()
	}
}

// stickKey stands for this stick, where a courier's key would be. A stick is known by the last pouch that it was given.
func (s *Swap) stickKey() (key roster.Key) {
	if s.own != nil {
		if last := s.log.find(s.own.Pouch.ID); last != nil && isStick(last.courier) && s.log.lastWith(last.courier) == last {
			return last.courier
		}
	}
	s.env.Host.Random(key[copy(key[:], stickPrefix[:]):])
	return key
}

var stickPrefix = [16]byte{1}

func isStick(carrier roster.Key) bool { return [16]byte(carrier[:]) == stickPrefix }
