package mobile

import (
	"strings"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
)

// Incoming is a message in the inbox.
type Incoming struct {
	Pos        int64
	MessageID  string // the same at both ends
	Cursor     string // to store once it is handled; see Resume
	From       string
	Device     string // that it was written on, unless that is its sender's first
	To         string // only in a conversation, for what the user has sent from another of her devices
	Sent       int64  // by the sender's clock
	Body       []byte
	Expires    int64  // when it is erased, or 0 for never
	Late       bool   // it was sent before a message that is ahead of it
	KeyChanged bool   // it is the first from this key, and the name had another before
	Unreadable string // "kept", "dropped", "garbled" or "incomplete" if this version cannot read it; it then has no body

	OrderUnknown bool // mail that was sent before it may be missing, or may yet come
	MayRepeat    bool // the device may have shown it before it was restored
	BeforeCall   bool // its sender wrote it before a call for help that has already rung

	Received    int64         // by this device's clock; 0 for what the first release stored
	DisplayName string        // of its sender; a colleague may have chosen it, so show it only beside From
	DeskName    string        // the same if the desk signed it, and otherwise empty
	TeamID      string        // of the team that it was posted to
	TeamState   string        // of that team
	Unlisted    bool          // its sender is not on that team's list
	ReplyTo     string        // the id of the message that it answers
	Location    *Location     // or nil
	RollCallID  string        // of the roll call that it is part of
	RollCall    *RollCallMark // or nil

	Nearby        bool  // it came straight from a member of the camp
	CardConfirmed int64 // when relays had then last confirmed its sender, or 0 for never

	Attachments int64 // how many; see AttachmentAt
	attachments []device.Attachment
}

func incoming(m device.Incoming) *Incoming {
	return &Incoming{
		Pos: int64(m.Pos), MessageID: m.ID, Cursor: m.Cursor, From: m.From, Device: m.Device, To: m.To, Sent: m.Sent.UnixMilli(), Body: m.Body,
		Expires: millis(m.Expires), Late: m.Late, KeyChanged: m.KeyChanged, Unreadable: m.Unreadable.String(),
		OrderUnknown: m.OrderUnknown, MayRepeat: m.MayRepeat, BeforeCall: m.BeforeCall,
		Received: millis(m.Received), DisplayName: m.DisplayName, DeskName: m.DeskName, TeamID: m.Team, TeamState: m.TeamState.String(), Unlisted: m.Unlisted,
		ReplyTo: m.ReplyTo, Location: (*Location)(m.Location), RollCallID: m.RollCall.ID, Nearby: m.Nearby, CardConfirmed: millis(m.CardConfirmed),
		Attachments: int64(len(m.Attachments)), attachments: m.Attachments, RollCall: rollCallMark(m.RollCall),
	}
}

func millis(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return t.UnixMilli()
}

// Outgoing is a message in the outbox.
type Outgoing struct {
	Pos        int64
	MessageID  string
	To         string
	State      string // queued, saved, delivered, cancelled or abandoned
	Sent       int64
	Size       int64
	Reason     string // why it waits or was not read, if that is known
	Unreadable string // "kept", "dropped" or "garbled" if its recipient cannot read it
	NoDevice   bool   // it waits until a device holds its recipient's name
	Expires    int64  // when it is erased; 0 for never, and until it or another message of its post is delivered
	Erased     bool   // it was deleted or has expired, and is still on its way or was given up
	Automatic  bool   // the device wrote it: a team's list, or a report to the recipient's program

	Place      string // "recipient", "courier", "relays" or "two_relays" if it is queued, and has gone there
	PlaceSince int64

	TeamID   string    // of the team that it was posted to
	PostID   string    // that it shares with the other messages of one send to a team or a list
	ReplyTo  string    // the id of the message that it answers
	Location *Location // or nil
	Code     string    // of a refusal, in the answer to SendToList

	DeviceCopies int64 // how many, if either end has several devices; see DeviceCopyAt
	CopyOf       int64 // the position of the message that this is one device's copy of, or 0
	copies       []device.Copy

	Attachments int64 // how many; see AttachmentAt
	attachments []device.Attachment
}

