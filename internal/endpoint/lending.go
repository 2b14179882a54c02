package endpoint

import (
	"tideline.example/driftwood/internal/endpoint/lending"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
)

// Lend offers a gate to the members of the device's camp, or with nil takes it back.
func (e *Endpoint) Lend(g lending.Gate) {
	e.loans.SetGate(g)
	e.env.Notify(report.Event{Kind: report.StatusChanged}) // its advert has changed
}

// WayToLend is the host.Route.Way for borrowers' links. A device that borrows has none, so no loan is passed on.
func (e *Endpoint) WayToLend() (way string, ok bool) { return e.ways.OwnWay() }

var lentKey = []byte{rows.LentTable}

// Lent is what NoteLent last stored, or nil.
func (e *Endpoint) Lent() []byte { return e.env.Store.Get(lentKey) }

// NoteLent stores the account of what borrowers have used, and calls done once that is on disk.
func (e *Endpoint) NoteLent(account []byte, done func(error)) {
	if e.env.Store.Failing() != nil || !e.env.Store.Take(int64(len(account))) {
		done(report.ErrNoRoom)
		return
	}
	e.env.Store.Put(lentKey, account)
	e.env.Store.Sync(func() { done(nil) })
}
