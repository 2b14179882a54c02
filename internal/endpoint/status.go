package endpoint

import (
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/trust"
)

// Status is the device's view of itself.
type Status struct {
	Name, Network, Cell string
	Address             string // that others write to; it differs from Name on a person's further devices
	Key                 string // the id of this device's key, for contacts and operators to compare
	Version             uint64
	Sum                 [32]byte
	Expires             time.Time

	CanSend    bool
	Expired    bool
	ClockWrong bool
	CutOff     bool // no relays have lately vouched for its roster, so it may be out of date
	Backlog    bool // its lead relay has said that mail waits in line for it
	CatchingUp bool // mail may be waiting at its relays, by their word or since it has only just reached them
	Revoked    bool
	Wiped      bool // an enroller has told it to erase itself
	Alarm      bool // it has seen two rosters under one version
	Restored   bool // it has found, within the last day, that its folder went back
	Copied     bool // its folder is in use on another machine too, or was within the last day
	Checked    bool // relays vouch for its roster, and no poll of a mirror or a recovery address is due
	Searching  bool // it has just started, and may be about to learn of a newer roster, or that its own has expired
	Holding    bool // a message waits, for up to a minute, for earlier ones from its sender
	Checking   bool // relays have yet to say which devices some recipient has, so more copies may be queued
	// TellingCancels says that the home relays are being told of cancelled messages, so that no backup sends them.
	TellingCancels bool
	// HomeDown says that its own cell is down, so that mail reaches it only from senders who are connected.
	HomeDown bool
	Mismatch bool   // its relays run an older or a newer release, which it cannot talk to
	Cause    string // what is wrong and the way back; empty if all is well

	Connected            []string    // relays, the preferred one first
	CellsDown            []string    // by the word of those relays
	Ways                 report.Ways // how it reaches them
	Unsaved, Undelivered int
	InboxPos, OutboxPos  uint64
	ClockOffset          time.Duration // the relays' clocks minus this one, to a second or two
	SecondOfferBytes     uint64        // spent both ways on what was offered again
	RoomWanted           int64         // the free bytes that it would take to receive a message which waits for them

	Devices []report.PersonsDevice // the user's, if she has had several
	// HadStranger is set for a week after the device finds that one which she never confirmed has had her name, and is revoked.
	HadStranger bool
	Duty        []string // the addresses that her calls for help go to
	Seat        bool     // this device is one of a duty address
	// Directory is the address that finds colleagues, if there is one.
	Directory string
	Camp      report.Camp
	Pouches   report.Pouches

	// These describe the device's folder, which an endpoint does not know.
	Protection string // none, passphrase or key
	Damage     Damage
}

// Damage is what a device has lately found wrong with its store, and gone on from.
type Damage struct {
	At    time.Time // zero if there has been none
	Inbox []uint64  // the positions of the messages that it has cost
	Other bool      // it may have cost other mail too, received or waiting to be sent
}

