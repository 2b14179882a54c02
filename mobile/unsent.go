package mobile

import (
	"context"
	"math"

	"tideline.example/driftwood/device"
)

// An UnsentMessage is one that its user has finished, and that has not been sent.
type UnsentMessage struct {
	Key       string
	Text      string
	ReplyTo   string
	Location  *Location
	Files     int64  // how many it has
	WrittenMs int64  // in Unix time
	Reason    string // why it was not sent, if that is known
}

func unsentMessage(m device.UnsentMessage) *UnsentMessage {
	return &UnsentMessage{
		Key: m.Terms.Key, Text: m.Text, ReplyTo: m.Terms.ReplyTo, Location: (*Location)(m.Terms.Location),
		Files: int64(len(m.Terms.Attachments)), WrittenMs: m.Written.UnixMilli(), Reason: m.Refusal,
	}
}

// An UnsentList is a conversation's unsent messages, the oldest first.
type UnsentList struct{ items []*UnsentMessage }

// Len is how many there are.
func (l *UnsentList) Len() int64 { return int64(len(l.items)) }

// At returns one, from 0, or nil past the last.
func (l *UnsentList) At(index int64) *UnsentMessage { return at(l.items, index) }

// Unsent is the messages that wait for their user's word. Give each to Keep as soon as the user has finished it, and
// then call Send. If that is refused, or the app dies first, the device keeps the message, and never sends it unasked.
type Unsent struct{ device device.Unsent }

// Unsent returns the calls about unsent messages.
func (d *Device) Unsent() *Unsent { return &Unsent{d.device.Unsent()} }

// Keep stores a message with its files, whatever the roster's state. It needs a Key. A repeat changes nothing.
func (u *Unsent) Keep(conversationID string, c *Composition) error {
	return u.device.Keep(context.Background(), conversationID, device.UnsentMessage{Text: string(c.Body), Terms: c.terms()})
}

// List returns those of one conversation.
func (u *Unsent) List(conversationID string) (*UnsentList, error) {
	items, err := take(u.device.List(conversationID), math.MaxInt64, unsentMessage)
	return &UnsentList{items}, err
}

// Send moves a message to the outbox. For a team it returns the first member's message.
func (u *Unsent) Send(conversationID, key string) (*Outgoing, error) {
	return outgoing(u.device.Send(context.Background(), conversationID, key))
}

// Delete erases a message and its files.
func (u *Unsent) Delete(conversationID, key string) error {
	return u.device.Delete(context.Background(), conversationID, key)
}
