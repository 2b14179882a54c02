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

// A heldDeal is the device's latest, with the key that signed it. Its Only may come from an earlier one.
type heldDeal struct {
	deal.Deal
	enroller roster.Key
	// The device was restored. The lost store may have been told to use only bridges, and one direct call could give its user away.
	cautious bool
}

func (d *heldDeal) Code(c *wire.Coder) {
	d.codeDeal(c)
	d.codeCaution(c)
}

func (d *heldDeal) codeDeal(c *wire.Coder) {
	d.Deal.Code(c)
	c.Fixed(d.enroller[:])
}

func (d *heldDeal) codeCaution(c *wire.Coder) {
	if c.More() {
		c.Flags(&d.cautious)
	}
}

func (d *heldDeal) isNone() bool { return d.enroller == roster.Key{} }

func (d *heldDeal) forbidsDirect() bool { return d.Only || d.cautious }

// stored is the row of the deal.
type stored struct {
	heldDeal

	lastBridge string    // empty if the way that last worked is none
	lastSince  time.Time // when it last took the place of a way before it

	early []byte // the one early deal that release 3.0.0 kept
}

func (r *stored) Code(c *wire.Coder) {
	r.codeDeal(c)
	c.String(&r.lastBridge, deal.MaxBridgeBytes)
	c.Time(&r.lastSince)
	c.Bytes(&r.early)
	r.codeCaution(c)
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
	if err := s.loadSpare(); err != nil {
		return err
	}
	if restored && len(s.stored.Bridges) > 0 {
		s.stored.cautious = true
		s.store()
	}
	s.mendSpare()
	s.list(s.stored.Bridges, nil, s.stored.forbidsDirect())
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
// Only a signed Direct ends Only. A restore's caution also ends with a link that the user gives, even that of the present
// deal. It does not end with any other message, which may be older than the deal that the device has lost.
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
	next := heldDeal{Deal: dealt, enroller: enroller}
	if !dealt.Direct {
		next.Only, next.cautious = dealt.Only || held.Only, held.cautious && !byUser
	}
	if next.forbidsDirect() && len(next.Bridges) == 0 {
		return errors.New("this device uses only bridges, and the deal has none")
	}
	held.heldDeal = next
	s.keep(kept)
	return nil
}

// AllowDirect takes the user's word that a restored device may call relays directly, and calls kept once that is on disk.
func (s *Set) AllowDirect(kept func()) error {
	switch {
	case s.stored.Only:
		return report.ErrBridgesOnly
	case !s.takeRoom():
		return report.ErrNoRoom
	}
	s.stored.cautious = false
	s.keep(kept)
	return nil
}

func (s *Set) takeRoom() bool { return s.env.Store.Failing() == nil && s.env.Store.Take(rowBytes) }

// keep stores the deal, and acts on it once it is on disk.
func (s *Set) keep(kept func()) {
	s.store()
	s.env.Store.Sync(func() {
		s.followDeal()
		s.saveSpare(kept)
	})
}

// yieldsTo reports whether a deal with that serial replaces the device's. That of an enroller that was disowned is
// still used, since the device may have no other way, but any replaces it.
func (s *Set) yieldsTo(serial uint64) bool {
	listing := s.env.Roster()
	return serial > s.stored.Serial || !slices.Contains(slices.Concat(listing.Enrollers, listing.RetiredEnrollers), s.stored.enroller)
}

// Add is add for a caller that can be refused.
func (s *Set) Add(sealed *deal.Sealed, to *card.Identity, kept func()) error {
	if !s.takeRoom() {
		return report.ErrNoRoom
	}
	return s.add(sealed, to, true, kept)
}

func (s *Set) followDeal() {
	before := s.usual
	s.list(s.stored.Bridges, s.urlsOf(report.Lender), s.stored.forbidsDirect())
	s.env.Log.Info("holding bridges", "count", len(s.stored.Bridges), "only", s.stored.forbidsDirect(), "serial", s.stored.Serial)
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