// Status is cheap enough to call at every event.
func (e *Endpoint) Status() Status {
	gate := e.env.Keeper.Gate()
	unsaved, undelivered := e.outbox.Waiting()
	status := Status{
		Name:             e.env.Identity.Name,
		Address:          e.people.Own(),
		Devices:          e.people.Describe(e.people.Own()),
		HadStranger:      e.people.HadStranger(),
		Duty:             e.duty.Addresses(),
		Seat:             e.duty.IsSeat(),
		Directory:        e.cards.StaffDirectory(),
		Key:              card.FormatKeyID(e.env.Identity.KeyID()),
		Network:          e.env.Roster().Network,
		Cell:             e.env.Home().Name,
		Version:          e.env.Roster().Version,
		Sum:              e.Bundle().Sum(),
		Expires:          e.env.Roster().Expires,
		CanSend:          (gate.Upload || gate.Cause == trust.Storing) && !e.cards.Revoked(),
		Expired:          !gate.Accept,
		ClockWrong:       gate.ClockWrong,
		CutOff:           !e.offline && e.fresh.CutOff(),
		Backlog:          e.links.Backlog(),
		CatchingUp:       e.isCatchingUp(),
		Revoked:          e.cards.Revoked(),
		Wiped:            e.cards.Wiped(),
		Alarm:            e.env.Keeper.Alarm() != nil,
		Restored:         e.inbox.History().Restored(),
		Copied:           e.inbox.History().Copied(),
		Checked:          !e.offline && e.fresh.Checked(),
		Searching:        !e.offline && e.fresh.Searching(),
		Checking:         e.people.Checking(),
		Mismatch:         e.versions.Advice() != "",
		HomeDown:         e.standIn.Homeless(),
		CellsDown:        e.standIn.Down(),
		Holding:          e.inbox.Holding(),
		TellingCancels:   e.inbox.TellingCancels(),
		Ways:             e.ways.Status(e.links.LeadLink()),
		Pouches:          e.pouches.Status(),
		Unsaved:          unsaved,
		Undelivered:      undelivered,
		RoomWanted:       e.inbox.RoomWanted(),
		InboxPos:         e.inbox.Last(),
		OutboxPos:        e.outbox.Last(),
		ClockOffset:      e.links.ClockOffset(),
		SecondOfferBytes: e.outbox.RepeatBytes() + e.inbox.RepeatBytes(),
	}
	if !e.Camp().IsZero() {
		status.Camp = e.campStatus()
	}
	switch standing := e.cards.Own().Standing(e.env.Roster()); {
	case e.cards.Revoked():
		status.Cause = report.ErrRevoked.Error() + ": ask an operator to enrol it again"
	case status.Mismatch:
		status.CanSend, status.Cause = false, e.versions.Advice()
	case e.members.MaySend() && standing == card.Active && e.env.Store.Failing() == nil && (status.CutOff || !gate.Upload):
		status.CanSend, status.Cause = true, "this device reaches no relays: its mail goes only to the members of its camp, or by a courier"
	case gate.Advice() != "" && gate.Cause != trust.Storing:
		status.Cause = gate.Advice()
	case e.env.Store.Failing() != nil:
		status.CanSend, status.Cause = false, fmt.Sprintf("this device's disk takes no writes, so it can neither send nor receive: free some space, or mend this: %v", e.env.Store.Failing())
	case standing != card.Active:
		status.CanSend, status.Cause = false, "this device's enroller is no longer active, so its messages wait: ask an operator to adopt or enrol it again"
	case status.CutOff && e.fresh.AwaitsTime():
		status.CanSend, status.Cause = false, "this device may be cut off, and its clock may have stood still while it was off: its messages wait until two relays confirm the roster"
	case status.CutOff:
		status.Cause = "this device may be cut off: no relays have lately vouched for its roster"
	case status.HomeDown:
		status.Cause = e.homeDownCause()
	case status.RoomWanted > 0:
		status.Cause = fmt.Sprintf("a message waits at the relays until this device's disk has %d MiB free: free some space, or delete some mail", status.RoomWanted>>20+1)
	}
	if warning := status.Pouches.Warning; warning != "" && !status.Revoked && !status.Expired && e.env.Store.Failing() == nil {
		status.Cause = warning
	}
	for _, p := range e.links.Ranked() {
		if p.Welcomed() {
			status.Connected = append(status.Connected, p.Relay().Name)
		}
	}
	return status
}

func (e *Endpoint) reportStatus() {
	e.followIntake()
	e.rollCalls.Review()
	now, was := e.Status(), e.shown
	flags := func(s Status) [14]bool {
		return [...]bool{s.CanSend, s.Expired, s.ClockWrong, s.CutOff, s.Revoked, s.Wiped, s.Alarm, s.Restored, s.Copied, s.Checked, s.Searching, s.TellingCancels, s.HomeDown, s.Backlog}
	}
	if flags(now) != flags(was) || now.CatchingUp != was.CatchingUp || now.Cause != was.Cause || now.Ways != was.Ways || now.Camp != was.Camp || now.Pouches != was.Pouches || !slices.Equal(now.Connected, was.Connected) ||
		!slices.Equal(now.CellsDown, was.CellsDown) {
		e.shown = now
		e.env.Notify(report.Event{Kind: report.StatusChanged})
	}
}

// AwaitsWord reports whether the device has just started, and relays may be about to change whether it takes messages.
func (e *Endpoint) AwaitsWord() bool {
	return !e.offline && e.fresh.Searching() && (!e.env.Keeper.Gate().Accept || e.fresh.AwaitsTime())
}
