package ways

import (
	"bytes"
	"fmt"

	"tideline.example/driftwood/internal/protocol/wire"
)

// The deal has a spare copy outside the store. Otherwise a store that is damaged or begun afresh would leave a device
// without its bridges, and one that may use only those would call the relays.

// loadSpare brings whichever of the two is behind up to date.
func (s *Set) loadSpare() error {
	if s.spare == nil {
		return nil
	}
	var spare signedDeal
	value, err := s.spare.Load()
	if value != nil {
		err = wire.Unmarshal(value, &spare)
	}
	switch {
	case err != nil && s.stored.isNone():
		return fmt.Errorf("this device has lost its bridges, and may be forbidden to call the relays directly: %w", err)
	case err == nil && !spare.isNone() && s.yieldsTo(spare.Serial):
		s.stored.signedDeal = spare
		s.storeIfRoom()
	case spare.Serial != s.stored.Serial:
		s.noteUnsaved(s.spare.Save(wire.Marshal(nil, &s.stored.signedDeal))) // a short command would not wait for a job
	}
	return nil
}

func (s *Set) saveSpare(done func()) {
	if s.spare == nil {
		done()
		return
	}
	var err error
	value := wire.Marshal(nil, &s.stored.signedDeal)
	s.Background(func() { err = s.spare.Save(value) }, func() {
		s.noteUnsaved(err)
		if bytes.Equal(value, wire.Marshal(nil, &s.stored.signedDeal)) {
			done()
		} else {
			s.saveSpare(done) // this job may have overwritten that of a later deal
		}
	})
}

// noteUnsaved leaves a failure to the next start, since the store has the deal.
func (s *Set) noteUnsaved(err error) {
	if err != nil {
		s.env.Log.Warn("cannot keep a spare copy of the bridges", "error", err)
	}
}
