package mobile

import (
	"context"
	"errors"
	"time"

	"tideline.example/driftwood/device"
)

// A Conversation is the mail with one name, or in one team.
type Conversation struct {
	ConversationID string // the name, or the team's id
	Order          int64  // its place in the list; 0 if it is not there
	DisplayName    string
	DeskName       string // the same if the desk signed it, and otherwise empty
	KeyChanged     bool
	Request        bool  // it is a stranger's: show it apart, and in silence
	Blocked        bool  // likewise
	Team           *Team // nil if it is with a person
	Unread         int64
	Read           int64    // the Order of the last message that has been read
	Last           *Message // or nil
	Draft          string
	DraftReplyTo   string
	Unsent         int64  // how many messages wait for their user's word
	TimerMs        int64  // after which what the user writes here expires, or 0
	SharedTimerMs  int64  // the same for everybody's messages
	TimerBy        string // who last set or ended that

	SendingProtected    bool  // the next message from this device will have forward secrecy
	ReceivingProtected  bool  // the last one that came had it
	ProtectionAsked     bool  // sending waits for the other phone, and not for a second message
	ProtectionNotBefore int64 // in Unix milliseconds: when an upgraded device can first receive so; or 0
}

func conversation(c device.Conversation) *Conversation {
	shown := &Conversation{
		ConversationID: c.ID, Order: int64(c.Order), DisplayName: c.DisplayName, DeskName: c.DeskName, KeyChanged: c.KeyChanged,
		Request: c.Request, Blocked: c.Blocked,
		Unread: int64(c.Unread), Read: int64(c.Read), Draft: c.Draft.Text, DraftReplyTo: c.Draft.ReplyTo, TimerMs: c.Timer.Milliseconds(),
		SharedTimerMs: c.SharedTimer.Milliseconds(), TimerBy: c.TimerBy,
		Unsent: int64(c.Unsent), SendingProtected: c.Protected.Sending, ReceivingProtected: c.Protected.Receiving,
		ProtectionAsked: c.Protected.Asked, ProtectionNotBefore: millis(c.Protected.NotBefore),
	}
	shown.Team, _ = team(c.Team, nil)
	if c.Last.Order != 0 {
		shown.Last = message(c.Last)
	}
	return shown
}

// A Message is an entry of a conversation. It has an Incoming or an Outgoing.
type Message struct {
	Order          int64
	ConversationID string
	Incoming       *Incoming
	Outgoing       *Outgoing
	Body           []byte
	Post           *Post         // of one that this device sent to a team
	RollCall       *RollCallMark // or nil

	// These describe what a reply answers, if the conversation still has it.
	QuoteOrder           int64
	QuoteFrom, QuoteText string
	QuoteRollCall        *RollCallMark
}

func message(m device.Message) *Message {
	shown := &Message{
		Order: int64(m.Order), ConversationID: m.Conversation, Body: m.Body,
		QuoteOrder: int64(m.Quote.Order), QuoteFrom: m.Quote.From, QuoteText: m.Quote.Text,
		RollCall: rollCallMark(m.RollCall), QuoteRollCall: rollCallMark(m.Quote.RollCall),
	}
	if m.Incoming.Pos != 0 {
		shown.Incoming = incoming(m.Incoming)
	} else {
		shown.Outgoing, _ = outgoing(m.Outgoing, nil)
	}
	shown.Post, _ = post(m.Post, nil)
	return shown
}

// A ConversationList is a page of them, the newest first.
type ConversationList struct{ items []*Conversation }

// Len is how many there are.
func (l *ConversationList) Len() int64 { return int64(len(l.items)) }

// At returns one, from 0, or nil past the last.
func (l *ConversationList) At(index int64) *Conversation { return at(l.items, index) }

// A MessageList is a page of them, the newest first.
type MessageList struct{ items []*Message }

// Len is how many there are.
func (l *MessageList) Len() int64 { return int64(len(l.items)) }

// At returns one, from 0, or nil past the last.
func (l *MessageList) At(index int64) *Message { return at(l.items, index) }

// Conversations is a device's mail as a messenger shows it. A page starts below an Order: 0 for the first,
// and then that of the last entry so far.
type Conversations struct{ device *device.Device }

