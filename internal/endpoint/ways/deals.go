package ways

import (
	"errors"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/deal"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A signedDeal is one with the key that signed it.
type signedDeal struct {
	deal.Deal
	enroller roster.Key
}

func (d *signedDeal) Code(c *wire.Coder) {
	d.Deal.Code(c)
	c.Fixed(d.enroller[:])
}

func (d *signedDeal) isNone() bool { return d.enroller == roster.Key{} }

// stored is the package's one row.
type stored struct {
	signedDeal

	lastBridge string    // empty if the way that last worked is none
	lastSince  time.Time // when it last took the place of a way before it

	early []byte // a sealed deal that came in a message, perhaps ahead of the roster that lists its enroller
}

func (r *stored) Code(c *wire.Coder) {
	r.signedDeal.Code(c)
	c.String(&r.lastBridge, deal.MaxBridgeBytes)
	c.Time(&r.lastSince)
	c.Bytes(&r.early)
}

var storedKey = []byte{rows.DealTable}

// rowBytes is the room that the row may take.
const rowBytes = 2048

func (s *Set) store() { record.Put(s.env.Store, storedKey, &s.stored) }

func (s *Set) storeIfRoom() {
	if s.env.Store.Take(rowBytes) {
		s.store()
	}
}

// Load reads the deal, and its spare copy unless that is nil. Nothing may be dialled before that.
func (s *Set) Load(spare host.Vault, restored bool) error {
	s.spare = spare
	record.Get(s.env.Store, storedKey, &s.stored)
	// The lost store may have been told to use only bridges, and one direct call could give its user away.
	if restored && len(s.stored.Bridges) > 0 {
		s.stored.Only = true
		s.store()
	}
	if err := s.loadSpare(); err != nil {
		return err
	}
	s.list(s.stored.Bridges, nil, s.stored.Only)
	if at := slices.IndexFunc(s.usual, func(w *way) bool { return w.url == s.stored.lastBridge }); at >= 0 {
		s.last = s.usual[at]
	}
	return nil
}

func (s *Set) rememberLast() {
	s.stored.lastBridge, s.stored.lastSince = "", time.Unix(max(s.Clock().Wall.Unix(), 1), 0)
	if s.last.kind == report.Bridge {
		s.stored.lastBridge = s.last.url
	}
	s.storeIfRoom()
}

// Bridges lists those of the deal.
func (s *Set) Bridges() (bridges []report.BridgeState) {
	for _, w := range s.usual {
		if w.kind != report.Bridge {
			continue
		}
		b := report.BridgeState{Site: deal.Site(w.url)}
		for link, d := range s.dials {
			t := d.tryOn(link)
			if d.way == w {
				b.Links++
			} else if t.way == w && t.stage < connected && s.Now() > t.stageAt+s.patience(t.stage) {
				b.Problem = "it does not answer"
			}
		}
		if b.Links > 0 {
			b.Problem = ""
		} else if w.fault != nil {
			b.Problem = w.fault.Error()
		}
		bridges = append(bridges, b)
	}
	return bridges
}

// add takes a deal that is sealed to this device, or to the invitee that it was. It takes effect once it is on disk, and kept is then called.
// The user may give the present deal again, which undoes a restore's caution. A message may not, since anyone can repeat one.
func (s *Set) add(sealed *deal.Sealed, to *card.Identity, byUser bool, kept func()) error {
	held := &s.stored
	dealt, enroller, err := sealed.Open(to, s.env.Roster())
	if err != nil {
		return err
	}
	isPresent := dealt.Serial == held.Serial && slices.Equal(dealt.Bridges, held.Bridges)
	if !s.yieldsTo(dealt.Serial) && !(byUser && isPresent) {
		return report.ErrOldDeal
	}
	held.Deal, held.enroller = dealt, enroller
	s.store()
	s.env.Store.Sync(func() {
		s.followDeal()
		s.saveSpare(kept)
	})
	return nil
}

// yieldsTo reports whether a deal with that serial replaces the device's. That of an enroller that was disowned is
// still used, since the device may have no other way, but any replaces it.
func (s *Set) yieldsTo(serial uint64) bool {
	listing := s.env.Roster()
	return serial > s.stored.Serial || !slices.Contains(slices.Concat(listing.Enrollers, listing.RetiredEnrollers), s.stored.enroller)
}

// Add is add for a caller that can be refused.
func (s *Set) Add(sealed *deal.Sealed, to *card.Identity, kept func()) error {
	if s.env.Store.Failing() != nil || !s.env.Store.Take(rowBytes) {
		return report.ErrNoRoom
	}
	return s.add(sealed, to, true, kept)
}

// TakeMessage takes a deal that some device has sent.
func (s *Set) TakeMessage(_ string, value []byte) {
	sealed := new(deal.Sealed)
	err := wire.Unmarshal(value, sealed)
	if err == nil {
		err = s.add(sealed, s.env.Identity, false, func() {})
	}
	if errors.Is(err, deal.ErrSigner) {
		s.stored.early = sealed[:]
		s.store()
	} else if err != nil && !errors.Is(err, report.ErrOldDeal) {
		s.env.Log.Warn("refused the bridges in a message", "reason", err)
	}
}

// FollowRoster looks again at a deal whose enroller was not known.
func (s *Set) FollowRoster() {
	if early := s.stored.early; len(early) > 0 {
		s.stored.early = nil
		s.TakeMessage("", early)
	}
}

func (s *Set) followDeal() {
	before := s.usual
	s.list(s.stored.Bridges, s.urlsOf(report.Lender), s.stored.Only)
	s.env.Log.Info("holding bridges", "count", len(s.stored.Bridges), "only", s.stored.Only, "serial", s.stored.Serial)
	s.useNewWays()
	// A bridge that was taken away may have been seized, and must see no more of this device.
	for _, w := range before {
		if !s.allowed(w) {
			s.EndFetches(w.url)
			s.hooks.Forbidden()
		}
	}
	if len(s.forbidden()) > 0 {
		s.hooks.Reconnect()
	}
	for _, d := range s.forbidden() { // those that are left are a courier's
		d.Close()
		s.hooks.Failed(d, errForbidden)
	}
	s.hooks.Changed()
}

var errForbidden = errors.New("the device's new deal does not allow this way")

// forbidden lists the dials and links that take a way which is no longer allowed, the oldest first.
func (s *Set) forbidden() (dials []*dial) {
	for link, d := range s.dials {
		if !s.allowed(d.tryOn(link).way) {
			dials = append(dials, d)
		}
	}
	slices.SortFunc(dials, func(a, b *dial) int { return a.number - b.number })
	return slices.Compact(dials)
}
