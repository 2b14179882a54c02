package shelf

import "tideline.example/driftwood/internal/protocol/wire"

// HoldAtLeast raises a blob's count of holders to what the caller has counted. It never lowers one, since damage
// may have hidden a holder from the caller. A blob that is gone gets a place again, or the same bytes in a later
// message would be erased with the earlier one.
func (s *Shelf) HoldAtLeast(b wire.Blob, holders uint64) {
	e, found := s.find(b)
	if e.holders >= holders {
		return
	}
	if !found {
		s.env.Host.Random(e.place[:])
	}
	e.holders = holders
	s.save(&e)
}