// Conversations returns the calls about conversations.
func (d *Device) Conversations() *Conversations { return &Conversations{d.device} }

func order(n int64) uint64 { return uint64(max(n, 0)) }

// List goes past limit only to keep those of one Order together.
func (c *Conversations) List(before, limit int64) (*ConversationList, error) {
	list := new(ConversationList)
	var last uint64
	for found, err := range c.device.Conversations().List(order(before)) {
		if err != nil || list.Len() >= limit && found.Order != last {
			return list, err
		}
		list.items, last = append(list.items, conversation(found)), found.Order
	}
	return list, nil
}

func oneConversation(c device.Conversation, err error) (*Conversation, error) {
	if err != nil {
		return nil, err
	}
	return conversation(c), nil
}

// Find returns one, even if it is empty.
func (c *Conversations) Find(conversationID string) (*Conversation, error) {
	return oneConversation(c.device.Conversations().Find(conversationID))
}

// Messages returns a page of one conversation, both directions merged.
func (c *Conversations) Messages(conversationID string, before, limit int64) (*MessageList, error) {
	items, err := take(c.device.Conversations().Messages(conversationID, order(before)), limit, message)
	return &MessageList{items}, err
}

// Search returns a page of the messages that have all of the words, in one conversation or, if that is
// empty, in all.
func (c *Conversations) Search(words, conversationID string, before, limit int64) (*MessageList, error) {
	items, err := take(c.device.Conversations().Search(context.Background(), words, conversationID, order(before)), limit, message)
	return &MessageList{items}, err
}

// MarkRead moves the read mark up to the message with an Order.
func (c *Conversations) MarkRead(conversationID string, through int64) (*Conversation, error) {
	return oneConversation(c.device.Conversations().MarkRead(context.Background(), conversationID, order(through)))
}

// SetDraft stores a draft, or erases it if both its parts are empty.
func (c *Conversations) SetDraft(conversationID, text, replyTo string) (*Conversation, error) {
	return oneConversation(c.device.Conversations().SetDraft(context.Background(), conversationID, device.Draft{Text: text, ReplyTo: replyTo}))
}

// SetTimer has new messages disappear, in both directions, or ends that with 0. In a team that the user does not manage, it covers only hers.
func (c *Conversations) SetTimer(conversationID string, timerMs int64) (*Conversation, error) {
	return oneConversation(c.device.Conversations().SetTimer(context.Background(), conversationID, time.Duration(timerMs)*time.Millisecond))
}

// Block hides a person's new mail, and erases it after 30 days.
func (c *Conversations) Block(name string) (*Conversation, error) {
	return oneConversation(c.device.Conversations().Block(context.Background(), name))
}

// Accept ends a block, and makes a person's conversation no request.
func (c *Conversations) Accept(name string) (*Conversation, error) {
	return oneConversation(c.device.Conversations().Accept(context.Background(), name))
}

// A ConversationListener is told of changes, one call at a time, on a thread of the library's.
type ConversationListener interface {
	// OnConversation follows a message that is received, sent or deleted, a read mark, a draft, or a
	// change to its team. A Listener hears how far each sent message has come.
	OnConversation(conversation *Conversation)
	// OnRemoved comes ahead of that, for each message that is deleted or has expired.
	OnRemoved(conversationID string, order int64)
	// OnRefresh asks the app to read everything again, since it was so slow that events were dropped.
	OnRefresh()
}

// Listen tells a listener of all that changes from now until Close.
func (c *Conversations) Listen(listener ConversationListener) {
	watch(c.device, listener.OnRefresh, func(e device.Event) {
		for _, removed := range e.Removed {
			listener.OnRemoved(e.Conversation, int64(removed))
		}
		if changed, err := c.Find(e.Conversation); err == nil {
			listener.OnConversation(changed)
		}
	})
}

func watch(d *device.Device, refresh func(), tell func(device.Event)) {
	events := d.Watch(context.Background())
	go func() {
		for d.Err() == nil {
			for e, err := range events {
				if err == nil {
					tell(e)
				} else if errors.Is(err, device.ErrLagged) {
					events = d.Watch(context.Background())
					refresh()
				}
			}
		}
	}()
}
