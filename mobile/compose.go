package mobile

import (
	"context"
	"errors"
	"iter"
	"strings"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/platform/text"
)

// A Location is a place on WGS 84.
type Location struct {
	Latitude, Longitude float64 // in degrees north and east
	Accuracy            float64 // in metres, or 0 if it is not known
}

// A Composition is a message to be sent. Any field may be left empty.
type Composition struct {
	Body      []byte
	Key       string // makes the send safe to repeat
	ExpiresIn int64  // both ends erase it so many milliseconds after its delivery
	ReplyTo   string // the id of the message that it answers
	Location  *Location
	Files     *Files // to be attached
}

// NewComposition returns one with a text.
func NewComposition(text string) *Composition { return &Composition{Body: []byte(text)} }

func (c *Composition) terms() device.Terms {
	life := min(max(c.ExpiresIn, -1), device.LongestLife.Milliseconds()+1) // beyond the limits, but no overflow
	return device.Terms{Key: c.Key, ExpiresIn: time.Duration(life) * time.Millisecond, ReplyTo: c.ReplyTo, Location: (*device.Location)(c.Location), Attachments: c.Files.list()}
}

// SendTo is Send for a conversation: to a name, or to the team with an id. For a team it returns the
// first member's message.
func (d *Device) SendTo(conversation string, c *Composition) (*Outgoing, error) {
	if strings.Contains(conversation, "@") {
		return outgoing(d.device.Teams().Post(context.Background(), conversation, c.Body, c.terms()))
	}
	return outgoing(d.device.SendCheckedWith(context.Background(), conversation, c.Body, c.terms(), time.Minute))
}

// SendToList sends one message to each of some names, which have spaces between them. A name that is
// refused has the State "refused", and a Code.
func (d *Device) SendToList(names string, c *Composition) (*OutgoingList, error) {
	list := new(OutgoingList)
	for r, err := range d.device.SendToList(context.Background(), strings.Fields(text.Name(names)), c.Body, c.terms(), true, device.Queued) {
		sent, err := outgoing(r.Outgoing, err)
		if err != nil {
			return nil, err
		}
		switch {
		case errors.Is(r.Err, device.ErrUnwritten), errors.Is(r.Err, device.ErrClosed):
			return nil, r.Err // no refusal: the message may well be stored
		case r.Err != nil && r.Pos == 0:
			sent = &Outgoing{To: r.To, State: localapi.Refused, Reason: r.Err.Error()}
		}
		sent.Code = ErrorCode(r.Err)
		list.items = append(list.items, sent)
	}
	return list, nil
}

// An OutgoingList is some sent messages.
type OutgoingList struct{ items []*Outgoing }

// Len is how many there are.
func (l *OutgoingList) Len() int64 { return int64(len(l.items)) }

// At returns one, from 0, or nil past the last.
func (l *OutgoingList) At(index int64) *Outgoing { return at(l.items, index) }

func at[T any](items []*T, index int64) *T {
	if index < 0 || index >= int64(len(items)) {
		return nil
	}
	return items[index]
}

// take converts the first few of a sequence.
func take[From, To any](all iter.Seq2[From, error], limit int64, convert func(From) *To) (some []*To, err error) {
	for item, err := range all {
		if err != nil || int64(len(some)) >= limit {
			return some, err
		}
		some = append(some, convert(item))
	}
	return some, nil
}

// Outbox returns up to limit sent messages above a position. The rest choose, unless they are empty:
// states with commas between them, a recipient, and a post's id, which shows who has that post.
func (d *Device) Outbox(states, to, post string, after, limit int64) (*OutgoingList, error) {
	filter, err := localapi.ParseFilter(states, to, post)
	if err != nil {
		return nil, err
	}
	items, err := take(d.device.Sent(filter, uint64(max(after, 0))), limit, func(o device.Outgoing) *Outgoing {
		sent, _ := outgoing(o, nil)
		return sent
	})
	return &OutgoingList{items}, err
}

// SentBody returns the body of the message at an outbox position.
func (d *Device) SentBody(pos int64) ([]byte, error) { return d.device.SentBody(uint64(pos)) }

// A Post is how far a send to a team or a list has come.
type Post struct {
	PostID                                                     string
	Recipients, Queued, Saved, Delivered, Cancelled, Abandoned int64
}

func post(p device.Post, err error) (*Post, error) {
	if err != nil || p.ID == "" {
		return nil, err
	}
	return &Post{p.ID, int64(p.Recipients), int64(p.Queued), int64(p.Saved), int64(p.Delivered), int64(p.Cancelled), int64(p.Abandoned)}, nil
}

// FindPost returns a post's tally.
func (d *Device) FindPost(postID string) (*Post, error) { return post(d.device.Posts().Find(postID)) }

// CancelPost takes back each of a post's messages that has not left the device.
func (d *Device) CancelPost(postID string) (*Post, error) {
	return post(d.device.Posts().Cancel(context.Background(), postID))
}

// DeletePost is DeleteOutgoing for each of a post's messages.
func (d *Device) DeletePost(postID string) error {
	return d.device.Posts().Delete(context.Background(), postID)
}
