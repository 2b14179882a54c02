package endpoint

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/ways"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/deal"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/pace"
)

// newWays comes before the other parts, which dial through it.
func (e *Endpoint) newWays() *ways.Set {
	return ways.New(e.env, ways.Hooks{
		Outlook:   func() ways.Outlook { return e.fresh.Outlook() },
		RoundTrip: func() time.Duration { return e.links.Budget().RoundTrip() },
		LinkTime:  e.linkTime,
		TryAgain: func() {
			e.links.TryAgain()
			e.fresh.TryAgain()
		},
		CallRoll:  func() { e.fresh.CallRoll() },
		Failed:    e.linkFailed,
		Reconnect: e.reconnect,
		Forbidden: func() { e.loans.HangUp() },
		Changed:   e.reportStatus,
		Reply: func(to string, value []byte) {
			e.outbox.SendOnce(to, label.Field{Kind: label.Deal, Value: value}, func(report.Outgoing, error) {}) // the desk deals again if none comes
		},
	})
}

// linkTime goes by the link's latest times. The memory of a jam, which one stall can leave, would keep each way waiting for 20 s.
func (e *Endpoint) linkTime(bytes int) time.Duration {
	b := e.links.Budget()
	if b.MeasuredThin() {
		return pace.Transfer(bytes, b.Rate())
	}
	return pace.Transfer(bytes, max(b.Rate(), budget.GuessedRate))
}

// Bridges lists those of the device's deal.
func (e *Endpoint) Bridges() []report.BridgeState { return e.ways.Bridges() }

// AddDeal takes a deal, and calls done once it is on disk or refused. The invitee is nil unless the deal was sealed to one.
func (e *Endpoint) AddDeal(sealed *deal.Sealed, invitee *card.Identity, done func(error)) {
	to := e.env.Identity
	if invitee != nil {
		to = invitee
	}
	if err := e.ways.Add(sealed, to, func() { done(nil) }); err != nil {
		done(err)
	}
}

// AllowDirect ends a restored device's caution, and calls done once that is on disk or refused.
func (e *Endpoint) AllowDirect(done func(error)) { e.allowDirect(false, done) }

// EndBridgesOnly is AllowDirect for a user who has been warned, and ends what a deal has forbidden too.
func (e *Endpoint) EndBridgesOnly(done func(error)) { e.allowDirect(true, done) }

func (e *Endpoint) allowDirect(warned bool, done func(error)) {
	if err := e.ways.AllowDirect(warned, func() { done(nil) }); err != nil {
		done(err)
	}
}

// SendDeal sends a name its deal, as a message that enters no inbox. A repeated call says how far the first has come.
func (e *Endpoint) SendDeal(to string, sealed *deal.Sealed, done func(report.Outgoing, error)) {
	e.outbox.SendOnce(to, label.Field{Kind: label.Deal, Value: sealed[:]}, done)
}

// ReplyToDeal is what a name has said of a deal that SendDeal sent it.
func (e *Endpoint) ReplyToDeal(name string, sealed *deal.Sealed) report.DealReply {
	return e.ways.ReplyOf(name, sealed)
}

// SetLenders replaces the neighbours that lend this device their links. Each is a URL, as in host.Route.Way.
func (e *Endpoint) SetLenders(urls []string) { e.ways.SetLenders(urls) }
