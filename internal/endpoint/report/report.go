// Package report declares what an endpoint tells its program: messages, their states, events and
// errors. Package endpoint exports them under the same names.
package report

import (
	"errors"
	"fmt"
	"time"

	"tideline.example/driftwood/internal/protocol/label"
)

// MaxBody is the most bytes in one message.
const MaxBody = label.MaxBody

// MaxKey is the most bytes in the key that makes a send repeatable.
const MaxKey = 256

// Errors for which a send stores nothing.
var (
	ErrExpired     = errors.New("the roster has expired, so this device sends nothing until it has a newer one")
	ErrTooLarge    = errors.New("the message is larger than 8 MiB")
	ErrKeyReused   = errors.New("this id was used before, for another message")
	ErrRevoked     = errors.New("this device has been revoked or replaced")
	ErrUnknownName = errors.New("no device is enrolled under that name")
	ErrNoRoom      = errors.New("this device's disk has no room for the message: free some space, or delete some mail")
	ErrBadLife     = errors.New("a message can expire from one second to ten years after its delivery")
)

// Errors of other calls.
var (
	ErrNoMessage    = errors.New("there is no message at that position")
	ErrUndelivered  = errors.New("not everything is erased")
	ErrQueued       = fmt.Errorf("%w, since a message has yet to leave this device: wait, or cancel it first", ErrUndelivered)
	ErrHidden       = fmt.Errorf("%w: a message is hidden, and its text stays until it can be encrypted for its recipient, or is cancelled", ErrUndelivered)
	ErrStillNeeded  = fmt.Errorf("%w, since a message of a roll call, or one that the device wrote itself, has not been delivered", ErrUndelivered)
	ErrLeft         = errors.New("the message may have left this device, so it cannot be cancelled")
	ErrBadCursor    = errors.New("a cursor is the 32 hexadecimal digits that came with a message")
	ErrVoidPosition = errors.New("that position is not from this inbox, which may have been restored or replaced: read it from the start, and skip the ids that you have handled")
)

// Terms are what a sender may ask of a message.
type Terms struct {
	// Key, if it is not empty, makes a repeated send store nothing new.
	Key string
	// ExpiresIn, if it is not zero, has both devices erase the message so long after its delivery. A conversation's timer may shorten it.
	ExpiresIn time.Duration
	// ReplyTo, if it is not empty, is the id of the message that this one answers.
	ReplyTo string
	// Location, if it is not nil, is a place that the message points to.
	Location *label.Location
	// Attachments go with the message. It is saved, or delivered, only when they are.
	Attachments []File
	// EndsDraft is the Tag of a draft. If the conversation still has that one, the transaction that stores the message erases it.
	EndsDraft string
}

// State is how far a sent message has come.
type State uint8

const (
	Queued    State = iota // on this device's disk
	Saved                  // on the disks of two relays of each of the recipient's devices
	Delivered              // in the recipient's inbox
	Cancelled              // taken back before it left this device
	Abandoned              // given up, since this device's copy was damaged or erased; some or all of it may still arrive
)

func (s State) String() string {
	return [...]string{"queued", "saved", "delivered", "cancelled", "abandoned"}[s]
}

// Unreadable says what became of a message in a format that its recipient does not know (rule 24).
type Unreadable label.Fate

const (
	Readable = Unreadable(label.Readable)
	Kept     = Unreadable(label.Kept)    // it takes a new position once an upgrade can read it
	Dropped  = Unreadable(label.Dropped) // too much from its sender was kept already
	Garbled  = Unreadable(label.Garbled) // it was damaged before it left its sender

	Incomplete = Unreadable(label.Incomplete) // a long text that is not here: release 1.0.0 sent only some parts, or a former phone had it and left its files
)

// String is empty for Readable.
func (u Unreadable) String() string {
	return [...]string{"", "kept", "dropped", "garbled", "incomplete"}[u]
}

// Outgoing is a message in the outbox.
type Outgoing struct {
	Pos    uint64 // from 1
	ID     string // the same at both ends
	To     string
	State  State
	Sent   time.Time
	Size   int
	Relays []string // whose receipts counted; only in the event that reports Saved
	Reason string   // why it waits or was not read, if anything is known
	Erased bool     // it was deleted or has expired: it is still on its way, was given up, or answers a repeat

	OldReason bool // Reason is from an earlier run, and may no longer hold
	NoDevice  bool // two relays have said that no device holds its recipient's name, so it waits for one

	Where Whereabouts // of a queued message that a neighbour or a courier has

	ExpiresIn time.Duration // as it was sent with
	Expires   time.Time     // when it is erased; zero for never, and until it or another message of its post is delivered

	Unreadable Unreadable // as its recipient has reported
	Automatic  bool       // the device wrote it: a team's list, or a report to the recipient's program

	Order    uint64 // its place in its conversation; 0 in a listing of what the first release stored
	Team     string // the id of the team that it was posted to, or whose list it is about
	Post     string // the id that it shares with the other messages of one send to a team or a list
	ReplyTo  string // the id of the message that it answers
	Location *label.Location

	Attachments []Attachment

	// Copies has one for each device, if either end has several. State is then Delivered once one of the recipient's has the message,
	// and Saved once it is saved for each of those.
	Copies []Copy
	// Unsaved says that it is Delivered, but is not yet known to be saved for each of the recipient's other devices.
	Unsaved bool
	// CopyOf is the position of the message that this is a copy of, for the device in To. A copy is listed only while it is
	// queued and that message is not.
	CopyOf uint64
}

