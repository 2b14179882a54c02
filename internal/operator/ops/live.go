package ops

import (
	"cmp"
	"context"
	"slices"

	"tideline.example/driftwood/roster"
)

// Newest returns the newest roster that the relays of b can show, which may be b.
func (c Client) Newest(ctx context.Context, b *roster.Bundle) *roster.Bundle {
	newest, _ := c.newest(ctx, b)
	return newest
}

// Live is Newest for a file that may never have been published. If no relay holds it, and two show
// an earlier roster or a rival, it goes by theirs. It never goes back behind published, which may be nil.
func (c Client) Live(ctx context.Context, file, published *roster.Bundle) *roster.Bundle {
	newest, instead := c.newest(ctx, file)
	switch {
	case instead == nil || published != nil && published.Sum() == file.Sum():
		return newest
	case published != nil && published.Rank() > instead.Rank():
		instead = published
	}
	return c.Newest(ctx, instead)
}

// newest also returns what relays hold instead, if none holds b or a newer roster.
func (c Client) newest(ctx context.Context, b *roster.Bundle) (newest, instead *roster.Bundle) {
	targets, rosters := seated(b.Roster), newTracker(b)
	shown := make([]*roster.Bundle, len(targets))
	most := func(succeeded []target) bool { return 2*len(succeeded) > len(targets) }
	c.fanOut(ctx, targets, most, func(ctx context.Context, i int) error {
		return c.visit(ctx, rosters, targets[i].Relay, false, func(s *session) error {
			if shown[i] = s.shown; s.holds(b) {
				shown[i] = b
			}
			return nil
		})
	})
	if rosters.newest() != b {
		// A newer roster may list other relays, and those may know a newer one still.
		return c.Newest(ctx, rosters.newest()), nil
	}
	shown = slices.DeleteFunc(shown, func(held *roster.Bundle) bool { return held == nil })
	if len(shown) < quorum || slices.Contains(shown, b) {
		return b, nil
	}
	return b, slices.MaxFunc(shown, func(x, y *roster.Bundle) int { return cmp.Compare(x.Rank(), y.Rank()) })
}

// StillAwaited names the removed relays that may hold what no seated one does, and are not written off.
func (s *Survey) StillAwaited() (names []string) {
	for _, relay := range s.RemovedRelays() {
		if relay.Awaited && !relay.SafeToDestroy && !relay.WrittenOff {
			names = append(names, relay.Name)
		}
	}
	return names
}

// Onward returns the roster that a watcher should go on from after a survey. The survey's relays may all have
// been replaced, which only a mirror or the operator's published one, which may be nil, then tells.
func (c Client) Onward(ctx context.Context, s *Survey, published *roster.Bundle) *roster.Bundle {
	rosters := newTracker(s.Bundle)
	shown := []*roster.Bundle{published}
	for _, mirror := range c.Mirrors(ctx, s.Bundle) {
		shown = append(shown, mirror.Serves)
	}
	held := slices.ContainsFunc(s.Relays, func(r RelayState) bool { return r.Current })
	for _, b := range shown {
		held = b != nil && rosters.offer(b.Bytes()) == nil || held
	}
	if held {
		return rosters.newest()
	}
	return c.Live(ctx, s.Bundle, published)
}
