package endpoint

import (
	"errors"
	"time"

	"tideline.example/driftwood/internal/endpoint/pouches"
	"tideline.example/driftwood/internal/endpoint/report"
)

func (e *Endpoint) assemblePouches() {
	e.pouches = pouches.New(e.env, pouches.Parts{
		Members: e.members, Outbox: e.outbox, Inbox: e.inbox, Cards: e.cards, Shelf: e.shelf, Index: e.index, Links: e.links, Fresh: e.fresh,
		People:  &e.people,
		Ways:    func() report.Ways { return e.Status().Ways },
		Changed: e.reportStatus,
		Dated:   func(at time.Time) { e.rollCalls.CarriedTime(at); e.teams.TookPouch() },
		Signers: func() []string { return e.teams.Signers() }, Vouched: func() { e.teams.Vouched() },
	})
}

// BeginSwap starts an exchange of pouches with a stick. The swap's End must follow.
func (e *Endpoint) BeginSwap() (*pouches.Swap, error) {
	if e.offline {
		return nil, errors.New("a device that is opened offline takes no mail, so it cannot swap pouches")
	}
	return e.pouches.BeginSwap()
}

// ConfirmSwap says that the file of the last swap is safe on the stick.
func (e *Endpoint) ConfirmSwap() { e.pouches.ConfirmSwap() }

// SetCourier says whether the device carries pouches for the members of its camp.
func (e *Endpoint) SetCourier(on bool) {
	if !e.offline {
		e.pouches.SetCourier(on)
		e.reportStatus()
	}
}
