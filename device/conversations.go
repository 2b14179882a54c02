package device

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/index"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/roster"
)

type (
	// Conversation is the mail with one name or in one team: its ID, which is that name or the team's id;
	// its Order in the list; a person's DisplayName and KeyChanged, or the Team; how many messages are
	// Unread, and the Order of the last that is Read; the Last message; the Draft; how many messages
	// are Unsent; the Timer, with the SharedTimer and who set that, TimerBy; and which ways it is Protected.
	Conversation = report.Conversation
	// Secrecy says whether Sending and Receiving have forward secrecy yet. If not, sending waits for a second
	// message to be delivered or, once the device has Asked, for the other phone. On an upgraded device, receiving
	// is protected NotBefore a time.
	Secrecy = report.Secrecy
	// Message is an entry of a Conversation, with an Order that rises as messages come and go. It has
	// an Incoming or an Outgoing, whichever has a Pos, and its Body. One that this device sent to a team
	// has the tally of its Post, and a reply has a Quote if the conversation still has what it answers.
	Message = report.Message
	// Draft is the Text that the user has begun, the id of the message that it is a ReplyTo, and how many
	// of its parts, such as files, are Unkept by the device.
	Draft = report.Draft
)

// Errors for what a caller has given.
var (
	ErrBadID        = report.ErrBadID
	ErrLongDraft    = report.ErrLongDraft
	ErrDraftChanged = report.ErrDraftChanged
)

// MaxDraft is the size of the largest draft, in bytes.
const MaxDraft = report.MaxDraft

// Conversations is a device's mail as a messenger shows it. Lists run from the newest, and go on below
// an Order, where 0 stands for the top. An error is the last thing that they yield.
type Conversations struct{ d *Device }

// Conversations returns the calls about conversations.
func (d *Device) Conversations() Conversations { return Conversations{d} }

// ConversationID returns the id that a person meant by a name or a team's id, or says what is wrong with it.
func ConversationID(typed string) (string, error) {
	if id, isTeam := team.ParseID(team.Name(typed)); isTeam {
		return id.String(), cmp.Or(team.CheckName(id.Name), roster.CheckName(id.Founder))
	}
	return text.Name(typed), roster.CheckName(text.Name(typed))
}

// storedID is ConversationID, as this device has it spelled.
func (c Conversations) storedID(typed string) (string, error) {
	id, err := ConversationID(typed)
	teamID, isTeam := team.ParseID(id)
	if _, slot := address.Split(id); err == nil && !isTeam && slot > 1 { // an earlier release may have begun one under a further device's name
		return read(c.d, func() string {
			if c.d.core.Index().Conversation(id).Order != 0 {
				return id
			}
			return c.d.core.AddressOf(id)
		})
	}
	if err != nil || !isTeam {
		return id, err
	}
	return read(c.d, func() string { return c.d.core.Teams().Spelled(teamID).String() })
}

// How many entries are read in one turn of the loop.
const conversationsAtOnce, messagesAtOnce = 16, 32

// paged yields each page that next reads on the loop, until one is empty.
func paged[T any](d *Device, next func() []T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for {
			page, err := read(d, next)
			if err != nil {
				yield(*new(T), err)
			}
			for _, item := range page {
				if !yield(item, nil) {
					return
				}
			}
			if len(page) == 0 {
				return
			}
		}
	}
}

func failing[T any](err error) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) { yield(*new(T), err) }
}

// List yields the conversations, and can be read once. Several may have one Order, so a page should not
// end between those.
func (c Conversations) List(before uint64) iter.Seq2[Conversation, error] {
	return paged(c.d, func() (page []Conversation) {
		for _, id := range c.d.core.Index().List(before, conversationsAtOnce) {
			page = append(page, c.d.core.Conversation(id))
			before = page[len(page)-1].Order
		}
		return page
	})
}

// Find returns one. Its Order is 0 if it is not in the list.
func (c Conversations) Find(id string) (Conversation, error) {
	id, err := c.storedID(id)
	if err != nil {
		return Conversation{}, err
	}
	return read(c.d, func() Conversation { return c.d.core.Conversation(id) })
}

// Messages yields a conversation, both directions merged, and can be read once. The bodies must not be
// modified.
func (c Conversations) Messages(id string, before uint64) iter.Seq2[Message, error] {
	id, err := c.storedID(id)
	if err != nil {
		return failing[Message](err)
	}
	return paged(c.d, func() []Message {
		page := c.d.core.Index().Messages(id, before, messagesAtOnce)
		if len(page) > 0 {
			before = page[len(page)-1].Order
		}
		return page
	})
}

// Search yields the messages whose text has all of the words in it, whatever their case and accents.
// It looks in one conversation, or in all if id is empty.
func (c Conversations) Search(ctx context.Context, words, id string, before uint64) iter.Seq2[Message, error] {
	return func(yield func(Message, error) bool) {
		search, err := c.search(ctx, words, id)
		if err != nil {
			yield(Message{}, err)
			return
		}
		paged(c.d, func() []Message { return search.Next(before, messagesAtOnce) })(yield)
	}
}

