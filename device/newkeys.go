package device

import (
	"context"
	"errors"
	"slices"
	"time"
)

// ErrKeyChanged is why Unsent.Start refuses a message that would go to a new device.
var ErrKeyChanged = errors.New("this would go to a new key, which is mostly a new phone, but could be someone else")

// keyWait is the most that a link which has died unnoticed holds up a look at a conversation's keys.
const keyWait = 10 * time.Second

// Check is Find, after asking the relays whether a name in the conversation has passed to another device. The device otherwise
// learns that only by writing to it. Without their answer in ten seconds, Check returns what was known before, as Unchecked.
func (c Conversations) Check(ctx context.Context, id string) (Conversation, error) {
	found, err := c.Find(id)
	if err != nil {
		return found, err
	}
	names := []string{found.ID}
	if found.Team.ID != "" {
		names = found.Team.Everyone()
	}
	devices, _ := read(c.d, func() (devices []string) {
		for _, name := range names {
			devices = append(devices, c.d.core.DevicesOf(name)...)
		}
		return devices
	})
	fresh := c.d.refreshKeys(ctx, devices)
	found, err = c.Find(id)
	found.Protected.Unchecked = !fresh
	return found, err
}

func (d *Device) refreshKeys(ctx context.Context, names []string) (fresh bool) {
	if d.offline {
		return false
	}
	starting, cancel := context.WithDeadline(ctx, d.opened.Add(firstContact))
	defer cancel()
	d.WaitStatus(starting, func(s Status) bool { return len(s.Connected) > 0 })
	if status, err := d.Status(); err != nil || len(status.Connected) == 0 {
		return false
	}
	ctx, cancel = context.WithTimeout(ctx, keyWait)
	defer cancel()
	err := d.await(ctx, func(done func(error)) {
		d.core.RefreshKeys(names, func() bool { return ctx.Err() == nil }, func(fresh bool) {
			if fresh {
				done(nil)
			} else {
				done(context.DeadlineExceeded)
			}
		})
	})
	return err == nil
}

// hasNewKey runs on the loop. It reports whether a message would go, unprotected or to one person, to a key that is not confirmed.
func (d *Device) hasNewKey(conversation string) bool {
	now := d.core.Conversation(conversation)
	return now.KeyChanged || !now.Protected.Sending && slices.ContainsFunc(now.Team.Everyone(), func(name string) bool {
		contact, _ := d.core.Contact(name)
		return contact.KeyChanged
	})
}
