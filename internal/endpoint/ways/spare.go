package ways

import (
	"bytes"
	"fmt"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// The deal has a spare copy outside the store. Otherwise a store that is damaged or begun afresh would leave a device
// without its bridges, and one that may use only those would call the relays.

// loadSpare takes the copy if the store is behind it.
func (s *Set) loadSpare() error {
	if s.spare == nil {
		return nil
	}
	var spare heldDeal
	value, err := s.spare.Load()
	if value != nil {
		err = wire.Unmarshal(value, &spare)
	}
	switch {
	case err != nil && s.stored.isNone():
		return fmt.Errorf("this device has lost its bridges, and may be forbidden to call the relays directly: %w", err)
	case err == nil && !spare.isNone() && s.yieldsTo(spare.Serial):
		if spare.Serial <= s.stored.Serial { // it may be the older of the two, and so lifts nothing
			spare.Only, spare.cautious = spare.Only || s.stored.Only, spare.cautious || s.stored.cautious
		}
		if len(spare.Bridges) > 0 || !spare.forbidsDirect() {
			s.stored.heldDeal = spare
			s.storeIfRoom()
		}
	}
	return nil
}

// mendSpare brings the copy up to date at once, since a short command would not wait for a job.
func (s *Set) mendSpare() {
	if s.spare == nil || s.stored.isNone() {
		return
	}
	value := wire.Marshal(nil, &s.stored.heldDeal)
	if kept, err := s.spare.Load(); err != nil || !bytes.Equal(kept, value) {
		s.noteUnsaved(s.spare.Save(value))
	}
}

func (s *Set) saveSpare(done func()) {
	if s.spare == nil || s.stored.isNone() {
		done()
		return
	}
	var err error
	value := wire.Marshal(nil, &s.stored.heldDeal)
	s.Background(func() { err = s.spare.Save(value) }, func() {
		s.noteUnsaved(err)
		if bytes.Equal(value, wire.Marshal(nil, &s.stored.heldDeal)) {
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

// Confinement reports whether the device may use only some bridges, for a caller that does not run it. It is enough
// that either copy says so. The store is nil if there is none.
func Confinement(spare host.Vault, store host.Store) (bridges []string, confined bool, err error) {
	var held heldDeal
	value, err := spare.Load()
	if value != nil {
		err = wire.Unmarshal(value, &held)
	}
	if store != nil && !held.forbidsDirect() {
		var row stored
		record.Get(store, storedKey, &row)
		held = row.heldDeal
	}
	return held.Bridges, held.forbidsDirect(), err
}
