package ops

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// datedAhead is how far a roster's date is in the future, or zero if that is within a signer's slack.
// Devices count a roster's life from its arrival, so they would stop that much before it says.
func datedAhead(r *roster.Roster, now time.Time) time.Duration {
	if lead := r.Issued.Sub(now); lead > roster.ClockSlack {
		return lead
	}
	return 0
}

// misdated finds the marks of a signer's wrong clock. Live may be nil.
func misdated(next, live *roster.Bundle, now time.Time) error {
	r := next.Roster
	if lead := datedAhead(r, now); lead > 0 {
		return fmt.Errorf("roster %d is dated %s ahead of this machine's clock", r.Version, Span(lead))
	}
	if live == nil || datedAhead(live.Roster, now) > 0 {
		return nil
	}
	if lag := datedAhead(live.Roster, r.Issued); lag > 0 && len(r.Removed) > 0 {
		return fmt.Errorf("roster %d is dated %s before version %d, so its removed relays would be forgotten too soon", r.Version, Span(lag), live.Roster.Version)
	}
	for _, gone := range droppedFrom(live.Roster, r) {
		if now.Sub(gone.At) < next.Head().MaxLife-roster.ClockSlack && !r.Crowded() {
			return fmt.Errorf("roster %d drops the removed relay %s before its time, with any mail that it still holds", r.Version, gone.Name)
		}
	}
	return nil
}

// droppedFrom returns the removed relays of the live roster that the next calls former ones.
func droppedFrom(live, next *roster.Roster) []roster.Removed {
	return slices.DeleteFunc(slices.Clone(live.Removed), func(gone roster.Removed) bool {
		return !next.Unseated(gone.Key) || slices.ContainsFunc(next.Removed, func(kept roster.Removed) bool { return kept.Key == gone.Key })
	})
}

// relaysTime is the time by the middle clock of the seated relays that answered, if two did. Of two
// it takes the later, so that no liar can hold a roster back.
func (s *Survey) relaysTime() (now time.Time, known bool) {
	var skews []time.Duration
	for _, relay := range s.Relays {
		if relay.Up && !relay.Removed {
			skews = append(skews, relay.Skew)
		}
	}
	if len(skews) < quorum {
		return now, false
	}
	slices.Sort(skews)
	return s.Taken.Add(skews[len(skews)/2]), true
}

// DatedAhead is how far the roster's date is ahead of the relays' clocks, or else of this machine's.
func (s *Survey) DatedAhead() time.Duration {
	now, known := s.relaysTime()
	if !known {
		now = s.Taken
	}
	return datedAhead(s.Bundle.Roster, now)
}

// ErrClock reports a relay that does not bear out this machine's clock, by which invitations expire.
var ErrClock = errors.New("set the clock that is wrong")

func checkClock(said *wire.Status) error {
	if skew := time.Until(said.Clock).Abs(); skew > roster.ClockSlack {
		return fmt.Errorf("its clock and this machine's differ by %s: %w", Span(skew), ErrClock)
	}
	return nil
}

// CheckClock fails if relays answer, and none bears out this machine's clock.
func (c Client) CheckClock(ctx context.Context, b *roster.Bundle) error {
	targets, rosters := seated(b.Roster), newTracker(b)
	errs := c.fanOut(ctx, targets, func([]target) bool { return true }, func(ctx context.Context, i int) error {
		return c.visit(ctx, rosters, targets[i].Relay, false, func(s *session) error {
			said, err := s.status()
			if err != nil {
				return err
			}
			return checkClock(said)
		})
	})
	if i := slices.IndexFunc(errs, func(err error) bool { return errors.Is(err, ErrClock) }); i >= 0 && !slices.Contains(errs, nil) {
		return fmt.Errorf("no relay agrees on the time (%s: %w)", targets[i].Name, errs[i])
	}
	return nil
}
