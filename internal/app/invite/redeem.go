package invite

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

const (
	// A pass is some kilobytes, so on a thin link the relays are asked one after another.
	stagger, bridgeStagger = 2 * time.Second, 5 * time.Second
	// One relay gets this long, which is enough for a pass at a few kilobits a second.
	attemptTime = time.Minute
	// An attempt at each relay is made this many times, a second apart: a desk may be reconnecting.
	rounds = 3
	// A call is repeated this often, since a desk that loses its link loses the calls on it.
	repeatEvery = 10 * time.Second
)

// Why an invitation could not be redeemed for now. It stays good.
var (
	ErrNoDesk   = errors.New("no enroller is online: ask the operator to run driftwood-ops redeem, then try again")
	ErrNoAnswer = errors.New("no enroller answered: try again, and if that fails, tell the operator")
	ErrNoRelay  = errors.New("none of the invitation's relays can be used")
)

// Redeem gets the device its pass, and checks that the pass is for its keys and from the network
// that the invitation names. Store the identity first: the invitation is then spent on these keys,
// and a second call with them gets the same card. The enroller's no is a Refusal. It goes round the
// relays until the context's deadline or, if there is none, once.
func Redeem(ctx context.Context, inv *Invitation, id *card.Identity) (*card.Pass, error) {
	return RedeemBy(ctx, egress.Default(), []string{""}, inv, id)
}

// RedeemBy is Redeem with a dialer of the caller's, and some ways to take in turn. See host.Route.Way.
func RedeemBy(ctx context.Context, out *egress.Dialer, ways []string, inv *Invitation, id *card.Identity) (*card.Pass, error) {
	if id.Name != inv.Name {
		return nil, BadRequest
	}
	call := NewCall(inv.Secret, id.Request())
	_, keepsTrying := ctx.Deadline()
	for failure := error(nil); ; {
		answer, failures := goRound(ctx, out, routesTo(inv.Addresses, ways), inv.Secret, call)
		if failures == nil {
			return accept(inv, id, answer)
		}
		// A round that the deadline cut short has learned less than the one before.
		if failure == nil || ctx.Err() == nil {
			failure = explain(ctx, failures)
		}
		if !keepsTrying || !pause(ctx, stagger) {
			return nil, failure
		}
	}
}

// pause reports whether the context has outlasted it.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// routesTo pairs every address with every way. The ways alternate, so that one which is blocked costs little.
func routesTo(addresses, ways []string) (routes []host.Route) {
	for _, address := range addresses {
		for _, way := range ways {
			routes = append(routes, host.Route{Addresses: []string{address}, Way: way})
		}
	}
	return routes
}

// goRound returns the first answer, or why each relay gave none.
func goRound(ctx context.Context, out *egress.Dialer, routes []host.Route, secret Secret, call *Call) (_ Answer, failures []error) {
	var attempts sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	defer attempts.Wait()
	defer cancel()

	type result struct {
		answer Answer
		err    error
	}
	results := make(chan result, len(routes))
	next := time.NewTimer(0)
	defer next.Stop()
	for started := 0; len(failures) < len(routes); {
		select {
		case <-next.C:
			if started < len(routes) {
				route := routes[started]
				attempts.Go(func() {
					answer, err := ask(ctx, out, secret, call, route)
					results <- result{answer, err}
				})
				started++
				next.Reset(stagger)
				if route.Way != "" {
					next.Reset(bridgeStagger)
				}
			}
		case r := <-results:
			if r.err == nil {
				return r.answer, nil
			}
			failures = append(failures, r.err)
			next.Reset(0)
		}
	}
	return Answer{}, failures
}

// ask tries one relay. It does not matter whose key that proves: the answer proves itself.
func ask(ctx context.Context, out *egress.Dialer, secret Secret, call *Call, route host.Route) (Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTime)
	defer cancel()
	conn, err := live.ConnectBy(ctx, out, nil, route)
	if err != nil {
		return Answer{}, err
	}
	go func() {
		for pause(ctx, repeatEvery) && conn.Send(&wire.Desk{Payload: call.Bytes()}) == nil {
		}
	}()
	for round := 1; ; round++ {
		payload, err := roundTrip(conn, call.Bytes())
		switch {
		case err != nil:
			return Answer{}, ErrNoAnswer
		case len(payload) > 0:
			return call.OpenAnswer(secret, payload)
		case round == rounds:
			return Answer{}, ErrNoDesk
		}
		if !pause(ctx, time.Second) {
			return Answer{}, ErrNoDesk
		}
	}
}

func roundTrip(conn *live.Conn, payload []byte) ([]byte, error) {
	if err := conn.Send(&wire.Desk{Payload: payload}); err != nil {
		return nil, err
	}
	for {
		frame, err := conn.Receive()
		if err != nil {
			return nil, err
		}
		if desk, ok := frame.(*wire.Desk); ok {
			return desk.Payload, nil
		}
	}
}

func accept(inv *Invitation, id *card.Identity, answer Answer) (*card.Pass, error) {
	if answer.Refusal != Granted {
		return nil, answer.Refusal
	}
	// Anyone who has seen the invitation can seal an answer, but only an enroller can sign a card.
	pass, err := card.ParsePass(answer.Pass)
	if err != nil {
		return nil, err
	}
	if pass.Bundle.Fingerprint() != inv.Fingerprint || !id.Owns(pass.Card) {
		return nil, errors.New("the answer is for another network or another device, so someone else has seen this invitation: tell the operator")
	}
	return pass, nil
}

// explain picks the failure that got furthest.
func explain(ctx context.Context, failures []error) error {
	for _, known := range []error{ErrNoAnswer, ErrNoDesk} {
		if errors.Is(errors.Join(failures...), known) {
			return known
		}
	}
	if ctx.Err() != nil {
		return fmt.Errorf("no relay answered in time: check the network and try again: %w", ctx.Err())
	}
	return fmt.Errorf("%w (%w): check the network, or ask the operator for a new invitation", ErrNoRelay, failures[0])
}
