package endpoint

import (
	"tideline.example/driftwood/internal/endpoint/report"
)

// These are declared, and documented, in package report, where the parts can use them.
type (
	State      = report.State
	Outgoing   = report.Outgoing
	Incoming   = report.Incoming
	Terms      = report.Terms
	Gap        = report.Gap
	Unreadable = report.Unreadable
	Event      = report.Event
	EventKind  = report.EventKind
)

// Limits on what may be sent.
const (
	MaxBody = report.MaxBody
	MaxKey  = report.MaxKey
)

// The states of a sent message.
const (
	Queued    = report.Queued
	Saved     = report.Saved
	Delivered = report.Delivered
	Cancelled = report.Cancelled
	Abandoned = report.Abandoned
)

// What became of a message in an unknown format.
const (
	Readable   = report.Readable
	Kept       = report.Kept
	Dropped    = report.Dropped
	Garbled    = report.Garbled
	Incomplete = report.Incomplete
)

// Errors of calls other than Send.
var (
	ErrNoMessage    = report.ErrNoMessage
	ErrUndelivered  = report.ErrUndelivered
	ErrLeft         = report.ErrLeft
	ErrVoidPosition = report.ErrVoidPosition
	ErrBadCursor    = report.ErrBadCursor
)

// The kinds of event.
const (
	Received      = report.Received
	Progressed    = report.Progressed
	RosterChanged = report.RosterChanged
	StatusChanged = report.StatusChanged
	GapFound      = report.GapFound
	Expired       = report.Expired
	Vouched       = report.Vouched

	ConversationChanged = report.ConversationChanged
	TeamChanged         = report.TeamChanged
)

// Errors for which a send stores nothing.
var (
	ErrExpired     = report.ErrExpired
	ErrTooLarge    = report.ErrTooLarge
	ErrKeyReused   = report.ErrKeyReused
	ErrRevoked     = report.ErrRevoked
	ErrNoRoom      = report.ErrNoRoom
	ErrBadLife     = report.ErrBadLife
	ErrUnknownName = report.ErrUnknownName
)
