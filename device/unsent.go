package device

import (
	"context"
	"errors"
	"io"
	"iter"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/team"
)

// UnsentMessage is one that its user has finished and the outbox has not taken: its Text; its Terms, whose
// Key names it; how many of its files are still Unkept by the device; when it was Written; and the
// Refusal that ended the last try to send it, if one did. One whose text the disk has lost has TextLost.
type UnsentMessage = report.Unsent

// Errors about unsent messages.
var (
	ErrNoUnsent     = report.ErrNoUnsent
	ErrFilesMissing = report.ErrFilesMissing
	ErrTextLost     = report.ErrTextLost
	ErrNoKey        = errors.New("an unsent message needs a key")
)

// Unsent is the messages that wait for their user's word. An app gives each one to Keep as soon as the user
// has finished it, and then calls Send. If that is refused, or the app dies first, the message stays in its
// conversation until a later Send or a Delete. The device never sends it unasked.
type Unsent struct{ d *Device }

// Unsent returns the calls about unsent messages.
func (d *Device) Unsent() Unsent { return Unsent{d} }

// write changes a conversation's unsent messages, and returns once that is on disk.
func (u Unsent) write(ctx context.Context, conversation string, write func(id string) error) error {
	id, err := u.d.Conversations().storedID(conversation)
	if err != nil {
		return err
	}
	_, err = change(ctx, u.d, func() (any, error) { return nil, write(id) })
	return err
}

// Keep stores a message, whatever the roster's state, and ends its draft as a send does. A repeat changes nothing.
// The error is ErrKeyReused if a message has been sent under its key, or another is kept under it.
func (u Unsent) Keep(ctx context.Context, conversation string, m UnsentMessage) error {
	if m.Terms.Key == "" {
		return ErrNoKey
	}
	return u.write(ctx, conversation, func(id string) error {
		if u.d.core.KeyUsed(m.Terms.Key) {
			return ErrKeyReused
		}
		return u.d.core.Unsent().Keep(id, m)
	})
}

// Complete gives a message all of its Unkept files.
func (u Unsent) Complete(ctx context.Context, conversation, key string, files []File) error {
	return u.write(ctx, conversation, func(id string) error { return u.d.core.Unsent().Complete(id, key, files) })
}

// List yields a conversation's unsent messages, the oldest first, and can be read once. An error is the last
// thing that it yields.
func (u Unsent) List(conversation string) iter.Seq2[UnsentMessage, error] {
	id, err := u.d.Conversations().storedID(conversation)
	if err != nil {
		return failing[UnsentMessage](err)
	}
	keys, err := read(u.d, func() []string { return u.d.core.Unsent().Keys(id) })
	if err != nil {
		return failing[UnsentMessage](err)
	}
	return paged(u.d, func() (page []UnsentMessage) {
		for ; len(keys) > 0 && page == nil; keys = keys[1:] {
			if m, found := u.find(id, keys[0]); found {
				page = append(page, m)
			}
		}
		return page
	})
}

// Find returns one, or ErrNoUnsent.
func (u Unsent) Find(conversation, key string) (m UnsentMessage, err error) {
	id, err := u.d.Conversations().storedID(conversation)
	if err != nil {
		return m, err
	}
	found, err := read(u.d, func() (ok bool) { m, ok = u.find(id, key); return ok })
	if err == nil && !found {
		err = ErrNoUnsent
	}
	return m, err
}

func (u Unsent) find(id, key string) (m UnsentMessage, found bool) {
	m, found = u.d.core.Unsent().Find(id, key)
	m.Started = u.isStarted(id, key)
	if m.Refusal == ErrKeyChanged.Error() && !u.d.hasNewKey(id) { // the user has confirmed that key since
		m.Refusal = ""
	}
	return m, found
}

// Open reads one of a message's files, which are counted from 0.
func (u Unsent) Open(m UnsentMessage, index int) (*io.SectionReader, error) {
	if index < 0 || index >= len(m.Terms.Attachments) {
		return nil, ErrNoAttachment
	}
	return u.d.Attachments().open(func() (label.Attachment, error) { return m.Terms.Attachments[index].Attachment, nil })
}

// Send moves a message to the outbox in one transaction, as SendWith or Teams.Post would store it.
// A message that is refused stays, with its
// Refusal. One that has been sent or deleted gives ErrNoUnsent.
func (u Unsent) Send(ctx context.Context, conversation, key string) (Outgoing, error) {
	id, err := u.d.Conversations().storedID(conversation)
	if err != nil {
		return Outgoing{}, err
	}
	return u.sendAt(ctx, u.join(id), &startedSend{id: id, key: key})
}

func isTeam(conversation string) bool {
	_, is := team.ParseID(conversation)
	return is
}

func (u Unsent) join(id string) *place {
	if isTeam(id) {
		return u.d.line.join()
	}
	return u.d.line.join(id)
}

func (u Unsent) sendAt(ctx context.Context, p *place, s *startedSend) (Outgoing, error) {
	defer p.leave()
	move := func(done func(Outgoing, error)) { u.move(s, done) }
	if isTeam(s.id) {
		return u.d.Teams().withListAt(ctx, p, s.id, false, move)
	}
	return u.d.storeInTurn(ctx, p, move)
}

// move runs on the loop. It relies on the core to store or refuse a message before it returns.
func (u Unsent) move(s *startedSend, done func(Outgoing, error)) {
	id, key, store, send := s.id, s.key, u.d.core.Unsent(), u.d.core.SendWith
	if isTeam(id) {
		send = u.d.core.Teams().Post
	}
	refuse := func(err error) {
		store.NoteRefusal(id, key, err.Error())
		done(Outgoing{}, err)
	}
	m, found := store.Find(id, key)
	switch {
	case !found || s.over:
		u.d.core.Sync(func() { done(Outgoing{}, ErrNoUnsent) }) // an earlier try may not be on disk yet
		return
	case s.resumed && !m.Started: // the folder has proved to be an old copy
		done(Outgoing{}, report.ErrMayHaveLeft)
		return
	case m.TextLost:
		done(Outgoing{}, ErrTextLost)
		return
	case m.Unkept > 0:
		done(Outgoing{}, ErrFilesMissing)
		return
	case s.unknown:
		refuse(ErrUnknownName)
		return
	case s.check && u.d.hasNewKey(id):
		refuse(ErrKeyChanged)
		return
	}
	refused := false
	send(id, []byte(m.Text), m.Terms, func(sent Outgoing, err error) {
		refused = err != nil
		if refused {
			refuse(err)
		} else {
			done(sent, nil)
		}
	})
	if !refused && u.d.core.KeyUsed(key) {
		store.Remove(id, key)
	}
}

// Delete erases a message, and returns once nothing of it can be had from the folder.
func (u Unsent) Delete(ctx context.Context, conversation, key string) error {
	err := u.write(ctx, conversation, func(id string) error {
		if !u.d.core.Unsent().Remove(id, key) {
			return ErrNoUnsent
		}
		return nil
	})
	if err != nil {
		return err
	}
	return u.d.scrub()
}
