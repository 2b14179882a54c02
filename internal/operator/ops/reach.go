package ops

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"syscall"

	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/internal/platform/mirror"
	"tideline.example/driftwood/roster"
)

// A MirrorState is what a device would get from a mirror or a recovery address.
type MirrorState struct {
	URL    string
	Serves *roster.Bundle // nil unless it serves a roster of the network
	Err    error
}

// Mirrors fetches from each of the roster's mirrors and recovery addresses.
func (c Client) Mirrors(ctx context.Context, b *roster.Bundle) []MirrorState {
	urls := webAddresses(b)
	states := make([]MirrorState, len(urls))
	var fetches sync.WaitGroup
	for i, url := range urls {
		fetches.Go(func() {
			served, err := c.fetch(ctx, url, b)
			states[i] = MirrorState{url, served, err}
		})
	}
	fetches.Wait()
	return states
}

func (c Client) fetch(ctx context.Context, url string, b *roster.Bundle) (*roster.Bundle, error) {
	ctx, cancel := c.withPatience(ctx)
	defer cancel()
	server := mirror.New(egress.Default(), url)
	defer server.HangUp()
	answer, err := server.Get(ctx, "")
	if err != nil {
		return nil, err
	}
	served, err := roster.Parse(answer.Body)
	if err == nil && served.Fingerprint() != b.Fingerprint() {
		return nil, roster.ErrOtherNetwork
	}
	return served, err
}

// Fault says why the mirror would not bring a device the newest roster, or is empty.
func (m MirrorState) Fault(newest *roster.Bundle) string {
	switch {
	case m.Err != nil:
		return fmt.Sprintf("devices can get no roster from %s: %v", m.URL, m.Err)
	case m.Serves.Rank() < newest.Rank():
		return fmt.Sprintf("%s still serves roster %d: publish roster %d again, or copy it there", m.URL, m.Serves.Roster.Version, newest.Roster.Version)
	case m.Serves.Rank() > newest.Rank() || m.Serves.Sum() != newest.Sum():
		return fmt.Sprintf("%s serves a roster %d that no relay holds", m.URL, m.Serves.Roster.Version)
	}
	return ""
}

// Shut has the listed addresses at which a relay does not answer, though it does at another or at its inner door.
// Some devices may reach only those.
type Shut map[door]error

type door struct {
	relay   roster.Key
	address string
}

// ShutAddresses calls each address of the relays that are up, on the port that the roster gives.
func (c Client) ShutAddresses(ctx context.Context, s *Survey) Shut {
	var targets []target
	for i, t := range seated(s.Bundle.Roster) {
		if !s.Relays[i].Up || len(t.Addresses) == 1 && s.Bundle.Roster.InnerDoor == 0 {
			continue
		}
		for _, address := range t.Addresses {
			targets = append(targets, target{Relay: roster.Relay{Name: t.Name, Key: t.Key, Addresses: []string{address}}})
		}
	}
	c.outerDoorOnly = true
	rosters := newTracker(s.Bundle)
	errs := c.fanOut(ctx, targets, func([]target) bool { return false }, func(ctx context.Context, i int) error {
		return c.visit(ctx, rosters, targets[i].Relay, false, func(*session) error { return nil })
	})
	shut := make(Shut)
	for i, err := range errs {
		if address := targets[i].Addresses[0]; err != nil && !(errors.Is(err, syscall.ENETUNREACH) && lacksRoute(ctx, address)) {
			shut[door{targets[i].Key, address}] = err
		}
	}
	return shut
}

// lacksRoute reports whether this machine itself has no way to an address, as when it has no IPv6, which says
// nothing of the relay. A router's refusal gives the same error, but connecting a UDP socket sends no packet.
func lacksRoute(ctx context.Context, address string) bool {
	conn, err := new(net.Dialer).DialContext(ctx, "udp", address)
	if err == nil {
		conn.Close()
	}
	return errors.Is(err, syscall.ENETUNREACH)
}

// Covers reports whether none of a relay's addresses is open.
func (shut Shut) Covers(relay roster.Relay) bool {
	return !slices.ContainsFunc(relay.Addresses, func(address string) bool { return shut[door{relay.Key, address}] == nil })
}

// Warnings names each address, in the roster's order.
func (shut Shut) Warnings(r *roster.Roster) (warnings []string) {
	for _, t := range seated(r) {
		for _, address := range t.Addresses {
			err := shut[door{t.Key, address}]
			if err == nil {
				continue
			}
			warning := fmt.Sprintf("%s does not answer at %s: %v", t.Name, address, err)
			if shut.Covers(t.Relay) {
				warning += ". Only its inner door answers, which browsers and devices on filtered networks cannot use"
			}
			warnings = append(warnings, warning)
		}
	}
	return warnings
}
