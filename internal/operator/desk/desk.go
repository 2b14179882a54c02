// Package desk is an enroller's folder: its key, and a ledger of what it has signed and seen.
//
// The ledger is only a cache of the live network, so a copy or a backup of the folder is as good
// as the original (rule 23). Each command reads a name's records from its owners, asks package
// holder what to sign, writes that to the ledger, gives it to the owners, and reads it back.
package desk

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// KeyPath is where a desk keeps its encrypted key.
func KeyPath(dir string) string { return filepath.Join(dir, "enroller.key") }

// Ask sends one relay some frames and then a request, and returns the answer.
type Ask = func(give []wire.Frame, request *wire.RecordsRequest) (*wire.Records, error)

// Relays is a desk's way to the network. An ops.Client is one.
type Relays interface {
	// Visit runs talk with each of the seated relays, once that holds the roster or a newer one,
	// and returns each one's error. It need not wait long for the last of a cell.
	Visit(ctx context.Context, b *roster.Bundle, relays []roster.Relay, talk func(i int, ask Ask) error) []error
	// PublishCards gives ends to every relay, and first cards to their owners.
	PublishCards(ctx context.Context, b *roster.Bundle, records []*card.Card) error
}

// A Desk signs records. Several programs may use one folder at once.
type Desk struct {
	Now      func() time.Time
	Sleep    func(time.Duration)
	Progress func(done, total int) // if set, told of long work, one call at a time
	// Meanwhile runs work that a command need not wait for. A caller that lets it go on must wait before it exits.
	Meanwhile func(work func())
	// Own, if set, is the last roster that the operator knows for hers. Only relays that it seats count.
	Own *roster.Roster
	// Accepted, if set, is that roster too, for every command. What is signed must still be right if its enrollers come back.
	Accepted *roster.Roster
	// Awaited, if set, names the removed relays that may have records which no seated one has.
	Awaited func(context.Context) []string
	// LastDesk is the operator's word that every other desk, and every copy of one, has republished, or is gone. See refillNetwork.
	LastDesk bool
	// Postscripts, if set, returns by name what Redeem is to add to the passes for some cards.
	Postscripts func(*roster.Bundle, []*card.Card) map[string]Postscript
	// CheckPass, if set, may refuse a name that has had a device, or may use only bridges. The folder is locked meanwhile.
	CheckPass func(b *roster.Bundle, name string, bridgesOnly bool) error

	folder Folder
	key    ed25519.PrivateKey
	relays Relays
}

// Open returns the desk in dir, whose key the caller has unlocked.
func Open(dir string, key ed25519.PrivateKey, relays Relays) (*Desk, error) {
	return New(Dir(dir), key, relays), createLedger(dir)
}

// New returns a desk whose ledger exists.
func New(folder Folder, key ed25519.PrivateKey, relays Relays) *Desk {
	return &Desk{Now: time.Now, Sleep: time.Sleep, Meanwhile: func(work func()) { work() }, folder: folder, key: key, relays: relays}
}

// CheckActive explains why the desk may not sign under this roster, if it may not.
func (d *Desk) CheckActive(r *roster.Roster) error {
	key := roster.KeyOf(d.key)
	switch {
	case slices.Contains(r.Enrollers, key):
		return nil
	case slices.Contains(r.RetiredEnrollers, key):
		return fmt.Errorf("roster %d has retired the enroller in %s: use the folder of an active one", r.Version, d.folder)
	}
	return fmt.Errorf("roster %d does not list the enroller in %s: add %q to the plan's enrollers, then sign and publish it", r.Version, d.folder, key)
}

// Retired reports whether the roster lists the desk's enroller as retired.
func (d *Desk) Retired(r *roster.Roster) bool {
	return slices.Contains(r.RetiredEnrollers, roster.KeyOf(d.key))
}

// An Outcome is what a command came to for one name.
type Outcome struct {
	Name     string
	Card     *card.Card // that gives the name to a device, or that revokes it
	CutOff   bool       // a working device lost the name
	Revoked  bool       // a revocation was finished
	Withdrew bool       // a noted revocation has killed the name's invitations, also any that were made since
	Unnamed  bool       // the new device got no display name, since another desk has changed that
	// The new device got everyone's duty addresses, since only another desk knows its person's own.
	CommonDuty bool
	Held       bool     // a device has the name, which a withdrawal leaves alone
	Beside     []string // a person's other devices that work, which a withdrawal leaves alone too
	Unwiped    error    // why an earlier order to wipe stays open
	Missing    []string // the relays that have yet to confirm an end: until they do, the ended key may be served
	Unaware    []string // those that have not shown a further device's card, and may not name it to senders
	Err        error    // why it did not take effect, or may not have

	serving []string      // the owners that have not shown it at all, or that the operator's own roster does not seat
	wait    time.Duration // before the device may have its pass; see waitForUnawareCell
	swept   bool          // a read after the last write has found nothing else of the person
}

// problems gathers what is wrong with a long list, and keeps the first few.
type problems struct {
	first []error
	count int
}

func (p *problems) add(subject string, err error) {
	p.count++
	if p.count <= 10 {
		p.first = append(p.first, fmt.Errorf("%s: %w", subject, err))
	}
}

func (p *problems) err() error {
	if more := p.count - len(p.first); more > 0 {
		return errors.Join(append(p.first, fmt.Errorf("and %d more", more))...)
	}
	return errors.Join(p.first...)
}

// Failures joins the first few errors among outcomes, or is nil.
func Failures(outcomes []Outcome) error {
	var wrong problems
	for _, o := range outcomes {
		if o.Err != nil {
			wrong.add(o.Name, o.Err)
		}
	}
	return wrong.err()
}

// inParallel calls do with each number below n, on all cores.
func inParallel(n int, do func(int)) {
	var workers sync.WaitGroup
	stride := min(n, runtime.GOMAXPROCS(0))
	for first := range stride {
		workers.Go(func() {
			for i := first; i < n; i += stride {
				do(i)
			}
		})
	}
	workers.Wait()
}
