package endpoint

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/directory"
	"tideline.example/driftwood/internal/endpoint/duty"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/outbox"
	"tideline.example/driftwood/internal/endpoint/people"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/wire"
)

// RollCalls is package app/rollcall, which is built on an endpoint's mail. Each call is inside the transaction that it tells of.
type RollCalls interface {
	Open(Mail)
	Take(m *rows.Message, by wire.KeyID) // a message that is new, before it enters the inbox
	Ended(pos uint64, m *rows.Message)   // a sent one that is delivered or cancelled
	Mark(m *rows.Message, sent bool) report.RollCallMark
	IsAnswer(m *rows.Message) bool // to a caller, which is one device
	Gap(from string)
	WentBack()
	CardChanged(name string)
	Joined(address, name string) // a device gets an address's mail from now on
	MakeWay(name string) error   // comes before a user's message to the name enters the outbox, and may refuse it
	CarriedTime(time.Time)       // comes before the mail of a pouch, with a time that relays had reached
	Review()                     // the device's status may have changed
	AuthorityChanged()
}

// Mail is the parts of an endpoint that roll calls use.
type Mail struct {
	Env     *env.Env
	Outbox  *outbox.Outbox
	Cards   *directory.Directory
	Links   *links.Set
	Persons *people.Set
	Duty    *duty.Set
	Offline bool

	Hindrance         func() Hindrance
	WatchMail         func() func() (known, arriving bool) // is WatchArrivals for what has yet to reach the inbox
	WatchWaits        func(func(from string, waits bool))  // tells whether the inbox knows of a name's mail that it has yet to take
	CatchingUp        func() bool                          // as in Status
	HasBacklog        func() bool                          // its relays have said so
	IsBlocked         func(address string) bool
	MayAlarm          func(caller string) bool
	HasAuthority      func(name string) bool         // as MayAlarm would judge a device that is not blocked
	IsManager         func(address string) bool      // of a team that the user has accepted
	ListsAreCurrent   func(since time.Duration) bool // or AuthorityChanged follows
	KeepsAcceptance   func(address string) bool      // of a team, by someone else
	ReturnAcceptances func(name string)              // to a device that may have lost them
	Manages           func(team string) bool
	DisplayName       func(name string) (shown, byDesk string)
	InCamp            func() bool
	HomeDown          func() (earliest, latest time.Time, down bool) // when relays found the device's own cell down, if it is
	BrokeOff          func() bool                                    // the device has found that it does not continue the last store under its name
	MembersClock      func() (now wire.Date, heard bool)             // the time by some other device of the camp
}

func (e *Endpoint) mail() Mail {
	return Mail{
		Env: e.env, Outbox: e.outbox, Cards: e.cards, Links: e.links, Persons: &e.people, Duty: e.duty, Offline: e.offline,
		Hindrance: e.hindrance, WatchWaits: e.inbox.WatchWaits, BrokeOff: func() bool { return e.inbox.History().Breaks() > 0 },
		WatchMail: func() func() (bool, bool) { return e.watchOwners(func() bool { return false }) },
		IsBlocked: e.screen.IsBlocked, MayAlarm: e.screen.MayAlarm, HasAuthority: e.screen.HasAuthority, Manages: e.manages,
		KeepsAcceptance: e.teams.KeepsAcceptance, ReturnAcceptances: e.teams.ReturnAcceptances,
		IsManager: e.teams.IsManager, ListsAreCurrent: e.teams.AreCurrent, CatchingUp: e.isCatchingUp, HasBacklog: e.hasBacklog,
		DisplayName: func(name string) (string, string) {
			return e.teams.Person(name).DisplayName, e.cards.DeskName(name)
		},
		InCamp: func() bool { return !e.Camp().IsZero() }, MembersClock: e.members.OtherClock, HomeDown: e.standIn.HomelessSince,
	}
}

// manages reports whether this device's user manages a team, or any if none is given.
func (e *Endpoint) manages(id string) bool {
	if id == "" {
		return e.teams.IsManager(e.people.Own())
	}
	team, err := e.teams.Find(id)
	return err == nil && slices.Contains(team.Managers, e.people.Own())
}

// A Hindrance is something known that keeps mail from a device, however good its link.
type Hindrance uint8

const (
	NoHindrance   Hindrance = iota
	DeviceRevoked           // or replaced
	RosterExpired           // so nobody who has the same one can send
	CopyRunning             // another copy of the device may be taking its mail
	NoRoom                  // on its disk
)

// String is empty for NoHindrance.
func (h Hindrance) String() string {
	return [...]string{"", "revoked", "expired", "copied", "no_room"}[h]
}

func (e *Endpoint) hindrance() Hindrance {
	switch {
	case e.cards.Revoked():
		return DeviceRevoked
	case !e.env.Keeper.Gate().Accept:
		return RosterExpired
	case e.inbox.History().Twinned():
		return CopyRunning
	case e.inbox.RoomWanted() > 0 || e.env.Store.Failing() != nil:
		return NoRoom
	}
	return NoHindrance
}

type noRollCalls struct{}

func (noRollCalls) Open(Mail)                                    {}
func (noRollCalls) Take(*rows.Message, wire.KeyID)               {}
func (noRollCalls) Ended(uint64, *rows.Message)                  {}
func (noRollCalls) Mark(*rows.Message, bool) report.RollCallMark { return report.RollCallMark{} }
func (noRollCalls) IsAnswer(*rows.Message) bool                  { return false }
func (noRollCalls) Gap(string)                                   {}
func (noRollCalls) WentBack()                                    {}
func (noRollCalls) CardChanged(string)                           {}
func (noRollCalls) Joined(string, string)                        {}
func (noRollCalls) MakeWay(string) error                         { return nil }
func (noRollCalls) AuthorityChanged()                            {}
func (noRollCalls) Review()                                      {}
func (noRollCalls) CarriedTime(time.Time)                        {}
