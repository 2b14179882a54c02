// Package ops is the operator's side of the network: it publishes rosters and cards, asks relays
// how they are, and judges what is safe to burn or destroy.
//
// Any relay may be dead, silent or lying. So relays are visited in parallel, every exchange has
// a deadline, rosters and cards count only once they are verified, and what a relay merely says
// is reported as its word.
package ops

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"sync"
	"time"

	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/roster"
)

const (
	// DefaultPatience is how long a relay may take over one exchange.
	DefaultPatience = 5 * time.Second
	// Once enough relays have answered, stragglers get at least this share of the patience, up to a limit.
	graceShare, longestGrace = 5, 5 * time.Second
	// quorum relays of a cell include an honest one.
	quorum = 2
)

// A Client talks to relays. The zero value is a stranger, which is enough for rosters and status.
type Client struct {
	// Pause is the least time between two questions of a Watch to one relay.
	Pause    time.Duration
	Key      ed25519.PrivateKey    // an active enroller's, for cards, devices and invitations
	Dial     live.DialFunc         // nil dials TCP, honouring HTTPS_PROXY
	Patience time.Duration         // zero means DefaultPatience
	Memory   *Memory               // if set, surveys are reconciled with it, and what it writes off is not dialled
	Progress func(done, total int) // if set, told of long work, one call at a time

	// Published, if set, returns the operator's newest published roster, or nil. An open desk follows it.
	Published func() *roster.Bundle

	SiteNotes SiteNotes      // needed to look at the web app's site
	Roots     *x509.CertPool // for relays' and the site's certificates; nil is the system's

	MostListed    int      // zero means DefaultMostListed
	FormerMirrors []string // that earlier rosters name; Publish hands the next one to them too

	down          map[roster.Key]error // the relays that are not dialled, and why
	outerDoorOnly bool
}

// WithoutDown returns a client that does not dial the relays that a survey found down, so that they hold up no other's answer.
func (c Client) WithoutDown(s *Survey) Client {
	c.down = make(map[roster.Key]error)
	for _, relay := range s.Relays {
		c.down[relay.Key] = relay.Err
	}
	return c
}

func (c Client) patience() time.Duration { return cmp.Or(c.Patience, DefaultPatience) }

// A target is a relay to visit.
type target struct {
	roster.Relay
	cell    int             // its index in Cells, if it has a seat
	removed *roster.Removed // nil if it has a seat
}

func seated(r *roster.Roster) []target {
	targets := make([]target, 0, 3*len(r.Cells)+len(r.Removed))
	for i, cell := range r.Cells {
		for _, relay := range cell.Relays {
			targets = append(targets, target{Relay: relay, cell: i})
		}
	}
	return targets
}

func seatedAndRemoved(r *roster.Roster) []target {
	targets := seated(r)
	for i, removed := range r.Removed {
		targets = append(targets, target{Relay: removed.Relay, cell: -1, removed: &r.Removed[i]})
	}
	return targets
}

func viaTargets(addresses []string) (targets []target) {
	for _, address := range addresses {
		targets = append(targets, target{Relay: roster.Relay{Name: address, Addresses: []string{address}}, cell: -1})
	}
	return targets
}

var (
	errStraggler  = errors.New("it was much slower than the other relays")
	errSilent     = errors.New("it does not answer")
	errWrittenOff = errors.New("it is written off in this folder's removed/, and is not dialled")
)

// fanOut visits all targets at once, and returns each one's error. After each visit it asks
// enough, with the targets that have succeeded. From the first yes, the rest get as long again as
// it took to get there, so that a relay that drips its answers cannot hold the operator.
func (c Client) fanOut(ctx context.Context, targets []target, enough func(succeeded []target) bool, visit func(context.Context, int) error) []error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var (
		start     = time.Now()
		errs      = make([]error, len(targets))
		visits    sync.WaitGroup
		mu        sync.Mutex
		succeeded []target
		grace     *time.Timer
	)
	for i, t := range targets {
		visits.Go(func() {
			errs[i] = visit(ctx, i)
			if errs[i] != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			succeeded = append(succeeded, t)
			if grace == nil && enough(succeeded) {
				grace = time.AfterFunc(max(min(c.patience()/graceShare, longestGrace), time.Since(start)), func() { cancel(errStraggler) })
			}
		})
	}
	visits.Wait()
	if grace != nil {
		grace.Stop()
	}
	return errs
}

// perCell counts the seated targets of each cell.
func perCell(targets []target) map[int]int {
	counts := make(map[int]int)
	for _, t := range targets {
		if t.removed == nil && t.cell >= 0 {
			counts[t.cell]++
		}
	}
	return counts
}

// quorumInEachCell is an "enough" for fanOut: two relays of every cell that has a target.
func quorumInEachCell(targets []target) func([]target) bool {
	cells := perCell(targets)
	return func(succeeded []target) bool {
		counts := perCell(succeeded)
		for cell := range cells {
			if counts[cell] < quorum {
				return false
			}
		}
		return true
	}
}

// allThatMatter is an "enough" for fanOut. A relay that was burned and is not waited for stays in
// the roster for weeks, and its address has often become a black hole.
func (c Client) allThatMatter(targets []target) func([]target) bool {
	matters := make(map[roster.Key]bool)
	for _, t := range targets {
		matters[t.Key] = (t.removed == nil || t.removed.Awaited) && !c.Memory.shuns(t.Key)
	}
	matter := func(some []target) (n int) {
		for _, t := range some {
			if matters[t.Key] {
				n++
			}
		}
		return n
	}
	all := matter(targets)
	return func(succeeded []target) bool { return matter(succeeded) == all }
}

// homeRelays are the seated relays of the cells where the names live.
func homeRelays(r *roster.Roster, names []string) (targets []target, byCell map[int][]string) {
	byCell = make(map[int][]string)
	for _, name := range names {
		home := r.Home(name)
		byCell[home] = append(byCell[home], name)
	}
	for _, t := range seated(r) {
		if byCell[t.cell] != nil {
			targets = append(targets, t)
		}
	}
	return targets, byCell
}