func (c Conversations) search(ctx context.Context, words, id string) (search *index.Search, err error) {
	if id != "" {
		id, err = c.storedID(id)
	}
	if id != "" && err == nil {
		mistaken, stopped := read(c.d, func() error { return c.mistakenTeam(id) })
		err = cmp.Or(stopped, mistaken)
	}
	search = c.d.core.Index().Search(words, id)
	for done := false; !done && err == nil; {
		done, err = read(c.d, search.Step)
		err = cmp.Or(err, ctx.Err())
	}
	return search, err
}

// mistakenTeam is an error if an id is no conversation's, and is the name of a team.
func (c Conversations) mistakenTeam(id string) error {
	if found, err := c.d.core.Teams().Find(id); err == nil && found.ID != id && c.d.core.Conversation(id).Order == 0 {
		return fmt.Errorf("there is no conversation with %s, and the team's id is %s: %w", id, found.ID, ErrNoMessage)
	}
	return nil
}

// write changes a conversation, and returns it once that is on disk.
func (c Conversations) write(ctx context.Context, id string, write func(x *index.Index, id string) error) (Conversation, error) {
	id, err := c.storedID(id)
	if err != nil {
		return Conversation{}, err
	}
	return change(ctx, c.d, func() (Conversation, error) {
		err := write(c.d.core.Index(), id)
		return c.d.core.Conversation(id), err
	})
}

// MarkRead moves the read mark up to the message with an Order, and never back.
func (c Conversations) MarkRead(ctx context.Context, id string, through uint64) (Conversation, error) {
	return c.write(ctx, id, func(x *index.Index, id string) error {
		x.MarkRead(id, through)
		return nil
	})
}

// SetDraft stores a draft, or erases it if it is empty. Sending a message leaves it as it is, unless it has
// the draft's Key or EndsDraft names it.
func (c Conversations) SetDraft(ctx context.Context, id string, draft Draft) (Conversation, error) {
	return c.ReplaceDraft(ctx, id, "", draft)
}

// ReplaceDraft is SetDraft for a text that was made from the draft with a Tag, unless that is empty. If the
// conversation has another by now, it fails with ErrDraftChanged, since it would undo another window's work.
// It also replaces a draft with one of some keys: those of the window's own writes that have had no answer.
func (c Conversations) ReplaceDraft(ctx context.Context, id, tag string, draft Draft, ownKeys ...string) (Conversation, error) {
	changed, err := c.write(ctx, id, func(x *index.Index, id string) error {
		present := x.Conversation(id).Draft
		isOwn := present.Key != "" && slices.Contains(ownKeys, present.Key)
		if tag != "" && tag != present.Tag() && !isOwn {
			return ErrDraftChanged
		}
		return x.SetDraft(id, draft)
	})
	if err == nil && draft.Empty() {
		err = c.d.scrub()
	}
	return changed, err
}

// SetTimer has the messages that are written from now on disappear so long after their delivery, in both directions, or ends
// that with 0. Either of two people may set it, and a team's managers. Another member's timer covers only what she posts, and
// cannot be longer than the team's. A roll call's messages have no timer.
func (c Conversations) SetTimer(ctx context.Context, id string, timer time.Duration) (Conversation, error) {
	return c.write(ctx, id, func(_ *index.Index, id string) error {
		if err := c.mistakenTeam(id); err != nil {
			return err
		}
		return c.d.core.SetTimer(id, timer)
	})
}

// Delete erases a conversation's draft and messages, sent or not, as far as DeleteSent can. Its timer stays.
// If there was nothing to erase, the error is ErrNoMessage.
func (c Conversations) Delete(ctx context.Context, id string) error {
	var inbox, outbox []uint64
	_, err := c.write(ctx, id, func(x *index.Index, id string) error {
		inbox, outbox = x.Positions(id)
		if found := x.Conversation(id); len(inbox)+len(outbox) == 0 && found.Order == 0 && !x.Wrote(id) {
			return cmp.Or(c.mistakenTeam(id), fmt.Errorf("there is no conversation with %s: %w", id, ErrNoMessage))
		}
		for _, key := range c.d.core.Unsent().Keys(id) {
			c.d.core.Unsent().Remove(id, key)
		}
		x.Disown(id)
		x.Tidy(id)
		return nil
	})
	if err == nil {
		err = unlessGone(c.d.Delete(ctx, inbox...))
	}
	if err == nil {
		_, err = c.write(ctx, id, func(x *index.Index, id string) error { x.ForgetLost(id); return nil })
	}
	if err == nil {
		err = unlessGone(c.d.DeleteSent(ctx, append(outbox, c.deliveredNotices(id)...)...))
	}
	return err
}

// deliveredNotices lists what the device has itself written to an address. Release 5.0.0 kept the repeats of a call for help among those.
func (c Conversations) deliveredNotices(of string) (positions []uint64) {
	for slot := 1; slot <= address.Slots; slot++ {
		for sent, err := range c.d.Sent(Filter{To: address.Name(of, slot)}, 0) {
			if err == nil && sent.Automatic && sent.State == Delivered {
				positions = append(positions, sent.Pos)
			}
		}
	}
	return positions
}
