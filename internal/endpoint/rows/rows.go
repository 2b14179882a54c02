// Package rows lists the tables of a device's store, and holds the formats that sending and
// receiving share. Every other row is declared by the part that owns its table.
package rows

import (
	"encoding/hex"
	"math"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Counts is the last position used in the inbox, the outbox and the list of gaps. They share a row.
type Counts struct {
	store               host.Store
	inbox, outbox, gaps uint64
	skipped             uint64 // positions at the inbox's end that no message has had
	lastSkip            uint64 // the inbox has given out every position above this itself
}

// LoadCounts reads the row, which a new store lacks.
func LoadCounts(store host.Store) *Counts {
	counts := &Counts{store: store}
	record.Get(store, []byte{CountsTable}, counts)
	return counts
}

func (v *Counts) Code(c *wire.Coder) {
	c.Uint(&v.inbox)
	c.Uint(&v.outbox)
	c.Uint(&v.gaps)
	if c.More() {
		c.Uint(&v.skipped)
	}
	if c.More() {
		c.Uint(&v.lastSkip)
	} else {
		v.lastSkip = v.inbox
	}
}

// Inbox is the inbox's last position, which may not be on disk yet.
func (v *Counts) Inbox() uint64 { return v.inbox }

// Outbox is the outbox's last position, which may not be on disk yet.
func (v *Counts) Outbox() uint64 { return v.outbox }

// Gaps is how many gaps have been found.
func (v *Counts) Gaps() uint64 { return v.gaps }

// NextInbox takes and stores the inbox's next position.
func (v *Counts) NextInbox() uint64 {
	v.skipped = 0
	return v.next(&v.inbox)
}

// LastMessage is the position that the inbox last gave to a message.
func (v *Counts) LastMessage() uint64 { return v.inbox - v.skipped }

// MayHaveSkipped reports whether a position of the inbox may be one that a lost store used.
func (v *Counts) MayHaveSkipped(pos uint64) bool { return pos <= v.lastSkip }

// SkipInbox leaves the inbox's positions up to last unused.
func (v *Counts) SkipInbox(last uint64) {
	v.inbox, v.skipped, v.lastSkip = last, last-v.LastMessage(), last
	record.Put(v.store, []byte{CountsTable}, v)
}

// NextOutbox takes and stores the outbox's next position.
func (v *Counts) NextOutbox() uint64 { return v.next(&v.outbox) }

// NextGap takes and stores the next gap's position.
func (v *Counts) NextGap() uint64 { return v.next(&v.gaps) }

func (v *Counts) next(count *uint64) uint64 {
	*count++
	record.Put(v.store, []byte{CountsTable}, v)
	return *count
}

// A Message is a row of the outbox, or with its body a row of the inbox.
type Message struct {
	ID     proof.MessageID // by which the device's own rows name it: the start of LongID, if it has one
	LongID [16]byte        // its letters' id; zero for a message from before release 3
	Peer   string
	SentMs int64
	Size   int
	Last   uint64 // in the outbox: the number of its last letter in the stream
	Body   []byte
	Fields label.Fields

	ExpiresMs int64  // on the clock of package expiry, once all of it is delivered, if its fields give it a life
	Order     uint64 // in its conversation; see package index

	PostID label.PostID // zero unless it is a post to a team; see ShownID

	Skipped uint64 // a bit for each attachment; see Skips

	Shared

	// In the inbox:
	ReceivedMs   int64
	WrittenAt    wire.Date // by the relays' time, or zero; not stored
	Unlisted     bool      // it is a post, and its sender was not on the team's list
	Private      bool      // it is a post to a team that takes none from its sender, so it is shown as her own message
	Fate         label.Fate
	Unparsed     bool // Body is a whole label that did not parse
	Late         bool
	OrderUnknown bool
	SeemsLate    bool // it may have waited in a backup while mail that has been shown was written; not stored
	MayRepeat    bool
	BeforeCall   bool
	KeyChanged   bool
	Nearby       bool // it came straight from its sender, whose card was last confirmed at ConfirmedMs
	ConfirmedMs  int64
	Trail        [8]byte // the running hash of the ids up to this one, for its cursor

	TimerLife time.Duration // that its conversation's timer has given it here, since its sender did not know of that

	// In the outbox:
	Post      proof.MessageID // zero unless it went to a team or a list
	Salt      [8]byte
	Letter    proof.MessageID // by which its recipient reports it if it cannot be opened; zero if that is ID
	Delivered bool
	Cancelled bool
	Lost      bool // it is cancelled because damage has cost some of its letters, or all word of its fate
	// SaltToSend is the salt of its id, until it ends. With it, this row and the text are enough to send it again.
	SaltToSend letter.Salt
	Erased     bool // it was deleted, or it expired, before it had ended; nothing that it says may be shown
	Blank      bool // and nothing of that is left, since no letter will be made of it any more
	// WasSaved marks a lead that has been shown as saved, at the latest when it is queued again.
	WasSaved bool
}

func (m *Message) Code(c *wire.Coder) {
	c.Fixed(m.ID[:])
	c.Name(&m.Peer)
	c.Count(&m.SentMs)
	wire.Int(c, &m.Size, math.MaxInt32)
	c.Uint(&m.Last)
	c.Bytes(&m.Body)
	if c.More() {
		m.Fields.Code(c)
		wire.Int(c, &m.Fate, label.Incomplete)
		c.Flags(&m.Unparsed, &m.Late, &m.Cancelled, &m.KeyChanged, &m.Lost, &m.Delivered, &m.OrderUnknown, &m.MayRepeat, &m.BeforeCall)
		c.Count(&m.ExpiresMs)
	}
	if c.More() {
		c.Uint(&m.Order)
		c.Count(&m.ReceivedMs)
		c.Flags(&m.Unlisted, &m.Private)
		c.Fixed(m.Post[:])
	}
	if c.More() {
		c.Uint(&m.Skipped)
	}
	if c.More() && m.Fields.Has(label.Post) {
		c.Fixed(m.PostID[:])
	}
	salted := m.Salt != [8]byte{}
	if c.More() {
		c.Flags(&salted)
	}
	if salted {
		c.Fixed(m.Salt[:])
	}
	renamed := m.Letter != proof.MessageID{}
	if c.More() {
		c.Flags(&renamed)
	}
	if renamed {
		c.Fixed(m.Letter[:])
	}
	long, trailed, underWay := m.LongID != [16]byte{}, m.Trail != [8]byte{}, m.SaltToSend != letter.Salt{}
	timed, shared := m.TimerLife != 0, !m.Shared.isZero()
	if c.More() {
		c.Flags(&long, &trailed, &m.Nearby, &underWay, &m.Erased, &m.Blank, &timed, &shared, &m.WasSaved)
	}
	if long {
		c.Fixed(m.LongID[:])
	}
	if trailed {
		c.Fixed(m.Trail[:])
	}
	if m.Nearby {
		c.Count(&m.ConfirmedMs)
	}
	if underWay {
		c.Fixed(m.SaltToSend[:])
	}
	if timed {
		label.CodeLife(c, &m.TimerLife)
	}
	if shared {
		m.Shared.code(c)
	}
}

// Life is how long after its delivery a received message is erased, or zero for never.
func (m *Message) Life() time.Duration { return label.Shorter(m.Fields.Life(), m.TimerLife) }

// Kept reports whether the message waits for an upgrade.
func (m *Message) Kept() bool { return m.Fate == label.Kept }

// Hidden reports whether a sent message is left out of its conversation. One that was erased shows there only that it was given up.
func (m *Message) Hidden() bool { return m.Erased && !m.Lost }

// Incoming describes a row of the inbox.
func (m *Message) Incoming(pos uint64) report.Incoming {
	in := report.Incoming{Pos: pos, ID: hex.EncodeToString(m.ShownID()), From: m.Person(), Device: m.device(), To: m.To, Sent: time.UnixMilli(m.SentMs), Late: m.Late}
	in.OrderUnknown, in.MayRepeat, in.BeforeCall = m.OrderUnknown, m.MayRepeat, m.BeforeCall
	in.Expires, in.Received, in.Written = timeOf(m.ExpiresMs), timeOf(m.ReceivedMs), timeOf(m.WrittenMs)
	in.Order, in.Team, in.Unlisted = m.Order, m.team(), m.Unlisted
	if m.Fate == label.Readable {
		in.Body, in.ReplyTo, in.Location = m.Body, m.replyTo(), m.Fields.Location()
	}
	in.Nearby, in.CardConfirmed = m.Nearby, timeOf(m.ConfirmedMs)
	in.Unreadable, in.KeyChanged = report.Unreadable(m.Fate), m.KeyChanged
	return in
}

// Outgoing describes a row of the outbox.
func (m *Message) Outgoing(pos uint64, state report.State) report.Outgoing {
	if m.Lost {
		state = report.Abandoned
	} else if m.Cancelled {
		state = report.Cancelled
	}
	sent := report.Outgoing{
		Pos: pos, ID: hex.EncodeToString(m.ShownID()), To: m.Person(), State: state, Sent: time.UnixMilli(m.SentMs), Size: m.Size,
		Automatic: m.Fields.Automatic(), ExpiresIn: m.Fields.Life(), Expires: timeOf(m.ExpiresMs),
		Order: m.Order, Team: m.team(), Post: m.post(), ReplyTo: m.replyTo(), Location: m.Fields.Location(),
	}
	if sent.Automatic { // it is in no conversation, so no deletion would take it off the list
		sent.Location = nil
	}
	sent.Attachments = m.sentAttachments(state)
	if m.Lead != 0 {
		sent.To, sent.CopyOf = m.Peer, m.Lead
	}
	if ref, isNews := m.Fields.Team(label.TeamNews); isNews {
		sent.Team = ref.String()
	}
	if m.Lost {
		sent.Reason = "you gave it up, or this device's copy was damaged, so no more of it is sent: it may or may not arrive"
	}
	if m.Erased {
		sent.Erased, sent.Reason = true, m.erasedReason(state)
		sent.ExpiresIn, sent.ReplyTo, sent.Location, sent.Attachments = 0, "", nil, nil
	}
	return sent
}

func (m *Message) erasedReason(state report.State) string {
	switch {
	case state == report.Abandoned:
		return "it was erased here before it arrived, so it could not be sent again, and is given up"
	case state >= report.Delivered:
		return ""
	case m.Blank:
		return "erased here"
	}
	return "hidden here, and erased as soon as it has been encrypted for its recipient"
}

// timeOf is zero for zero.
func timeOf(ms int64) time.Time {
	if ms == 0 {
		return time.Time{}
	}
	return time.UnixMilli(ms)
}

// Page visits at most limit rows after a position, up to the last one that is on disk.
func Page(store host.Store, table byte, after, last uint64, limit int, visit func(pos uint64, m *Message)) {
	if after >= last {
		return
	}
	store.Scan([]byte{table}, PositionKey(table, after+1), func(key, value []byte) bool {
		pos := record.Number(key)
		limit--
		if pos > last || limit < 0 {
			return false
		}
		var m Message
		record.Read(value, &m)
		visit(pos, &m)
		return limit > 0
	})
}
