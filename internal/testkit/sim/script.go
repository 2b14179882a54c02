package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// OtherCells is all the relays from which one must be cut, if no detour is to reach it.
func OtherCells(n *Network, r *Relay) []Party {
	return Parties(slices.DeleteFunc(slices.Clone(n.Relays), func(other *Relay) bool { return other.Cell == r.Cell }))
}

const PhotoSize = 150_000

func AwaitFiles(n *Network, limit time.Duration, messages ...*Message) {
	n.T.Helper()
	n.Await("the attachments to arrive", limit, func() bool {
		return !slices.ContainsFunc(messages, func(m *Message) bool { return !n.Bearers[m.To].HasFiles(m) })
	})
}

// ChunkBytes counts what crosses a device's link of blobs.
func ChunkBytes(n *Network, d *Device) *int {
	return Tally(n, func(from, to *world.Node, f wire.Frame) int {
		if chunks, ok := f.(*wire.Chunks); ok && (from == d.Node || to == d.Node) {
			return len(chunks.Data)
		}
		return 0
	})
}

func Radio(d *Device, kbit int, trip time.Duration) {
	d.Delay, d.Radio = trip/2, &world.Radio{Rate: kbit * 1000 / 8}
}

// StartOnRadio has one end of the pair on a link of 128 kbit/s, over which a photo takes ten seconds.
func StartOnRadio(t *testing.T, config Config, end string) (n *Network, from, to, slow *Device) {
	n, from, to = Script(t, config)
	slow = map[string]*Device{"sender": from, "recipient": to}[end]
	Radio(slow, 128, 200*time.Millisecond)
	slow.Kill()
	slow.Start()
	n.AwaitReceived(minute, from.Send(to, 100))
	n.Run(5 * second)
	return n, from, to, slow
}

func EachEnd(t *testing.T, test func(t *testing.T, end string)) {
	for _, end := range []string{"sender", "recipient"} {
		t.Run(end, func(t *testing.T) { test(t, end) })
	}
}

func WantInbox(t *testing.T, d *Device, want ...*Message) {
	t.Helper()
	if !slices.Equal(d.Inbox, want) {
		t.Errorf("the inbox of %s is %v, want %v", d, d.Inbox, want)
	}
}

// BackUpAndRestart takes a backup as the manual says, of a folder that is not in use.
func BackUpAndRestart(d *Device) Backup {
	d.Net.Run(2 * second)
	d.Kill()
	backup := d.Snapshot()
	d.Start()
	return backup
}

func Thin(d *Device) { d.Delay, d.Rate = 400*time.Millisecond, 30_000/8 }

func AwaitReason(n *Network, reason wire.Reason, messages ...*Message) {
	n.Await("the sender to be told that "+reason.String(), minute, func() bool {
		return slices.ContainsFunc(messages, func(m *Message) bool { return m.Outgoing().Reason == reason.String() })
	})
}

// OpenDesk returns the enroller's desk, with every device's card in its ledger.
func OpenDesk(t *testing.T, n *Network) *Desk {
	d := n.NewDesk("desk", n.Enroller)
	var requests []*card.Request
	for _, device := range n.Devices {
		requests = append(requests, device.Identity.Public())
	}
	d.Do(func(j *Job) {
		_, err := j.Desk.Enrol(t.Context(), n.Bundle, requests, desk.Leave{})
		n.Must(err)
	})
	return d
}

func RevokeAt(t *testing.T, d *Desk, lost *Device, prepare func(*Job)) (outcome desk.Outcome) {
	lost.Revoked = true
	d.Do(func(j *Job) {
		prepare(j)
		outcome, outcome.Err = Only(j.Desk.Revoke(t.Context(), d.net.Bundle, []string{lost.Identity.Name}, false))
	})
	return outcome
}

func Online(*Job) {}

const (
	second = time.Second
	minute = time.Minute
	day    = 24 * time.Hour

	// Soon is ample for anything that waits for no fault to heal.
	Soon = 15 * second
)

// Script returns a network with a sender and a recipient, in different cells if there are several.
// The scripts run under -seed, so a range of seeds tries each with other timings.
func Script(t *testing.T, config Config) (n *Network, from, to *Device) {
	config.Seed, config.Devices = *FirstSeed, max(config.Devices, 6)
	n = New(t, Traced(config))
	from = n.Devices[0]
	i := slices.IndexFunc(n.Devices[1:], func(d *Device) bool { return d.Home()[0] != from.Home()[0] })
	return n, from, n.Devices[1+max(i, 0)]
}

// Bystander is a device that is none of the others, and has not been destroyed.
func Bystander(n *Network, others ...*Device) *Device {
	return n.Devices[slices.IndexFunc(n.Devices, func(d *Device) bool { return !d.Destroyed && !slices.Contains(others, d) })]
}

func SendSome(from, to *Device, count, size int) (messages []*Message) {
	for range count {
		messages = append(messages, from.Send(to, size))
	}
	return messages
}

// SaveAndVanish has messages saved by a sender that is then destroyed, which takes away rule 14.
func SaveAndVanish(n *Network, from, to *Device, count int) []*Message {
	messages := SendSome(from, to, count, 100)
	from.DestroyWhenSaved()
	n.AwaitSaved(minute, messages...)
	return messages
}

func AwaitSettled(n *Network) { n.Await("every cell to be safe to burn", minute, n.Settled) }

func AwaitRoster(n *Network, limit time.Duration, devices ...*Device) {
	n.Await("the newest roster", limit, func() bool {
		return !slices.ContainsFunc(devices, func(d *Device) bool { return !d.Current() })
	})
}

func AwaitDelivered(n *Network, m *Message) {
	n.Await("the sender to see "+m.String()+" delivered", Soon, func() bool { return m.Delivered })
}

func DestroyAll(relays []*Relay) {
	for _, r := range relays {
		r.Destroy()
	}
}

// AddHomeFor signs, and does not publish, rosters with more cells until one takes the mailbox.
func AddHomeFor(n *Network, d *Device) string {
	for i := 0; ; i++ {
		trial := n.Bundle.Roster.Clone()
		name := fmt.Sprint("new", i)
		trial.Cells = append(trial.Cells, trial.Cells[0])
		trial.Cells[len(trial.Cells)-1].Name = name
		if trial.Home(d.Identity.Name) == len(trial.Cells)-1 {
			return n.AddCell(name)
		}
	}
}

// ReplaceHome gives a device's cell three new relays, and destroys the old ones once all is settled.
func ReplaceHome(n *Network, d *Device) {
	old := d.Home()
	n.ReplaceCell(old[0].Cell)
	n.Publish()
	AwaitSettled(n)
	DestroyAll(old)
}

func SaysLost(r *Relay) bool { return !r.Status().LostStore.IsZero() }

// On runs f on a device's loop, and lets what it wrote reach the disk, unless the scenario destroys the device meanwhile.
func (n *Network) On(d *Device, f func()) {
	done, existed := false, !d.Destroyed
	d.Do(func() {
		f()
		d.Endpoint.Sync(func() { done = true })
	})
	n.Await("a call on "+d.Name, Soon, func() bool { return done || existed && d.Destroyed })
}