func outgoing(o device.Outgoing, err error) (*Outgoing, error) {
	if err != nil {
		return nil, err
	}
	return &Outgoing{
		Pos: int64(o.Pos), MessageID: o.ID, To: o.To, State: o.State.String(),
		Sent: o.Sent.UnixMilli(), Size: int64(o.Size), Reason: o.Reason, NoDevice: o.NoDevice,
		Unreadable: o.Unreadable.String(), Automatic: o.Automatic, Expires: millis(o.Expires), Erased: o.Erased,
		Place: localapi.WhereaboutsOf(o.Where).Place, PlaceSince: millis(o.Where.Since),
		DeviceCopies: int64(len(o.Copies)), CopyOf: int64(o.CopyOf), copies: o.Copies,
		TeamID: o.Team, PostID: o.Post, ReplyTo: o.ReplyTo, Location: (*Location)(o.Location),
		Attachments: int64(len(o.Attachments)), attachments: o.Attachments,
	}, nil
}

// A Gap is mail that reached this device before it was restored from a backup.
type Gap struct {
	From   string
	After  int64 // the position in the inbox
	At     int64
	Unsure bool // mail may be missing, and nobody is left who knows
}

// Status describes a device.
type Status struct {
	Name, Network, Cell      string
	Key                      string      // the id of its key, for contacts and operators to compare
	Address                  string      // that others write to; it differs from Name on a further device
	Duty                     string      // the addresses that her calls for help go to, with spaces between them; show a help button if there are any
	OnDuty                   bool        // this device is a dispatcher's
	Directory                string      // the address that FindColleagues asks; offer that only if there is one
	Devices                  *DeviceList // the user's
	Version, Expires         int64
	CanSend, Expired, CutOff bool
	Restored, Copied         bool   // its folder went back, or runs on another machine too
	HomeDown                 bool   // its own cell is down, so mail reaches it only from senders who are connected
	Connected                string // names of relays, separated by spaces
	Way                      string // to them: direct, bridge or lender; empty while there is none
	BridgesBlocked           bool   // it has tried all its bridges in vain
	BridgesCautious          bool   // it uses only its bridges because it was restored; see Device.AllowDirect
	Unsaved, Undelivered     int64
	InboxPos, OutboxPos      int64
	InCamp                   bool
	CampMembers              int64  // the others that it hears
	Protection               string // of its folder: none, passphrase or key
	Warning                  string // for a banner; empty if all is well
}

func status(s device.Status, err error) (*Status, error) {
	if err != nil {
		return nil, err
	}
	return &Status{
		Name: s.Name, Address: s.Address, Devices: deviceList(s.Devices), Duty: strings.Join(s.Duty, " "), OnDuty: s.Seat, Directory: s.Directory,
		Key: s.Key, Network: s.Network, Cell: s.Cell, Version: int64(s.Version), Expires: s.Expires.UnixMilli(),
		CanSend: s.CanSend, Expired: s.Expired, CutOff: s.CutOff, HomeDown: s.HomeDown, Connected: strings.Join(s.Connected, " "),
		Way: string(s.Ways.Way.Kind), BridgesBlocked: s.Ways.Blocked, BridgesCautious: s.Ways.Cautious,
		Unsaved: int64(s.Unsaved), Undelivered: int64(s.Undelivered), InboxPos: int64(s.InboxPos), OutboxPos: int64(s.OutboxPos),
		InCamp: s.Camp.Joined, CampMembers: int64(s.Camp.Members),
		Restored: s.Restored, Copied: s.Copied, Protection: s.Protection, Warning: device.Warning(s, time.Now()),
	}, nil
}
