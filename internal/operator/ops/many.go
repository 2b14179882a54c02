package ops

import (
	"fmt"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A relay of 4.0.0 takes a letter to many for a forgery when it is refilled. So a roster allows those only once every relay
// and spare knows them.

// unreadyForMany names the seated relays and the spares that do not know the form. With silent, so does a relay that does not say.
func (s *Survey) unreadyForMany(silent bool) (unready []string) {
	for _, relay := range s.Relays {
		if !relay.Removed && (relay.Up || silent) && relay.Status.Release < wire.FirstWithMany {
			unready = append(unready, relay.Name)
		}
	}
	for cell := range s.Cells {
		if old := s.agreed(cell, func(said wire.Status) int64 { return said.OldSpares }); old > 0 {
			return append(unready, fmt.Sprintf("%d of the spares", old))
		}
	}
	return unready
}

// tooOldForMany warns of servers that the roster should not have.
func (s *Survey) tooOldForMany() []string {
	if unready := s.unreadyForMany(false); s.Bundle.Roster.LettersToMany && unready != nil {
		return []string{fmt.Sprintf("the roster allows letters to many, which a release before 5.0.0 cannot take over: upgrade %s", someOf(unready))}
	}
	return nil
}

// seatsTooOld is the reason not to publish a roster that gives a seat to a relay which answers with an older release, or nil.
// One that is silent holds up no burn. If it turns out to be old, its cellmates allow no new letters to many.
func (s *Survey) seatsTooOld(live *roster.Roster) error {
	var old []string
	for _, relay := range s.Relays {
		if _, _, stays := live.Find(relay.Key); !stays && !relay.Removed && relay.Up && relay.Status.Release < wire.FirstWithMany {
			old = append(old, relay.Name)
		}
	}
	if old == nil {
		return nil
	}
	return fmt.Errorf("roster %d seats %s, whose release is before 5.0.0 and cannot take over letters to many", s.Bundle.Roster.Version, someOf(old))
}

// tooEarlyForMany is the reason not to publish the first roster that allows them, or nil.
func (s *Survey) tooEarlyForMany() error {
	if unready := s.unreadyForMany(true); unready != nil {
		return fmt.Errorf("roster %d allows letters to many, which needs release 5.0.0 on every relay and spare, and that is not shown for %s", s.Bundle.Roster.Version, someOf(unready))
	}
	return nil
}
