// Package node holds what every part of a relay is built on: its host, its store and its place in
// the roster.
package node

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Counters only rise.
type Counters struct {
	Stored   uint64 // letters taken from senders and from other relays
	Pushed   uint64 // letters sent to recipients
	Acked    uint64 // letters deleted on an acknowledgement
	HandedOn uint64 // letters sent to other owners
	Surplus  uint64 // copies and repeats of uploads that were dropped for overload
	Refused  [wire.Reasons]uint64
}

// Services are the relay's means of reaching the world. They are set once, at the start.
type Services struct {
	Host     host.Host
	Store    host.Store
	Keeper   *trust.Keeper
	Key      roster.Key
	Log      *slog.Logger
	Chance   host.Chance
	Counters *Counters
}

// A Node is a relay's services and its place in the roster that it acts on.
type Node struct {
	Services
	roster          *roster.Roster
	cell, seat      int
	overloadedUntil time.Duration
	lineUntil       time.Duration // at another relay
	mateLags        bool
}

// New returns a node that has no seat until Adopt is called.
func New(services Services) *Node {
	return &Node{Services: services, roster: services.Keeper.Roster(), cell: -1}
}

// Adopt moves to the keeper's roster.
func (n *Node) Adopt() {
	n.roster = n.Keeper.Roster()
	var seated bool
	n.cell, n.seat, seated = n.roster.Find(n.Key)
	if !seated {
		n.cell = -1
	}
}

// Roster is the roster that the relay acts on.
func (n *Node) Roster() *roster.Roster { return n.roster }

// After sets an alarm to run f after a wait, in place of whatever it was set to.
func (n *Node) After(alarm *host.Alarm, wait time.Duration, f func()) {
	alarm.Set(n.Host, n.Host.Now()+wait, f)
}

// Version is that roster's version.
func (n *Node) Version() uint64 { return n.roster.Version }

// Seated reports whether the roster gives this relay a seat.
func (n *Node) Seated() bool { return n.cell >= 0 }

// Cell is the index of this relay's cell in the roster, or -1 without a seat.
func (n *Node) Cell() int { return n.cell }

// Seat is this relay's place in its cell.
func (n *Node) Seat() int { return n.seat }

// CellName is empty without a seat.
func (n *Node) CellName() string {
	if !n.Seated() {
		return ""
	}
	return n.roster.Cells[n.cell].Name
}

// Owns reports whether a name's home is this relay's cell.
func (n *Node) Owns(name string) bool { return n.roster.Home(name) == n.cell }

// Removed returns the roster's entry for a relay that has lost its seat, or nil.
func (n *Node) Removed(key roster.Key) *roster.Removed {
	i := slices.IndexFunc(n.roster.Removed, func(old roster.Removed) bool { return old.Key == key })
	if i < 0 {
		return nil
	}
	return &n.roster.Removed[i]
}

// WitnessCell is the cell for which a relay speaks, or empty if its word does not count. A relay that was
// burned alone has no say, since each of several may be a liar. A cell that was replaced whole is another than its
// successor of the same name, since each may have a liar.
func (n *Node) WitnessCell(key roster.Key) string {
	if cell, _, seated := n.roster.Find(key); seated {
		return n.roster.Cells[cell].Name
	}
	if old := n.Removed(key); old != nil && old.Awaited {
		return fmt.Sprint(old.Cell, " until ", old.Version)
	}
	return ""
}

// Outlived reports whether a roster's longest life has passed since a time. Both the wall clock and the
// roster's date must say so, since either may be wrong.
func (n *Node) Outlived(since time.Time) bool {
	end := since.Add(n.Keeper.Bundle().Head().MaxLife)
	return n.roster.Issued.After(end) && n.Host.Clock().Wall.After(end)
}

// DiskIsBehind reports whether new work should wait for the disk. A slow sync alone is no reason, since it takes about as
// long for one letter as for thousands.
func (n *Node) DiskIsBehind() bool { return n.Store.Unsynced() > 8<<20 }

// NoteOverload says that this relay's cell has more work than it can do, until some time at least.
func (n *Node) NoteOverload(until time.Duration) { n.overloadedUntil = until }

// NoteMateLags says whether a cellmate has fallen far behind in that overload.
func (n *Node) NoteMateLags(lags bool) { n.mateLags = lags }

// MateLags reports that. A cell goes at the pace of its two quicker relays, so nothing holds the third's backlog down.
func (n *Node) MateLags() bool { return n.mateLags && n.Overloaded() }

// Overloaded reports whether work that only saves time should be shed.
func (n *Node) Overloaded() bool { return n.Host.Now() < n.overloadedUntil }

// NoteLine says that requests for this relay's cell wait at some relay, until some time at least.
func (n *Node) NoteLine(until time.Duration) { n.lineUntil = until }

// CellOverloaded reports whether requests wait for this relay's cell, here or elsewhere. It rests partly on another relay's
// word, so it must switch off nothing that masks a liar.
func (n *Node) CellOverloaded() bool { return n.Overloaded() || n.Host.Now() < n.lineUntil }

// An Origin is the way back to a device that sent a request.
type Origin struct {
	Entry  host.Link // the entry relay's link, or nil if this relay is the entry
	Ticket uint64    // the device's ticket there; the low bit asks for answers one by one
	// Backlog says that the device's last letter was part of one, so the answer to it needs no hurry.
	Backlog bool
}
