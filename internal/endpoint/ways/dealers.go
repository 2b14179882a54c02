package ways

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// The thief of a root can list an enroller of his own. With Only he could keep a device from every recovery address, and with
// Direct he could show a watched one to its watcher. So a roster's word is not enough to change the mode. A device has these dealers,
// who may: the enrollers of the roster with which it began, the signer of a link that its user gave it, and one who has shown
// that he has a dealer's ledger. Any other active enroller is a stranger, who can only deal bridges.

// dealers is a row, with the oldest first.
type dealers struct{ keys []roster.Key }

const maxDealers = 4 * roster.MaxEnrollers

var dealersKey = []byte{rows.DealTable, 2}

func (r *dealers) Code(c *wire.Coder) {
	wire.List(c, &r.keys, maxDealers, func(key *roster.Key, c *wire.Coder) { c.Fixed(key[:]) })
}

func (r *dealers) have(key roster.Key) bool { return slices.Contains(r.keys, key) }

func (s *Set) loadDealers() {
	if record.Get(s.env.Store, dealersKey, &s.dealers) {
		return
	}
	s.dealers.keys = s.listedEnrollers()
	if s.env.Store.Take(rowBytes) {
		s.setDealers(s.dealers.keys)
	}
}

func (s *Set) setDealers(keys []roster.Key) {
	s.dealers.keys = keys[max(len(keys)-maxDealers, 0):]
	record.Put(s.env.Store, dealersKey, &s.dealers)
}

func (s *Set) listedEnrollers() []roster.Key {
	return slices.Concat(s.env.Roster().Enrollers, s.env.Roster().RetiredEnrollers)
}

func (s *Set) isListed(enroller roster.Key) bool {
	return slices.Contains(s.listedEnrollers(), enroller)
}

// showsLedger reports whether a deal has the very bridges of a dealer's last one, whose paths are secret.
func (s *Set) showsLedger(d *signedDeal) bool {
	last := s.stored.lastTrusted()
	return s.dealers.have(last.enroller) && len(d.Bridges) > 0 && sameBridges(d.Bridges, last.Bridges)
}

func sameBridges(a, b []string) bool { return len(a) == len(b) && len(common(a, b)) == len(a) }

func common(a, b []string) []string {
	return slices.DeleteFunc(slices.Clone(a), func(url string) bool { return !slices.Contains(b, url) })
}
