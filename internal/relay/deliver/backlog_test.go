package deliver_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/deliver"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/internal/testkit/relaytest"
)

// A quickDevice acknowledges each letter after a millisecond.
type quickDevice struct {
	host.Link
	relay    *relaytest.Lone
	received int
}

func (d *quickDevice) Send(frame wire.Frame) {
	if f, ok := frame.(*wire.Deliver); ok {
		d.received++
		d.relay.Node.Host.After(time.Millisecond, func() {
			d.relay.Mail.TakeAnswer(d.relay.NewAck(&relaytest.Letter{Letter: f.Letter}), mailbox.Arrival{Date: f.Letter.Date})
		})
	}
}

func TestLargeBacklogsShareABoundedRateAndHoldUpNoSmallOne(t *testing.T) {
	const large, small = 1500, 100
	relay := relaytest.New(t)
	feeds := deliver.New(relay.Node, relay.Mail)
	var devices []*quickDevice
	for to, letters := range []int{large, large, large, small} {
		d, owner := &quickDevice{relay: relay}, relaytest.Card(to, 1)
		devices = append(devices, d)
		for from := range letters {
			relay.Write(from, to, nil)
		}
		relay.Machine.Do(func() {
			feeds.Start(d, mailbox.Address{Name: owner.Name, Key: owner.KeyID()}, wire.Prefer{RetryTimeout: time.Second, Rate: wire.MaxRate})
		})
	}
	relay.World.Run(5 * time.Millisecond)
	if got := devices[3].received; got != small {
		t.Errorf("%d letters of the small backlog came at once", got)
	}

	const span = 300 * time.Millisecond
	share := int(span/timers.BacklogLetter) / 3
	relay.World.Run(span)
	for i, d := range devices[:3] {
		if d.received < share*9/10 || d.received > share*3/2 {
			t.Errorf("device %d got %d letters, and its share is %d", i, d.received, share)
		}
	}
	relay.World.Run(time.Second)
	if letters, _ := relay.Mail.Queued(); letters != 0 {
		t.Errorf("%d letters still wait", letters)
	}
}
