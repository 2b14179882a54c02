package device

import (
	"errors"

	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
)

// MaxBody is the size of the largest message, in bytes.
const MaxBody = report.MaxBody

// LongestLife is the most that Terms.ExpiresIn may be.
const LongestLife = label.LongestLife

type (
	// Incoming is a message in the inbox: its position Pos, from 1; its ID, which is the same
	// at both ends; its Cursor, from which to go on; From; Sent, by the sender's clock; and Body. It is Late if it was sent before a
	// message that is ahead of it, and has no Body if it is Unreadable. It also has when it was Received,
	// its sender's DisplayName, and any ReplyTo and Location. A post has the id of its Team and the
	// TeamState, and is Unlisted if its sender is not on that team's list. From is a person, and Device says if
	// she wrote on a further device. A conversation also has what the user has sent To someone from another of hers.
	Incoming = report.Incoming
	// Outgoing is a message in the outbox: its Pos, ID, To, State, Sent and Size, the Relays
	// whose receipts counted (only in the event that reports Saved), and the Reason why it
	// waits, if one is known. It may have a Team, a Post, a ReplyTo and a Location. If either end has several devices
	// it has Copies, and is delivered once one of its recipient's has it. A queued one may be listed apart, as a CopyOf it.
	Outgoing = report.Outgoing
	// Unreadable says what became of a message in a format that its recipient does not know.
	Unreadable = report.Unreadable
	// State is how far an outgoing message has come.
	State = report.State
	// Gap says that mail From someone was delivered before this device was restored from a
	// backup, and is missing After that position of the inbox.
	Gap = report.Gap
	// Status describes the device's roster and connections.
	Status = endpoint.Status
	// Damage is what a device has found wrong with its store in the last week: when, At; the positions
	// of the messages that it cost the Inbox; and whether it may have cost Other mail. Messages whose files
	// are only missing stay in it until they are back or deleted.
	Damage = endpoint.Damage
	// Terms are what a sender may ask of a message: a Key that makes the send safe to repeat, that it
	// ExpiresIn so long after its delivery, the id of the message that it is a ReplyTo, a Location, and the Tag of the draft that it EndsDraft.
	Terms = report.Terms
	// Location is a Latitude and a Longitude in degrees, and an Accuracy in metres or 0.
	Location = label.Location
	// Event is something that happened. Its Kind says which of Incoming, Outgoing and Gap is set. Received,
	// ConversationChanged and TeamChanged have the id of a Conversation, and the second of those has the
	// Order of each message that was Removed from it.
	Event = report.Event
	// EventKind tells events apart.
	EventKind = report.EventKind
)

// The states of an outgoing message, in order.
const (
	Queued    = report.Queued    // on this device's disk
	Saved     = report.Saved     // on the disks of two relays of each of the recipient's devices
	Delivered = report.Delivered // in the recipient's inbox
	Cancelled = report.Cancelled // taken back before it left, in place of Saved and Delivered
	Abandoned = report.Abandoned // given up for damage to this device's copy; some or all of it may still arrive
)

// What became of a message in an unknown format.
const (
	Readable = report.Readable
	Kept     = report.Kept    // it takes a new position once an upgrade can read it
	Dropped  = report.Dropped // too much from its sender was kept already
	Garbled  = report.Garbled // it was damaged before it left its sender

	Incomplete = report.Incomplete // release 1.0.0 sent it in parts; it takes a new position if the rest comes
)

// The kinds of event.
const (
	Received      = report.Received
	Progressed    = report.Progressed
	RosterChanged = report.RosterChanged
	StatusChanged = report.StatusChanged
	Expired       = report.Expired
	GapFound      = report.GapFound

	ConversationChanged = report.ConversationChanged // in any way but by a message that is Received
	TeamChanged         = report.TeamChanged
)

// Errors that callers may want to tell apart, with errors.Is.
var (
	ErrExpired      = report.ErrExpired
	ErrTooLarge     = report.ErrTooLarge
	ErrKeyReused    = report.ErrKeyReused
	ErrRevoked      = report.ErrRevoked
	ErrUnknownName  = report.ErrUnknownName
	ErrNoRoom       = report.ErrNoRoom
	ErrBadLife      = report.ErrBadLife
	ErrBadLocation  = label.ErrBadLocation
	ErrNoCopy       = errors.New("this device has no copy of that message's body, since it is erased, an older version sent it, or the disk has damaged it")
	ErrUndelivered  = report.ErrUndelivered
	ErrNotJoined    = devicedir.ErrNotJoined
	ErrInUse        = devicedir.ErrInUse
	ErrClosed       = errors.New("the device has been closed")
	ErrUnwritten    = errors.New("the disk takes no writes, so this is done only if room is made while the device runs")
	ErrNoMessage    = report.ErrNoMessage
	ErrLeft         = report.ErrLeft
	ErrVoidPosition = report.ErrVoidPosition
	// ErrBadCursor reports text that is not a message's Cursor.
	ErrBadCursor = report.ErrBadCursor
	ErrCancelled = errors.New("the message was cancelled")
	ErrAbandoned = errors.New("the message was given up, or this device's copy of it was damaged or erased, so it may or may not arrive")
	ErrNoDevice  = errors.New("no device holds the recipient's name, so the message waits in the outbox until one does")
	ErrLagged    = errors.New("events were not read fast enough: read the inbox and the outbox, and watch again")
)
