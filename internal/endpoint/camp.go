package endpoint

import (
	"tideline.example/driftwood/internal/endpoint/lending"
	"tideline.example/driftwood/internal/endpoint/members"
	"tideline.example/driftwood/internal/endpoint/nearbymail"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/camp"
)

// assembleCamp builds the parts that speak to the members of a camp.
func (e *Endpoint) assembleCamp() {
	e.members = members.New(e.env, e.cards, e.links, members.Hooks{Adopt: e.neighbours.Release, Changed: e.reportStatus})
	e.loans = lending.New(e.members, e.ways.SetLenders)
	e.nearby = nearbymail.New(e.env, nearbymail.Parts{
		Members: e.members, Outbox: e.outbox, Inbox: e.inbox, Cards: e.cards, Shelf: e.shelf, Links: e.links, Changed: e.reportStatus,
	})
}

// Camp is the code of the device's camp, or zero.
func (e *Endpoint) Camp() camp.Code { return e.members.Code() }

// SetCamp joins a camp in place of any other, or with zero leaves it. It calls done once that is on disk.
func (e *Endpoint) SetCamp(code camp.Code, done func(error)) {
	if e.env.Store.Failing() != nil || (!code.IsZero() && !e.env.Store.Take(int64(len(code)))) {
		done(report.ErrNoRoom)
		return
	}
	e.members.SetCode(code)
	if code.IsZero() {
		e.pouches.SetCourier(false)
		e.ChangeSettings(func(s *Settings) { s.Courier, s.LendingCap = false, 0 }, func(error) {}) // that takes no room
	}
	e.nearby.FollowCamp()
	e.pouches.Review()
	e.env.Store.Sync(func() {
		e.env.Notify(report.Event{Kind: report.StatusChanged})
		done(nil)
	})
}

// SetMembers replaces all the adverts of the camp that discovery hears.
func (e *Endpoint) SetMembers(heard []camp.Member) {
	if !e.offline {
		e.members.SetAdverts(heard)
		e.reportStatus()
	}
}

// Roles are those that the device should advertise.
func (e *Endpoint) Roles() camp.Roles { return e.members.Roles() }

func (e *Endpoint) campStatus() report.Camp {
	status := e.members.Status()
	status.AwaitsOwners, status.AwaitsClocks = e.inbox.AwaitsOwners(), e.nearby.AwaitsClocks()
	status.Lenders = e.loans.Lenders()
	return status
}
