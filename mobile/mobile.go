// Package mobile is the device library in the types that gobind can carry to Java and Swift.
// docs/embedding.md shows how to build and use it.
//
// Times are Unix milliseconds. Calls may block, so make them off the main thread.
package mobile

import (
	"context"
	"errors"
	"strings"
	"time"

	"tideline.example/driftwood/device"
)

// MaxBody is the size of the largest message, in bytes.
const MaxBody = int64(device.MaxBody)

// CreateKeys is Folder.CreateKeys for an unprotected folder.
func CreateKeys(dir, name string) ([]byte, error) { return NewFolder(dir, nil).CreateKeys(name) }

// Join is Folder.Join for an unprotected folder.
func Join(dir string, pass []byte, fingerprint string) error {
	return NewFolder(dir, nil).Join(pass, fingerprint)
}

// JoinByInvitation is Folder.JoinByInvitation for an unprotected folder.
func JoinByInvitation(dir, invitation string, deadline int64) error {
	return NewFolder(dir, nil).JoinByInvitation(invitation, deadline)
}

func until(deadline int64) (context.Context, context.CancelFunc) {
	return context.WithDeadline(context.Background(), time.UnixMilli(deadline))
}

// A Device is an open device. It is safe for concurrent use.
type Device struct {
	device *device.Device
	page   chatPage
}

// Open is Folder.Open for an unprotected folder.
func Open(dir, gossipListen string) (*Device, error) { return NewFolder(dir, nil).Open(gossipListen) }

// Close stops the device. Queued messages go on at the next Open.
func (d *Device) Close() error {
	d.StopChat()
	return d.device.Close()
}

// NetworkChanged makes the device try its connections again at once.
func (d *Device) NetworkChanged() { d.device.NetworkChanged() }

// SetNeighbours takes the addresses (host:port), separated by spaces, that the system's own
// service discovery has found. In a camp, give each as instance@ip:port.
func (d *Device) SetNeighbours(addresses string) { d.device.SetNeighbours(strings.Fields(addresses)) }

// SyncUntil is for the moments that the system gives an app in the background. It returns true
// once relays have vouched for the device's roster, its search for a newer one is complete, all the
// mail that can be saved is, none has come for two seconds, and none is on its way. Otherwise it
// returns false at the deadline. A message that has a reason to wait, such as an unknown name, does not hold it up.
// While the device's own cell is down it stays until the deadline, since mail can reach it only while it is connected.
func (d *Device) SyncUntil(deadline int64) (bool, error) {
	const lull = 2 * time.Second
	ctx, cancel := until(deadline)
	defer cancel()
	d.device.NetworkChanged() // the links may have died while the app was frozen
	for {
		before, err := d.device.WaitStatus(ctx, d.caughtUp)
		if err == nil {
			quiet, cancel := context.WithTimeout(ctx, lull)
			_, err = d.device.WaitStatus(quiet, func(s device.Status) bool { return !d.caughtUp(s) || s.InboxPos != before.InboxPos })
			cancel()
		}
		if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
			// One letter can take a slow link longer than the lull.
			receiving, _ := d.device.Receiving(ctx)
			// Not every change of the outbox is a change of the status.
			if now, stopped := d.device.Status(); stopped == nil && (receiving || !d.caughtUp(now)) {
				continue
			}
		}
		if errors.Is(err, context.DeadlineExceeded) {
			return ctx.Err() == nil, nil
		} else if err != nil {
			return false, err
		}
	}
}

func (d *Device) caughtUp(s device.Status) bool {
	searched, _ := d.device.Searched()
	saving, err := d.device.Saving()
	return err == nil && searched && len(s.Connected) > 0 && s.Checked && !s.Holding && !s.TellingCancels && !s.HomeDown && !(saving && s.CanSend)
}

// Send returns once a message is on this device's disk, or says why it is refused. A key that
// is not empty makes the call safe to repeat.
func (d *Device) Send(to string, body []byte, key string) (*Outgoing, error) {
	return outgoing(d.device.SendChecked(context.Background(), to, body, key, time.Minute))
}

