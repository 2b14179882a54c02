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

// A heldDeal is the device's latest. Its Only is the device's mode, which may come from an earlier one.
type heldDeal struct {
	signedDeal
	// The device was restored. The lost store may have been told to use only bridges, and one direct call could give its user away.
	cautious bool
	unheeded bool // the deal asked for another mode, and its signer is a stranger
	probation
}

func (d *heldDeal) Code(c *wire.Coder) {
	d.signedDeal.Code(c)
	d.codeDoubts(c)
}

func (d *heldDeal) codeDoubts(c *wire.Coder) {
	if c.More() {
		c.Flags(&d.cautious, &d.unheeded)
	}
	if c.More() {
		d.probation.Code(c)
	}
}

func (d *heldDeal) forbidsDirect() bool { return d.Only || d.cautious }

// heeds reports whether the device is in the mode that a deal states, if it states one.
func (d *heldDeal) heeds(dealt *signedDeal) bool {
	return (!dealt.Only || d.Only) && (!dealt.Direct || !d.forbidsDirect())
}

// stored is the row of the deal.
type stored struct {
	heldDeal

	lastBridge string    // empty if the way that last worked is none
	lastSince  time.Time // when it last took the place of a way before it

	early []byte // the one early deal that release 3.0.0 kept
}

func (r *stored) Code(c *wire.Coder) {
	r.signedDeal.Code(c)
	c.String(&r.lastBridge, deal.MaxBridgeBytes)
	c.Time(&r.lastSince)
	c.Bytes(&r.early)
	r.codeDoubts(c)
}

var storedKey = []byte{rows.DealTable}

// rowBytes is the room that the row and the dealers may take.
const rowBytes = 4096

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
	s.loadDealers()
	if err := s.loadSpare(); err != nil {
		return err
	}
	if restored && len(s.stored.Bridges) > 0 {
		s.stored.cautious = true
		s.store()
	}
	s.mendSpare()
	s.list(s.bridges(), nil, s.stored.forbidsDirect())
	if at := slices.IndexFunc(s.usual, func(w *way) bool { return w.url == s.stored.lastBridge }); at >= 0 {
		s.last = s.usual[at]
	}
	return nil
}

// wallTime is never the zero time, even once it has been stored.
func (s *Set) wallTime() time.Time { return time.Unix(max(s.Clock().Wall.Unix(), 1), 0) }

func (s *Set) rememberLast() {
	s.stored.lastBridge, s.stored.lastSince = "", s.wallTime()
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

func (s *Set) open(sealed *deal.Sealed, to *card.Identity) (*signedDeal, error) {
	dealt, enroller, err := sealed.Open(to, s.env.Roster())
	return &signedDeal{dealt, enroller}, err
}

// add takes a deal. It takes effect once it is on disk, and kept is then called. Only a dealer's changes the mode, and only
// his Direct ends Only. A restore's caution also ends with a link that the user gives, even that of the present
// deal. It does not end with any other message, which may be older than the deal that the device has lost.
func (s *Set) add(dealt *signedDeal, byUser bool, kept func()) error {
	held := &s.stored
	byDealer := byUser || s.dealers.have(dealt.enroller) || s.showsLedger(dealt)
	outranksStranger := byDealer && !held.fallback.isNone() && dealt.Serial > held.fallback.Serial
	if !s.yieldsTo(dealt.Serial) && !outranksStranger && !(byUser && held.isSame(dealt)) {
		return report.ErrOldDeal
	}
	next := heldDeal{signedDeal: *dealt}
	switch {
	case !byDealer:
		next.Only, next.cautious = held.Only, held.cautious
	case !dealt.Direct:
		next.Only, next.cautious = dealt.Only || held.Only, held.cautious && !byUser
	}
	if next.forbidsDirect() && len(next.Bridges) == 0 {
		return errors.New("this device uses only bridges, and the deal has none")
	}
	next.unheeded = !next.heeds(dealt)
	if !byUser {
		next.probation = s.probationFor(dealt, byDealer)
	}
	if byDealer && !s.dealers.have(dealt.enroller) {
		s.setDealers(append(s.dealers.keys, dealt.enroller))
	}
	held.heldDeal = next
	s.keep(kept)
	return nil
}

func (d *signedDeal) isSame(other *signedDeal) bool {
	return d.Serial == other.Serial && slices.Equal(d.Bridges, other.Bridges)
}

// AllowDirect takes the user's word that the device may call relays directly, and calls kept once that is on disk. It ends a restored
// device's caution, and an Only too if she has been warned. That may be the word of a dealer's thief, so none can then repeat it.
func (s *Set) AllowDirect(warned bool, kept func()) error {
	held := &s.stored
	switch {
	case held.Only && !warned:
		return report.ErrBridgesOnly
	case !s.takeRoom():
		return report.ErrNoRoom
	case held.Only:
		s.setDealers(nil)
	}
	held.Only, held.cautious, held.unheeded = false, false, false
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
	return serial > s.stored.Serial || !s.isListed(s.stored.enroller)
}

// Add takes a link that the user gives, which is sealed to this device or to the invitee that it was.
func (s *Set) Add(sealed *deal.Sealed, to *card.Identity, kept func()) error {
	if !s.takeRoom() {
		return report.ErrNoRoom
	}
	dealt, err := s.open(sealed, to)
	if err != nil {
		return err
	}
	return s.add(dealt, true, kept)
}

func (s *Set) followDeal() {
	before := s.usual
	s.list(s.bridges(), s.urlsOf(report.Lender), s.stored.forbidsDirect())
	s.env.Log.Info("holding bridges", "count", len(s.stored.Bridges), "only", s.stored.forbidsDirect(), "serial", s.stored.Serial)
	s.useNewWays()
	s.followProbation()
	// A bridge that was taken away may have been seized, and must carry no more of this device's links.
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
