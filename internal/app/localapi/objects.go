package localapi

import (
	"cmp"
	"time"
	"unicode/utf8"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Body is a message's content in JSON: text if it is UTF-8, and otherwise base64.
type Body struct {
	Text   *string `json:"body,omitempty"`
	Base64 []byte  `json:"body_base64,omitempty"`
}

// BodyOf chooses the form for some bytes.
func BodyOf(data []byte) Body {
	if utf8.Valid(data) {
		return Body{Text: new(string(data))}
	}
	return Body{Base64: data}
}

// Bytes returns the content, whichever form it has.
func (b Body) Bytes() []byte {
	if b.Text != nil {
		return []byte(*b.Text)
	}
	return b.Base64
}

// Incoming is a message in the inbox.
type Incoming struct {
	Pos          uint64    `json:"pos"`
	ID           string    `json:"id"`
	Cursor       string    `json:"cursor"`
	From         string    `json:"from"`
	Device       string    `json:"device,omitempty"` // that it was written on, unless that is its sender's first
	To           string    `json:"to,omitempty"`     // only in a conversation, for what the user has sent from another device
	Sent         time.Time `json:"sent"`
	Size         int       `json:"size"`
	Expires      time.Time `json:"expires,omitzero"`
	Late         bool      `json:"late,omitempty"`
	OrderUnknown bool      `json:"order_unknown,omitempty"`
	MayRepeat    bool      `json:"may_repeat,omitempty"`
	BeforeCall   bool      `json:"before_call,omitempty"`
	Unreadable   string    `json:"unreadable,omitempty"` // kept, dropped, garbled or incomplete
	KeyChanged   bool      `json:"key_changed,omitempty"`

	Received    time.Time `json:"received,omitzero"`
	Written     time.Time `json:"written,omitzero"`
	DisplayName string    `json:"display_name,omitempty"`
	DeskName    string    `json:"desk_name,omitempty"`
	TeamState   string    `json:"team_state,omitempty"`
	Unlisted    bool      `json:"unlisted,omitempty"`

	Nearby        bool      `json:"nearby,omitempty"`
	CardConfirmed time.Time `json:"card_confirmed,omitzero"`

	RollCall RollCallMark `json:"rollcall,omitzero"`
	Content
	Body
}

// incoming leaves out a body that is larger than maxBody.
func incoming(m device.Incoming, maxBody uint64) Incoming {
	in := Incoming{Pos: m.Pos, ID: m.ID, Cursor: m.Cursor, From: m.From, Sent: m.Sent.UTC(), Size: len(m.Body), Expires: m.Expires.UTC(), Late: m.Late, KeyChanged: m.KeyChanged, Unreadable: m.Unreadable.String()}
	in.Device, in.To, in.Written = m.Device, m.To, m.Written.UTC()
	in.OrderUnknown, in.MayRepeat, in.BeforeCall = m.OrderUnknown, m.MayRepeat, m.BeforeCall
	in.DeskName, in.Nearby, in.CardConfirmed = m.DeskName, m.Nearby, m.CardConfirmed.UTC()
	in.Received, in.DisplayName, in.Content = m.Received.UTC(), m.DisplayName, content(cmp.Or(m.To, m.From), m.Team, m.Order, m.ReplyTo, m.Location)
	in.Attachments, in.RollCall = attachments(m.Attachments), RollCallMark(m.RollCall)
	if m.Team != "" {
		in.TeamState, in.Unlisted = m.TeamState.String(), m.Unlisted
	}
	if m.Unreadable == device.Readable && uint64(len(m.Body)) <= maxBody {
		in.Body = BodyOf(m.Body)
	}
	return in
}

// Outgoing is a message in the outbox, or one recipient's refusal.
type Outgoing struct {
	Pos    uint64    `json:"pos,omitempty"`
	ID     string    `json:"id,omitempty"`
	To     string    `json:"to"`
	State  string    `json:"state"` // queued, saved, delivered, cancelled, abandoned or Refused
	Sent   time.Time `json:"sent,omitzero"`
	Size   int       `json:"size"`
	Relays []string  `json:"relays,omitempty"`
	Reason string    `json:"reason,omitempty"` // why it waits, or was refused
	Code   string    `json:"code,omitempty"`   // of a refusal, or CodeTimeout

	Where Whereabouts `json:"where,omitzero"`

	ExpiresIn  string    `json:"expires_in,omitempty"`
	Expires    time.Time `json:"expires,omitzero"`
	Unreadable string    `json:"unreadable,omitempty"` // kept, dropped or garbled, by its recipient
	Automatic  bool      `json:"automatic,omitempty"`
	KeyChanged bool      `json:"key_changed,omitempty"` // of its recipient; only in the answer to a send
	Erased     bool      `json:"erased,omitempty"`      // it is on its way all the same, was given up, or answers a repeat
	OldReason  bool      `json:"old_reason,omitempty"`  // it is from an earlier run
	NoDevice   bool      `json:"no_device,omitempty"`   // it waits until a device holds its recipient's name
	Unsaved    bool      `json:"unsaved,omitempty"`     // it is delivered, but not yet saved for each of her other devices
	Post       string    `json:"post,omitempty"`
	Copies     []Copy    `json:"copies,omitempty"`
	CopyOf     uint64    `json:"copy_of,omitempty"` // the position of the message that this is one device's copy of
	Content
	Body // only in a conversation
}

// Refused is the state of a recipient for whom nothing was stored.
const Refused = "refused"

func outgoing(o device.Outgoing) Outgoing {
	sent := Outgoing{
		Pos: o.Pos, ID: o.ID, To: o.To, State: o.State.String(), Sent: o.Sent.UTC(), Size: o.Size, Relays: o.Relays, Reason: o.Reason,
		Unreadable: o.Unreadable.String(), Automatic: o.Automatic, ExpiresIn: seconds(o.ExpiresIn), Expires: o.Expires.UTC(),
		Erased: o.Erased, OldReason: o.OldReason, NoDevice: o.NoDevice, Post: o.Post, Content: content(o.To, o.Team, o.Order, o.ReplyTo, o.Location),
	}
	sent.Copies, sent.CopyOf, sent.Unsaved = mapped(o.Copies, copyOf), o.CopyOf, o.Unsaved
	sent.Attachments, sent.Where = attachments(o.Attachments), WhereaboutsOf(o.Where)
	return sent
}

// Gap is mail that a restored device lacks.
type Gap struct {
	From   string    `json:"from"`
	After  uint64    `json:"after"`
	At     time.Time `json:"at"`
	Unsure bool      `json:"unsure,omitempty"`
}

func gap(g device.Gap) Gap {
	return Gap{From: g.From, After: g.After, At: g.At.UTC(), Unsure: g.Unsure}
}

// Status describes the device.
type Status struct {
	Name          string          `json:"name"`
	Address       string          `json:"address"` // that others write to
	Devices       []PersonsDevice `json:"devices,omitempty"`
	Duty          []string        `json:"duty,omitempty"`
	OnDuty        bool            `json:"on_duty,omitempty"`
	Directory     string          `json:"directory,omitempty"`
	Key           string          `json:"key"`
	Network       string          `json:"network"`
	Version       uint64          `json:"version"`
	Expires       time.Time       `json:"expires"`
	CanSend       bool            `json:"can_send"`
	Mismatch      bool            `json:"mismatch,omitempty"` // the relays speak no version that it does
	Release       string          `json:"release"`            // of the program; those up to 4.0.0 leave it out
	Protocol      int             `json:"protocol"`           // the newest version that the program speaks
	Format        int             `json:"format"`             // of the folder; releases up to 3.0.0 leave it out
	Cause         string          `json:"cause,omitempty"`
	Cell          string          `json:"cell"`
	Connected     []string        `json:"connected"`
	Expired       bool            `json:"expired"`
	CutOff        bool            `json:"cut_off"`
	Checking      bool            `json:"checking,omitempty"` // which devices some recipient has
	CatchingUp    bool            `json:"catching_up,omitempty"`
	HomeDown      bool            `json:"home_down,omitempty"`
	Behind        bool            `json:"behind,omitempty"` // it was to catch up, and texts may still wait at the relays
	CellsDown     []string        `json:"cells_down,omitempty"`
	ClockWrong    bool            `json:"clock_wrong"`
	ClockOffsetMS int64           `json:"clock_offset_ms"`
	Revoked       bool            `json:"revoked"`
	Alarm         bool            `json:"alarm"`
	Restored      bool            `json:"restored"`
	Copied        bool            `json:"copied"`
	Unsaved       int             `json:"unsaved"`
	Undelivered   int             `json:"undelivered"`
	InboxPos      uint64          `json:"inbox_pos"`
	OutboxPos     uint64          `json:"outbox_pos"`
	Protection    string          `json:"protection"`       // none, passphrase or key
	Lending       Lending         `json:"lending,omitzero"` // not in events, since it changes with every byte
	RoomWanted    int64           `json:"room_wanted,omitempty"`
	Damage        Damage          `json:"damage,omitzero"`
	Camp          Camp            `json:"camp,omitzero"`
	Pouches       Pouches         `json:"pouches,omitzero"`
	Warning       string          `json:"warning,omitempty"`
	Ways
}

// Damage is what a device has lately found wrong with its store.
type Damage struct {
	At    time.Time `json:"at"`
	Inbox []uint64  `json:"inbox,omitempty"` // the positions of the messages that it cost
	Other bool      `json:"other,omitempty"`
}

// IsZero reports that there has been none.
func (d Damage) IsZero() bool { return d.At.IsZero() }

// Expired is a message that has been erased because its time was up.
type Expired struct {
	Box  string `json:"box"` // inbox or outbox
	Pos  uint64 `json:"pos"`
	Peer string `json:"peer"`
}

func expired(e device.Event) Expired {
	if e.Incoming.Pos != 0 {
		return Expired{"inbox", e.Incoming.Pos, e.Incoming.From}
	}
	return Expired{"outbox", e.Outgoing.Pos, e.Outgoing.To}
}

// StatusOf is the JSON form of a device's status.
func StatusOf(s device.Status) Status {
	return Status{
		Name: s.Name, Address: s.Address, Devices: mapped(s.Devices, personsDevice), Duty: s.Duty, OnDuty: s.Seat, Directory: s.Directory,
		Key: s.Key, Network: s.Network, Version: s.Version, Expires: s.Expires.UTC(), CanSend: s.CanSend,
		Cell: s.Cell, Connected: append([]string{}, s.Connected...), Expired: s.Expired, CutOff: s.CutOff, Ways: waysOf(s.Ways),
		ClockWrong: s.ClockWrong, ClockOffsetMS: s.ClockOffset.Milliseconds(), Revoked: s.Revoked, Alarm: s.Alarm,
		Unsaved: s.Unsaved, Undelivered: s.Undelivered, InboxPos: s.InboxPos, OutboxPos: s.OutboxPos, Camp: Camp(s.Camp), Pouches: Pouches(s.Pouches),
		Protection: s.Protection, RoomWanted: s.RoomWanted, Damage: Damage{s.Damage.At.UTC(), s.Damage.Inbox, s.Damage.Other},
		Checking: s.Checking, CatchingUp: s.CatchingUp, HomeDown: s.HomeDown, CellsDown: s.CellsDown,
		Restored: s.Restored, Copied: s.Copied, Cause: s.Cause, Warning: device.Warning(s, time.Now()), Release: wire.Release, Protocol: wire.NewestProtocol, Format: rows.Format, Mismatch: s.Mismatch,
	}
}

// Event is one line of the event stream. The field that Event names is set.
type Event struct {
	Event    string    `json:"event"`
	Status   *Status   `json:"status,omitempty"`
	Incoming *Incoming `json:"incoming,omitempty"`
	Outgoing *Outgoing `json:"outgoing,omitempty"`
	Gap      *Gap      `json:"gap,omitempty"`
	Expired  *Expired  `json:"expired,omitempty"`

	Conversation *Conversation `json:"conversation,omitempty"`
	Removed      []uint64      `json:"removed,omitempty"` // the orders of the messages that it has lost
	Team         *Team         `json:"team,omitempty"`
	RollCall     *RollCall     `json:"rollcall,omitempty"`
}

// Alert is one body for many recipients.
type Alert struct {
	To []string `json:"to"`
	Body
}
