package daemon

import (
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/pelletier/go-toml/v2"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/firstboot"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/storedir"
	"tideline.example/driftwood/roster"
)

const (
	// introducedFile says that the operator has had this server's key. Until then it takes no
	// roster, so no stranger can start it.
	introducedFile = "introduced"
	askPeersEvery  = 2 * time.Second
	// newcomerLink is as long as any link to a server without a roster is kept.
	newcomerLink = 30 * time.Second
	// lastAnswer lets the answer to a roster leave before the links are closed.
	lastAnswer = 500 * time.Millisecond
)

// NeedsNoRoster reports whether a relay has a roster of its own, or gets its first by itself.
func NeedsNoRoster(dir string) bool {
	return exists(filepath.Join(dir, firstboot.File)) || storedir.HasRoster(dir)
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// loadTicket returns nil if the relay has none.
func loadTicket(dir string) (*firstboot.Ticket, error) {
	path := filepath.Join(dir, firstboot.File)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	ticket := new(firstboot.Ticket)
	if err == nil {
		err = toml.Unmarshal(data, ticket)
	}
	if err == nil && (ticket.Secret == "" || ticket.Network == "") {
		err = errors.New("it lacks its secret or its network")
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return ticket, nil
}

// readTicket returns nil if the relay has none, or has had its first roster. It makes the key.
func readTicket(dir string) (*firstboot.Ticket, error) {
	if storedir.HasRoster(dir) {
		return nil, nil
	}
	ticket, err := loadTicket(dir)
	if ticket == nil {
		return nil, err
	}
	if exists(filepath.Join(dir, keyFile)) {
		return ticket, nil
	}
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	return ticket, createKey(dir, key)
}

// awaitFirstRoster serves as a newcomer until it has a roster. That is nil if the context ends.
func (d *daemon) awaitFirstRoster(ctx context.Context, ticket *firstboot.Ticket) (*roster.Bundle, error) {
	marker := filepath.Join(d.Dir, introducedFile)
	n := &newcomer{daemon: d, ticket: ticket, marker: marker, introduced: exists(marker), found: make(chan *roster.Bundle, 1)}
	links := live.New(live.Config{Key: d.key, Dial: d.Dial, Clock: d.Clock, Log: d.Log, Fronts: d.Fronts})
	defer links.Close()
	err := links.Start(func(h host.Host) (host.Machine, error) {
		n.host = h
		n.askPeer(0)
		return n, nil
	})
	if err != nil {
		return nil, err
	}
	links.Serve(d.porch.lend())
	d.Log.Info("waiting for driftwood-ops plan, and then for a first roster", "address", d.porch.Addr().String(), "key", roster.KeyOf(d.key).String())
	select {
	case b := <-n.found:
		return b, nil
	case <-links.Done():
		return nil, links.Err()
	case <-ctx.Done():
		return nil, nil
	}
}

// A newcomer is the host.Machine of a server that has a ticket and no roster.
type newcomer struct {
	daemon *daemon
	host   host.Host
	ticket *firstboot.Ticket
	marker string

	introduced bool
	roster     *roster.Bundle
	found      chan *roster.Bundle
}

func (n *newcomer) askPeer(turn int) {
	if peers := n.ticket.Peers; n.introduced && len(peers) > 0 {
		link := n.host.Dial(host.Route{Addresses: []string{peers[turn%len(peers)]}})
		n.host.After(newcomerLink, link.Close)
	}
	n.host.After(askPeersEvery, func() { n.askPeer(turn + 1) })
}

func (n *newcomer) Opened(link host.Link) {
	n.host.After(newcomerLink, link.Close)
	link.Send(&wire.Version{Whole: true})
}

func (n *newcomer) Closed(host.Link, error) {}

func (n *newcomer) Received(link host.Link, frame wire.Frame) {
	switch f := frame.(type) {
	case *wire.Desk:
		n.answerChallenge(link, f.Payload)
	case *wire.StatusRequest:
		link.Send(&wire.Status{Release: wire.NewestProtocol, Clock: n.host.Clock().Wall})
	case *wire.Roster:
		n.takeRoster(link, f.Data)
	}
}

func (n *newcomer) answerChallenge(link host.Link, challenge []byte) {
	key := roster.KeyOf(n.daemon.key)
	if !hmac.Equal(challenge, n.ticket.Challenge(key)) {
		link.Close()
		return
	}
	if err := durable.WriteFile(n.marker, nil, 0o600); err != nil {
		n.daemon.Log.Error("the relay cannot use its disk", "error", err)
		return
	}
	n.introduced = true
	link.Send(&wire.Desk{Payload: n.ticket.Proof(key)})
}

func (n *newcomer) takeRoster(link host.Link, data []byte) {
	if n.introduced && n.roster == nil {
		b, err := roster.Parse(data)
		if err == nil && b.Fingerprint() == n.ticket.Network {
			n.roster = b
			n.host.After(lastAnswer, func() { n.found <- b })
		}
	}
	if n.roster == nil {
		link.Close()
		return
	}
	link.Send(trust.VersionOf(n.roster))
}