// HasCome reports whether a wait for a state is over. One for Saved or Delivered goes on while the message is Unsaved, since
// its sender may stop for good when that wait ends.
func (o Outgoing) HasCome(state State) bool {
	return o.State >= state && (state == Queued || !o.Unsaved)
}

// Incoming is a message in the inbox.
type Incoming struct {
	Pos uint64 // from 1
	ID  string
	// Cursor names the message together with all that the inbox has had before it. Going on from it never skips mail.
	Cursor string
	From   string
	Device string // that it was written on, unless that is its sender's first
	// To is set only in a conversation, for what the user herself has written there on another device. That is in no listing of the inbox.
	To   string
	Sent time.Time // by the sender's clock
	Body []byte    // nil unless it is Readable

	Expires time.Time // when it is erased; zero for never

	Unreadable Unreadable
	// Late marks a message that was sent before one that is ahead of it in the inbox. Its sender was
	// restored or replaced in between, and the later message could not wait any longer. Or she wrote the two on two devices.
	Late bool
	// OrderUnknown marks a message whose place among its sender's could not be proved. Its sender was restored or replaced,
	// and mail that was sent before it may be missing, or may yet come.
	OrderUnknown bool
	// MayRepeat marks a message that an earlier copy of this device, or a former phone, may have shown. Too few relays could say.
	MayRepeat bool
	// BeforeCall marks a message that its sender wrote before a call for help, and that came after the call had rung.
	BeforeCall bool
	// KeyChanged marks the first message from a key, if this device has known the name by another.
	KeyChanged bool
	// Nearby marks a message that came straight from a member of the camp, whose phone may have been revoked unseen.
	// CardConfirmed is when two relays had then last confirmed its card to this device, or zero if they never had.
	Nearby        bool
	CardConfirmed time.Time

	Received    time.Time // by this device's clock; zero for what the first release stored
	Written     time.Time // by the relays' clocks; zero if they did not time it, or the user has one device
	Order       uint64    // its place in its conversation; 0 in a listing of what the first release stored
	DisplayName string    // of its sender, as in Contact
	DeskName    string    // the same if the desk signed it, and otherwise empty
	ReplyTo     string    // the id of the message that it answers
	Location    *label.Location
	Attachments []Attachment

	Team      string    // the id of the team that it was posted to
	TeamState TeamState // as it is now
	Unlisted  bool      // its sender was not on that team's list when it came, and is not now

	RollCall RollCallMark // zero unless it is part of one
}

// A RollCallMark says what a message is to a roll call.
type RollCallMark struct {
	ID    string
	Kind  string // question, close, safe or help
	State string // of the roll call, as it is now: open, closed, expired or deleted

	// These tell the roll call from any other.
	Caller  string
	Topic   string // the start of its question
	Team    string
	Started time.Time

	Quiet bool // it should raise no alarm
}

// A Gap is mail that was delivered to this device and is not in its inbox, because the device
// has since been restored from a backup.
type Gap struct {
	From  string
	After uint64 // the inbox's last position when it was found
	At    time.Time
	// Unsure says that mail may be missing. This device was restored, and no relay remembers.
	// Or this device replaces one that never took the sender's saved mail, which nobody has sent again.
	// Or a letter did not open, and its sender may not have sealed it again.
	Unsure bool
}

// EventKind says which of an Event's fields counts.
type EventKind uint8

const (
	Received      EventKind = iota // Incoming is in the inbox, on disk
	Progressed                     // Outgoing has a new State or Reason
	RosterChanged                  // a newer roster is on disk
	StatusChanged                  // a flag of Status, or Connected, has changed
	GapFound
	Vouched // rule 7 is met for Outgoing; users hear of that from Progressed, once it is on disk
	Expired // Incoming or Outgoing, whichever has a Pos, has been erased; it has no body

	// ConversationChanged is for any change but a received message: one that is sent or deleted, a read
	// mark or a draft.
	ConversationChanged
	TeamChanged // the team whose id is in Conversation has a new list or state

	// Transferring is for progress, or a new state, of the attachments of Incoming or Outgoing, whichever has a Pos.
	Transferring

	RollCallChanged // the one whose id is in RollCall
	HelpChanged     // some call for help has, or has begun to ring
)

// An Event is something that the program may want to show.
type Event struct {
	Kind     EventKind
	Incoming Incoming
	Outgoing Outgoing
	Gap      Gap

	Conversation string   // an id
	Removed      []uint64 // the Order of each message that it has lost
	RollCall     string   // an id
}
