package ops

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"tideline.example/driftwood/roster"
)

// ErrSuperseded reports a roster that is older than one that relays already hold.
var ErrSuperseded = errors.New("a newer roster is already published")

// ErrIndirect reports a roster that no seated relay took, and that is out all the same.
var ErrIndirect = errors.New("it is published, and must NOT be discarded")

func superseded(newest, b *roster.Bundle) error {
	return fmt.Errorf("%w: relays hold version %d, so version %d changes nothing. If someone else signed that one, "+
		"fetch it, give it to 'driftwood-root catch-up' and sign your change again", ErrSuperseded, newest.Rank(), b.Roster.Version)
}

// A Publication says who took a roster.
type Publication struct {
	Relays  []Handover
	Mirrors []Handover     // mirrors and recovery addresses
	Former  []Handover     // those of older rosters
	Newest  *roster.Bundle // the published one, unless a relay showed a newer
	Assured bool           // two relays of one cell took it, so an honest one has it
}

// A Handover is one attempt to give somebody the roster.
type Handover struct {
	Name    string // of the relay, or the address that was given
	Removed bool
	Err     error
}

// Publish hands a roster to every relay that it lists, removed ones included, and to its mirrors.
// With via, it goes to those addresses alone. The Publication is never nil.
func (c Client) Publish(ctx context.Context, b *roster.Bundle, via ...string) (*Publication, error) {
	p, rosters := new(Publication), newTracker(b)
	var mirrors sync.WaitGroup
	targets := viaTargets(via)
	if len(via) == 0 {
		targets = seatedAndRemoved(b.Roster)
		mirrors.Go(func() { p.Mirrors = c.upload(ctx, b, webAddresses(b)) })
		mirrors.Go(func() { p.Former = c.upload(ctx, b, c.formerAddresses(b)) })
	}
	unseated := make([]bool, len(targets)) // an address that was given may be anybody's
	errs := c.fanOut(ctx, targets, c.allThatMatter(targets), func(ctx context.Context, i int) error {
		return c.visit(ctx, rosters, targets[i].Relay, true, func(s *session) error {
			_, _, seated := b.Roster.Find(s.conn.Peer())
			unseated[i] = !seated
			if s.peer.Version == b.Roster.Version && !s.holds(b) {
				return fmt.Errorf("it says that it holds another roster under version %d", s.peer.Version)
			}
			return nil
		})
	})
	mirrors.Wait()

	var took []target
	for i, t := range targets {
		removed := t.removed != nil || unseated[i]
		p.Relays = append(p.Relays, Handover{Name: t.Name, Removed: removed, Err: errs[i]})
		if errs[i] == nil && !removed {
			took = append(took, t)
		}
	}
	for _, count := range perCell(took) {
		p.Assured = p.Assured || count >= quorum
	}
	p.Newest = rosters.newest()
	switch {
	case rosters.alarm() != nil:
		return p, rosters.alarm()
	case p.Newest != b:
		return p, superseded(p.Newest, b)
	case len(took) == 0:
		err := errors.New("no relay with a seat took the roster")
		if i := slices.IndexFunc(errs, func(err error) bool { return err != nil }); i >= 0 {
			err = fmt.Errorf("no relay took the roster (%s: %w)", targets[i].Name, errs[i])
		}
		for _, h := range slices.Concat(p.Mirrors, p.Former, p.Relays) {
			if h.Err == nil {
				return p, fmt.Errorf("%w, but %s did. So %w: check this machine's network, and publish it again", err, h.Name, ErrIndirect)
			}
		}
		return p, fmt.Errorf("%w: check this machine's network, or carry the file to a mirror or a device. An answer may have been lost, so run status before you discard it", err)
	}
	return p, nil
}