// Cancel takes back a message that has not left the device.
func (d *Device) Cancel(pos int64) (*Outgoing, error) {
	return outgoing(d.device.Cancel(context.Background(), uint64(pos)))
}

// GiveUp is Cancel, but it also abandons a long text that has partly left, which frees the mail behind it.
func (d *Device) GiveUp(pos int64) (*Outgoing, error) {
	return outgoing(d.device.GiveUp(context.Background(), uint64(pos)))
}

// CanResume reports whether an app may go on from the last message that it handled. It is false if that could skip
// mail, and so whenever an earlier message is left: read from 0 then, and skip the ids that you have handled. Resume does better.
func (d *Device) CanResume(pos int64, messageID string) (bool, error) {
	err := d.device.CheckPosition(uint64(max(pos, 0)), messageID)
	if errors.Is(err, device.ErrVoidPosition) {
		return false, nil
	}
	return err == nil, err
}

// Resume returns the position after which to go on, given the Cursor of the last message that an app handled. That is 0
// if going on from there could skip mail, as after a restore: skip the ids that you have handled then.
func (d *Device) Resume(cursor string) (int64, error) {
	pos, err := d.device.Resume(cursor)
	if errors.Is(err, device.ErrVoidPosition) {
		return 0, nil
	}
	return int64(pos), err
}

// NextIncoming returns the first message whose position is above after, or nil. A position that the
// inbox has not reached is an error.
func (d *Device) NextIncoming(after int64) (*Incoming, error) {
	page, err := d.device.Inbox(uint64(max(after, 0)), 1)
	if len(page) == 0 {
		return nil, err
	}
	return incoming(page[0]), nil
}

// NextOutgoing returns the first sent message whose position is above after, or nil.
func (d *Device) NextOutgoing(after int64) (*Outgoing, error) {
	page, err := d.device.Outbox(uint64(max(after, 0)), 1)
	if len(page) == 0 {
		return nil, err
	}
	return outgoing(page[0], nil)
}

// GapAt returns the gap with this index, from 0, or nil past the last.
func (d *Device) GapAt(index int64) (*Gap, error) {
	gaps, err := d.device.Gaps()
	if index < 0 || index >= int64(len(gaps)) {
		return nil, err
	}
	g := gaps[index]
	return &Gap{From: g.From, After: int64(g.After), At: g.At.UnixMilli(), Unsure: g.Unsure}, nil
}

// DeleteIncoming removes a message from the inbox.
func (d *Device) DeleteIncoming(pos int64) error {
	return d.device.Delete(context.Background(), uint64(pos))
}

// Status describes the device at this moment.
func (d *Device) Status() (*Status, error) { return status(d.device.Status()) }

// ImportRoster succeeds only if the device then holds this very roster.
func (d *Device) ImportRoster(data []byte) error {
	return d.device.ImportRoster(context.Background(), data)
}

// ExportRoster returns the device's roster, which is public.
func (d *Device) ExportRoster() ([]byte, error) { return d.device.ExportRoster() }

// A Listener is told what happens, one call at a time, on a thread of the library's. It may
// call the device.
type Listener interface {
	OnReceived(message *Incoming)
	OnProgressed(message *Outgoing)
	OnStatus(status *Status)
	// OnRefresh asks the app to read the inbox, the outbox and the gaps again: a gap was
	// found, a message has expired, or the listener was so slow that events were dropped.
	OnRefresh()
}

// Listen tells a listener of all that happens from now until Close.
func (d *Device) Listen(listener Listener) {
	watch(d.device, listener.OnRefresh, func(e device.Event) { d.tell(listener, e) })
}

func (d *Device) tell(listener Listener, e device.Event) {
	switch e.Kind {
	case device.Received:
		listener.OnReceived(incoming(e.Incoming))
	case device.Progressed:
		message, _ := outgoing(e.Outgoing, nil)
		listener.OnProgressed(message)
	case device.GapFound, device.Expired:
		listener.OnRefresh()
	case device.RosterChanged, device.StatusChanged:
		if status, err := d.Status(); err == nil {
			listener.OnStatus(status)
		}
	}
}
