package ops

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"tideline.example/driftwood/roster"
)

// Found is the roster that a search came to.
type Found struct {
	Bundle *roster.Bundle
	Held   bool // by two relays of a cell
	// Unheard is those of its mirrors that were asked, and showed nothing. Only they might show that all its relays are burned.
	Unheard []string
}

// Found is the survey's roster.
func (s *Survey) Found() Found {
	return Found{Bundle: s.Bundle, Held: s.witnessed(func(r RelayState) bool { return r.Current })}
}

// BearsOut reports whether a file is the live roster, or an earlier one that it has kept to. One that was
// signed and discarded is neither, unless it was a plain renewal.
func (f Found) BearsOut(file *roster.Bundle) bool {
	if file.Rank() >= f.Bundle.Rank() {
		return f.Held && file.Sum() == f.Bundle.Sum()
	}
	live := f.Bundle.Roster
	return !file.Roster.Issued.After(live.Issued) && len(live.Undoes(file.Roster)) == 0
}

// Newest returns the newest roster that the relays of b can show, which may be b.
func (c Client) Newest(ctx context.Context, b *roster.Bundle) *roster.Bundle {
	newest, _ := c.newest(ctx, b)
	return newest.Bundle
}

// Live is Newest for a file that may never have been published. If no relay holds it, and two show
// an earlier roster or a rival, it goes by theirs. It never goes back behind published, which may be nil.
func (c Client) Live(ctx context.Context, file, published *roster.Bundle) *roster.Bundle {
	return c.live(ctx, file, published).Bundle
}

func (c Client) live(ctx context.Context, file, published *roster.Bundle) Found {
	newest, instead := c.newest(ctx, file)
	switch {
	case instead == nil || published != nil && published.Sum() == file.Sum():
		return newest
	case published != nil && published.Rank() > instead.Rank():
		instead = published
	}
	newest, _ = c.newest(ctx, instead)
	return newest
}

// Find is Live for a command that acts. It also asks the mirrors, since all the file's relays may have been seized.
func (c Client) Find(ctx context.Context, file, published *roster.Bundle) Found {
	var mirrors []MirrorState
	var fetching sync.WaitGroup
	fetching.Go(func() { mirrors = c.Mirrors(ctx, file) })
	found := c.live(ctx, file, published)
	fetching.Wait()
	return c.pastMirrors(ctx, found, mirrors)
}

// Mirrored returns b, unless a mirror leads to a newer roster that its own relays hold. Those of b may all be seized, and hide it.
func (c Client) Mirrored(ctx context.Context, b *roster.Bundle) *roster.Bundle {
	if found := c.pastMirrors(ctx, Found{Bundle: b}, c.Mirrors(ctx, b)); found.Held {
		return found.Bundle
	}
	return b
}

// pastMirrors goes on until it has heard every mirror of the roster that it comes to.
func (c Client) pastMirrors(ctx context.Context, found Found, mirrors []MirrorState) Found {
	asked, heard := make(map[string]bool), make(map[string]bool)
	for ; ; mirrors = c.Mirrors(ctx, found.Bundle) {
		rosters := newTracker(found.Bundle)
		for _, mirror := range mirrors {
			asked[mirror.URL], heard[mirror.URL] = true, heard[mirror.URL] || mirror.Serves != nil
			rosters.offerNewer(mirror.Serves)
		}
		if rosters.newest().Rank() > found.Bundle.Rank() {
			found, _ = c.newest(ctx, rosters.newest())
		}
		if !slices.ContainsFunc(webAddresses(found.Bundle), func(url string) bool { return !asked[url] }) {
			found.Unheard = slices.DeleteFunc(webAddresses(found.Bundle), func(url string) bool { return heard[url] })
			return found
		}
	}
}

// newest also returns what relays hold instead, if none holds b or a newer roster.
func (c Client) newest(ctx context.Context, b *roster.Bundle) (newest Found, instead *roster.Bundle) {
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
		newest, _ = c.newest(ctx, rosters.newest())
		return newest, nil
	}
	newest.Bundle = b
	for cell := range slices.Chunk(shown, len(roster.Cell{}.Relays)) {
		others := slices.DeleteFunc(slices.Clone(cell), func(held *roster.Bundle) bool { return held == b })
		newest.Held = newest.Held || len(cell)-len(others) >= quorum
	}
	shown = slices.DeleteFunc(shown, func(held *roster.Bundle) bool { return held == nil })
	if len(shown) < quorum || slices.Contains(shown, b) {
		return newest, nil
	}
	return newest, slices.MaxFunc(shown, func(x, y *roster.Bundle) int { return cmp.Compare(x.Rank(), y.Rank()) })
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
