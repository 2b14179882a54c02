// Package lend runs a gate in a device, so that the members of its camp can use its uplink within a daily cap.
package lend

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"time"

	"tideline.example/driftwood/internal/platform/gate"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

const (
	// maxBorrowers is how many members can have links at once.
	maxBorrowers = 32
	// maxLinks keeps a lender within the 1,024 open files that a phone allows.
	maxLinks = 10 * maxBorrowers
)

// Config connects a Lender to its device. None of its functions is called from Grant or Revoke.
type Config struct {
	Cap    int64            // bytes a day
	Now    func() time.Time // the device's wall clock, by which a day ends
	Roster func() *roster.Bundle
	// Dial uses the device's own way to the relays, and reports whether that is a bridge.
	Dial   func(ctx context.Context, address string) (conn net.Conn, bridged bool, err error)
	Lookup func(ctx context.Context, network, host string) ([]netip.Addr, error) // see gate.Config
	// Saved is what Save was last given, if anything. Save returns once that is on disk.
	Saved []byte
	Save  func([]byte) error
}

// A Lender is safe for concurrent use.
type Lender struct {
	secret  gate.Secret
	gate    *gate.Gate
	port    int
	account *account
	stop    context.CancelFunc
	stopped chan struct{}
}

// Start serves borrowers on a listener until Close.
func Start(listener net.Listener, config Config) *Lender {
	ctx, stop := context.WithCancel(context.Background())
	l := &Lender{
		secret: gate.NewSecret(), port: listener.Addr().(*net.TCPAddr).Port,
		account: openAccount(config.Cap, config.Saved, config.Save, config.Now), stop: stop, stopped: make(chan struct{}),
	}
	l.gate = gate.New(gate.Config{
		Secret: l.secret, Roster: config.Roster, Lookup: config.Lookup, MaxLinks: maxLinks, Toll: l.account,
		Mirror: http.NotFoundHandler(), // members swap rosters on the link that carries the loan
		Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
			conn, bridged, err := config.Dial(ctx, address)
			if bridged && err == nil {
				conn = overBridge{conn}
			}
			return conn, err
		},
	})
	go func() {
		defer close(l.stopped)
		l.gate.Serve(ctx, listener) // it fails only with its listener, and borrowers then find nobody there
	}()
	return l
}

// Close ends the borrowers' links, and stores what they have used.
func (l *Lender) Close() {
	l.stop()
	<-l.stopped
	l.account.close()
}

// SetCap changes the daily cap. What was used today still counts.
func (l *Lender) SetCap(bytes int64) { l.account.setCap(bytes) }

// entranceOf goes by the key, so that a name's stolen phone does not know the path of its next one.
func (l *Lender) entranceOf(c *card.Card) gate.Entrance {
	return l.secret.EntranceOf(fmt.Sprint(c.Name, c.Key))
}

// Grant implements lending.Gate.
func (l *Lender) Grant(c *card.Card) *wire.Loan {
	e := l.entranceOf(c)
	l.account.grant(e, c.Name)
	return &wire.Loan{Port: uint64(l.port), Path: l.secret.Path(e), Pin: l.secret.Pin()}
}

// Revoke implements lending.Gate.
func (l *Lender) Revoke(c *card.Card) { l.account.revoke(l.entranceOf(c)) }

// HangUp implements lending.Gate.
func (l *Lender) HangUp() { l.gate.HangUp() }

// Status is today's account, in bytes as a carrier counts them. Days begin at midnight UTC.
type Status struct {
	Cap       int64      `json:"cap"`
	Used      int64      `json:"used"`
	Borrowers []Borrower `json:"borrowers,omitempty"` // whoever has used most first
}

// A Borrower is a member who has used the uplink today.
type Borrower struct {
	Name  string `json:"name"`
	Used  int64  `json:"used"`
	Links int    `json:"links"` // that are open now
}

// Status says who has used how much.
func (l *Lender) Status() Status { return l.account.status() }
