package ways

import (
	"errors"
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/deal"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// An earlyDeal came in a message, perhaps ahead of the roster that lists its enroller. Until that roster comes, nothing
// tells it from junk. So each sender has a place of its own, and it takes maxEarly senders to push another's deal out.
type earlyDeal struct {
	from   string
	sealed deal.Sealed
}

const maxEarly = 64

// earlyDeals is a row, with the oldest first.
type earlyDeals struct{ list []earlyDeal }

var earlyKey = []byte{rows.DealTable, 1}

func (r *earlyDeals) Code(c *wire.Coder) {
	wire.List(c, &r.list, maxEarly, func(d *earlyDeal, c *wire.Coder) {
		c.Name(&d.from)
		d.sealed.Code(c)
	})
}

// TakeMessage takes a deal that some device has sent, or a reply to one.
func (s *Set) TakeMessage(from string, value []byte) {
	d := earlyDeal{from: from}
	if wire.Unmarshal(value, &d.sealed) != nil {
		s.takeReply(from, value)
		return
	}
	if s.settle(d) {
		return
	}
	var early earlyDeals
	record.Get(s.env.Store, earlyKey, &early)
	others := slices.DeleteFunc(early.list, func(held earlyDeal) bool { return held.from == from })
	early.list = append(others[max(len(others)+1-maxEarly, 0):], d)
	record.Put(s.env.Store, earlyKey, &early)
}

// settle takes or refuses a deal, and reports false if only a later roster can decide that.
func (s *Set) settle(d earlyDeal) bool {
	dealt, err := s.open(&d.sealed, s.env.Identity)
	if errors.Is(err, deal.ErrSigner) {
		return false
	}
	reply := func() { s.replyTo(d, dealt) }
	if err == nil {
		err = s.add(dealt, false, reply)
	}
	if errors.Is(err, report.ErrOldDeal) {
		s.env.Store.Sync(reply)
	} else if err != nil {
		s.noteRefused(err)
	}
	return true
}

func (s *Set) noteRefused(err error) {
	s.env.Log.Warn("refused the bridges in a message", "reason", err)
}

// FollowRoster looks again at the deal that is held, and at those whose enrollers were not known.
func (s *Set) FollowRoster() {
	s.fallBack()
	if sealed := s.stored.early; len(sealed) > 0 {
		s.stored.early = nil
		s.store()
		s.TakeMessage(s.env.Identity.Name, sealed) // its sender was not kept
	}
	var early earlyDeals
	record.Get(s.env.Store, earlyKey, &early)
	if waiting := slices.DeleteFunc(early.list, s.settle); len(waiting) < len(early.list) {
		record.Put(s.env.Store, earlyKey, &earlyDeals{waiting})
	}
}
