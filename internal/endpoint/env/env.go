// Package env holds what every part of an endpoint shares: its host, store, keys and roster.
package env

import (
	"log/slog"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/roster"
)

// An Env is fixed once the endpoint is built, except for the roster.
type Env struct {
	Host     host.Host
	Store    host.Store
	Keeper   *trust.Keeper
	Identity *card.Identity
	Pairs    *proof.Pairs
	Chance   host.Chance
	Notify   func(report.Event)
	Log      *slog.Logger

	roster *roster.Roster
}

// Roster is the roster that the parts follow.
func (e *Env) Roster() *roster.Roster { return e.roster }

// Adopt moves on to the keeper's roster. The endpoint then tells each part.
func (e *Env) Adopt() { e.roster = e.Keeper.Roster() }

// Home is this device's cell.
func (e *Env) Home() *roster.Cell { return e.CellOf(e.Identity.Name) }

// CellOf is the cell that holds a name's mailbox.
func (e *Env) CellOf(name string) *roster.Cell { return &e.roster.Cells[e.roster.Home(name)] }

// Now is the host's monotonic time.
func (e *Env) Now() time.Duration { return e.Host.Now() }

// After sets an alarm to run f after a wait, in place of whatever it was set to.
func (e *Env) After(alarm *host.Alarm, wait time.Duration, f func()) {
	alarm.Set(e.Host, e.Host.Now()+wait, f)
}

// PutTrace stores a trace. Old ones go only when the clock and the roster's date both say so, since either may be wrong.
func (e *Env) PutTrace(key []byte, t rows.Trace, keep func(*rows.Trace) bool) {
	passed := slices.MinFunc([]time.Time{e.Host.Clock().Wall, e.roster.Issued}, time.Time.Compare)
	t.Put(e.Store, key, e.Keeper.Now(), passed, keep)
}
