package doctor

import (
	"context"
	"slices"
	"time"

	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/roster"
)

// A Patient is a running device, in this process or another.
type Patient struct {
	Roster []byte
	Proxy  string // that it connects through

	Status         func() (localapi.Status, error)
	AskRelays      func(timeout time.Duration) (answered []string, err error)
	NetworkChanged func()
	Import         func(roster []byte) // if this fails, the device has a newer one, or its status names the cause
}

// Examine probes the network for up to timeout, or longer on a link that proves thin, and hands the device any newer roster that it finds.
func Examine(ctx context.Context, p Patient, timeout time.Duration) (e Evidence, err error) {
	readStatus := func() error {
		e.Status, err = p.Status()
		return err
	}
	bundle, err := roster.Parse(p.Roster)
	if err != nil || readStatus() != nil {
		return e, err
	}
	nearby := e.Status.Camp // the members' links are about to close, and the mail that waits on them is then forgotten for a moment
	if !e.indirect() || len(e.Status.Connected) == 0 {
		p.NetworkChanged() // ends any back-off
	}

	// No probe takes the device's way, so it asks by itself. If its links are dead it finds that out meanwhile, and tries others.
	// If that leaves it with none, its own network is probed after all.
	var answered []string
	if e.indirect() && len(e.Status.Connected) > 0 {
		if answered, err = p.AskRelays(3 * timeout); err != nil || readStatus() != nil {
			return e, err
		}
	}

	// The probes must not go round the proxy of a daemon that was started from another shell.
	out, shells := egress.Default(), egress.Config{}.ChosenProxy()
	e.LacksProxy = p.Proxy == "" && shells != ""
	if p.Proxy != "" && p.Proxy != shells {
		out = egress.New(egress.Config{Proxy: p.Proxy})
	}
	e.Newest = bundle
	if !e.indirect() {
		e.Probes, e.Newest = ProbeAll(ctx, out, bundle, e.Status.Name, timeout)
	}
	if e.Newest != bundle {
		p.Import(e.Newest.Bytes())
	}
	// The device's own connections need a moment more than a probe does. If only its home cell
	// answers, it needs longer: until it would say that nobody else vouches for its roster.
	wait, known := 3*time.Second, func() bool { return len(e.Status.Connected) > 0 && !e.Status.CutOff && !e.HomeDown() }
	if e.OnlyHome() {
		wait, known = 20*time.Second, func() bool { return e.Status.CutOff }
	}
	// Only the device knows its bridges' paths, so it is left to try them.
	bridging := !e.AnyRelay() && e.Status.Bridges > 0
	if bridging {
		wait, known = 3*timeout, func() bool { return e.Status.BridgesBlocked || (len(e.Status.Connected) > 1 && !e.Status.CutOff) }
	}
	for end := time.Now().Add(wait); readStatus() == nil && (e.AnyRelay() || bridging) && !known() && time.Now().Before(end); {
		time.Sleep(50 * time.Millisecond)
	}
	// A device that has only just started has yet to hear its camp.
	for end := time.Now().Add(3 * time.Second); readStatus() == nil && e.isAloneInCamp() && time.Now().Before(end); {
		time.Sleep(50 * time.Millisecond)
	}
	unheard := func(relay string) bool { return !slices.Contains(answered, relay) }
	if err == nil && e.indirect() && slices.ContainsFunc(e.Status.Connected, unheard) {
		answered, err = p.AskRelays(timeout)
		e.Status.Connected = answered
	}
	e.Status.Camp.AwaitsOwners = e.Status.Camp.AwaitsOwners || nearby.AwaitsOwners
	e.Status.Camp.AwaitsClocks = e.Status.Camp.AwaitsClocks || nearby.AwaitsClocks
	e.Status.Camp.Lenders = max(e.Status.Camp.Lenders, nearby.Lenders)
	e.Now = time.Now()
	return e, err
}
