package device

import (
	"context"
	"errors"
	"time"
)

// ErrKeyChanged is the error of Unsent.SendChecked for a message that would go to a new device.
var ErrKeyChanged = errors.New("this would go to a new key, which is mostly a new phone, but could be someone else")

// keyWait is the most that a link which has died unnoticed holds up a look at a conversation's keys.
const keyWait = 10 * time.Second

// Check is Find, after asking the relays whether a name in the conversation has passed to another device. The device otherwise
// learns that only by writing to it. If no relays answer within ten seconds, Check returns what was known before.
func (c Conversations) Check(ctx context.Context, id string) (Conversation, error) {
	found, err := c.Find(id)
	if err != nil || c.d.offline {
		return found, err
	}
	names := []string{found.ID}
	if found.Team.ID != "" {
		names = nil
		for _, member := range found.Team.Members {
			names = append(names, member.Name)
		}
	}
	starting, cancel := context.WithDeadline(ctx, c.d.opened.Add(firstContact))
	defer cancel()
	c.d.WaitStatus(starting, func(s Status) bool { return len(s.Connected) > 0 })
	if status, err := c.d.Status(); err != nil || len(status.Connected) == 0 {
		return found, err
	}
	ctx, cancel = context.WithTimeout(ctx, keyWait)
	defer cancel()
	c.d.await(ctx, func(done func(error)) {
		c.d.core.RefreshKeys(names, func() bool { return ctx.Err() == nil }, func() { done(nil) })
	})
	return c.Find(id)
}

// SendChecked is Send for a message whose writer has not been warned of a new key. After a Check, it refuses the message with
// ErrKeyChanged if its recipient's key is not confirmed. For a team it does so if the post would not be protected.
func (u Unsent) SendChecked(ctx context.Context, conversation, key string) (Outgoing, error) {
	now, err := u.d.Conversations().Check(ctx, conversation)
	if err != nil {
		return Outgoing{}, err
	}
	if !now.KeyChanged && (now.Team.ID == "" || now.Protected.Sending) {
		return u.Send(ctx, conversation, key)
	}
	err = u.write(ctx, conversation, func(id string) error {
		if _, found := u.d.core.Unsent().Find(id, key); !found {
			return ErrNoUnsent
		}
		u.d.core.Unsent().NoteRefusal(id, key, ErrKeyChanged.Error())
		return nil
	})
	if err == nil {
		err = ErrKeyChanged
	}
	return Outgoing{}, err
}
