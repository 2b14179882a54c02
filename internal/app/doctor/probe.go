// Package doctor works out why a device's messages do not move.
package doctor

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/platform/mirror"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A Kind is a sort of place that has rosters.
type Kind int

const (
	HomeRelay Kind = iota
	OtherRelay
	Mirror // or a recovery address
)

// An Outcome is what a probe met.
type Outcome int

const (
	Silent   Outcome = iota // no connection, or no answer on it
	Impostor                // an answer from something that is not the relay or the mirror
	Stray                   // a relay with another key than the roster's
	Faulty                  // a web server's answer, without a roster
	Genuine
)

// A Probe is one attempt to reach a place that the roster names.
type Probe struct {
	Kind    Kind
	Name    string
	Outcome Outcome
	Version uint64     // of a Genuine place's roster
	Clock   time.Time  // a mirror's, if it gave one
	key     roster.Key // that a relay proved
	stalled bool       // its connection opened, and its time ran out
	Err     error      // why it could not be reached
}

// otherRelays is how many relays of other cells are probed: few enough for a thin link.
const otherRelays = 12

// A place is a probe that is yet to be made. It returns any newer roster that it finds.
type place func(context.Context, *Probe) []byte

// ProbeAll tries the home relays of a name, a sample of the others, and every mirror, for so long. It also
// returns the newest roster that any of them proved, or held if none has a newer.
func ProbeAll(ctx context.Context, out *egress.Dialer, held *roster.Bundle, name string, timeout time.Duration) ([]Probe, *roster.Bundle) {
	probes, places := placesOf(out, held, name)
	offered := make([][]byte, len(probes))
	try := func(i int, timeout time.Duration) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		probes[i].Err = nil
		offered[i] = places[i](ctx, &probes[i])
		probes[i].stalled = probes[i].Outcome == Silent && ctx.Err() != nil && !neverConnected(probes[i].Err)
	}
	var running sync.WaitGroup
	for i := range probes {
		running.Go(func() { try(i, timeout) })
	}
	running.Wait()
	if slices.ContainsFunc(probes, func(p Probe) bool { return p.stalled }) {
		tryInTurn(probes, func(i int) { try(i, 3*timeout) })
	}
	newest := held
	for _, data := range offered {
		if newer, err := newest.Advance(data); err == nil {
			newest = newer
		}
	}
	// Whether a stray belongs there is for the newer roster to say.
	for i, p := range probes {
		if _, _, seated := newest.Roster.Find(p.key); p.Outcome == Stray && seated {
			probes[i].Outcome = Genuine
		}
	}
	slices.SortFunc(probes, func(a, b Probe) int { return strings.Compare(a.Name, b.Name) })
	return probes, newest
}

func placesOf(out *egress.Dialer, held *roster.Bundle, name string) (probes []Probe, places []place) {
	add := func(kind Kind, relays []roster.Relay) {
		for _, relay := range relays {
			probes = append(probes, Probe{Kind: kind, Name: relay.Name})
			places = append(places, func(ctx context.Context, p *Probe) []byte { return p.relay(ctx, out, relay, held) })
		}
	}
	var others []roster.Relay
	for i, cell := range held.Roster.Cells {
		if i == held.Roster.Home(name) {
			add(HomeRelay, cell.Relays[:])
		} else {
			others = append(others, cell.Relays[:]...)
		}
	}
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	add(OtherRelay, others[:min(len(others), otherRelays)])
	for _, url := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(held.Roster.Mirrors, held.Head().Recovery)))) {
		probes = append(probes, Probe{Kind: Mirror, Name: url})
		places = append(places, func(ctx context.Context, p *Probe) []byte { return p.mirror(ctx, out, url, held) })
	}
	return probes, places
}

func neverConnected(err error) bool {
	failure, ok := errors.AsType[*net.OpError](err)
	return ok && failure.Op == "dial" || errors.As(err, new(*net.DNSError))
}

// tryInTurn follows connections that opened and ran out of time, as all do when they share a thin link. Silent
// places then have the link alone, until the findings have the answers that they need, or as many have failed.
func tryInTurn(probes []Probe, try func(int)) {
	failures := make(map[Kind]int)
	for i := range probes {
		e, needed := Evidence{Probes: probes}, 1
		if probes[i].Kind == HomeRelay {
			needed = 2
		}
		if probes[i].Outcome != Silent || e.count(Genuine, probes[i].Kind) >= needed || failures[probes[i].Kind] == needed {
			continue
		}
		if try(i); probes[i].Outcome == Silent {
			failures[probes[i].Kind]++
		}
	}
}

// relay returns the roster of a relay that is ahead, whatever its key.
func (p *Probe) relay(ctx context.Context, out *egress.Dialer, relay roster.Relay, held *roster.Bundle) []byte {
	conn, err := live.ConnectBy(ctx, out, nil, host.Route{Key: relay.Key, Addresses: relay.Addresses})
	answered := Genuine
	if errors.Is(err, live.ErrWrongKey) {
		answered = Stray
		conn, err = live.ConnectBy(ctx, out, nil, host.Route{Addresses: relay.Addresses})
	}
	if err != nil {
		p.Err = err
		if errors.Is(err, live.ErrWebServer) || errors.As(err, new(tls.RecordHeaderError)) {
			p.Outcome = Impostor
		}
		return nil
	}
	defer conn.Close()
	p.key = conn.Peer()
	for {
		frame, err := conn.Receive()
		if err != nil {
			return nil
		}
		switch f := frame.(type) {
		case *wire.Version:
			p.Outcome, p.Version = answered, f.Version
			if f.Version <= held.Rank() {
				return nil
			}
			conn.Send(trust.VersionOf(held))
		case *wire.Roster:
			return f.Data
		}
	}
}

// mirror returns what a mirror serves.
func (p *Probe) mirror(ctx context.Context, out *egress.Dialer, url string, held *roster.Bundle) []byte {
	server := mirror.New(out, url)
	defer server.HangUp()
	var connected atomic.Bool
	answer, err := server.Get(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		ConnectDone: func(_, _ string, err error) { connected.CompareAndSwap(false, err == nil) },
		GotConn:     func(httptrace.GotConnInfo) { connected.Store(true) },
	}), "")
	if ctx.Err() != nil && err != nil && !connected.Load() { // such an error does not say how far the request had come
		err = &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	served, _ := roster.Parse(answer.Body)
	switch {
	case served != nil && served.Fingerprint() == held.Fingerprint():
		p.Outcome, p.Version, p.Clock = Genuine, served.Rank(), answer.Date
	case errors.As(err, new(tls.RecordHeaderError)) || errors.As(err, new(*tls.CertificateVerificationError)):
		p.Outcome, p.Err = Impostor, err
	case answer.Status == 0 || answer.Status == http.StatusOK && err != nil && ctx.Err() != nil:
		p.Err = err
	case answer.Plain && (answer.Status < http.StatusBadRequest || answer.Status == http.StatusNetworkAuthenticationRequired):
		p.Outcome = Impostor
	default:
		p.Outcome = Faulty
	}
	return answer.Body
}
