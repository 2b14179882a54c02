package relay_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/roster"
)

// A polledCore is a slow relay that reads as the real poller does: relays' links and devices' get equal time.
type polledCore struct {
	host.Machine
	host   host.Host
	net    *sim.Network
	unit   time.Duration // what a microsecond of a real relay takes here
	queues map[host.Link][]wire.Frame
	lines  [2][]host.Link // of relays, and of devices
	spent  [2]time.Duration
	read   [2]int // bytes, in the turn of each line's first link
	busy   bool
}

const bytesATurn = 2 << 10

// costOf is in microseconds, from a profile of a real relay.
func costOf(f wire.Frame) time.Duration {
	switch f.(type) {
	case *wire.Forward:
		return 22
	case *wire.Acknowledge:
		return 16
	case *wire.Return: // with half of the work of admitting its upload
		return 10
	case *wire.Upload, *wire.Lookup:
		return 8
	}
	return 4
}

func (c *polledCore) Received(l host.Link, f wire.Frame) {
	line := 1
	if _, _, isRelay := c.net.Bundle.Roster.Find(l.Peer()); isRelay {
		line = 0
	}
	if len(c.lines[line]) == 0 {
		c.spent[line] = max(c.spent[0], c.spent[1])
	}
	if len(c.queues[l]) == 0 {
		c.lines[line] = append(c.lines[line], l)
	}
	c.queues[l] = append(c.queues[l], f)
	if !c.busy {
		c.next()
	}
}

func (c *polledCore) next() {
	line := 0
	if len(c.lines[0]) == 0 || (len(c.lines[1]) > 0 && c.spent[1] < c.spent[0]) {
		line = 1
	}
	c.busy = len(c.lines[line]) > 0
	if !c.busy {
		return
	}
	l := c.lines[line][0]
	f := c.queues[l][0]
	c.queues[l], c.read[line] = pace.Shift(c.queues[l]), c.read[line]+len(wire.Append(nil, f))
	if more := len(c.queues[l]) > 0; !more || c.read[line] >= bytesATurn {
		c.lines[line], c.read[line] = pace.Shift(c.lines[line]), 0
		if more {
			c.lines[line] = append(c.lines[line], l)
		}
	}
	c.spent[line] += costOf(f)
	c.Machine.Received(l, f)
	c.host.After(costOf(f)*c.unit, c.next)
}

func restartPolled(n *sim.Network, unit time.Duration) (cores []*polledCore) {
	for _, r := range n.Relays {
		r.Layer = func(h host.Host, start func(host.Host) host.Machine) host.Machine {
			cores = append(cores, &polledCore{Machine: start(h), host: h, net: n, unit: unit, queues: make(map[host.Link][]wire.Frame)})
			return cores[len(cores)-1]
		}
		r.Kill()
		r.Start()
	}
	return cores
}

// The cell carries about 1,300 messages a second, and is offered 2,400. Its third relay manages half of what the others admit.
func TestQuietSendersDoNotWaitForARelayThatLagsInAnOverload(t *testing.T) {
	const loud, recipients, rate, seconds, step = 20, 20, 2400, 10, 10 * time.Millisecond
	n, _, _ := sim.Script(t, sim.Config{Cells: 1, Devices: 80})
	cores := restartPolled(n, 16*time.Microsecond)
	n.Run(minute)
	lead := n.Devices[loud].Endpoint.Status().Connected[0]
	cores[slices.IndexFunc(n.Relays, func(r *sim.Relay) bool { return r.String() == lead })].unit *= 2

	random := rand.New(rand.NewPCG(n.Config.Seed, 0))
	send := func(senders []*sim.Device) *sim.Message {
		return senders[random.IntN(len(senders))].Send(n.Devices[loud+random.IntN(recipients)], 200)
	}
	var waits []time.Duration
	sentAt := make(map[*sim.Message]time.Duration)
	for left := int(seconds * second / step); left > 0; left-- {
		for range rate * step / second {
			send(n.Devices[:loud+recipients]) // so the recipients hear of the overload too
		}
		if left%4 == 0 {
			sentAt[send(n.Devices[loud+recipients:])] = n.Elapsed()
		}
		n.Run(step)
		for m, at := range sentAt {
			if m.Received || left == 1 {
				waits = append(waits, n.Elapsed()-at)
				delete(sentAt, m)
			}
		}
	}
	slices.Sort(waits)
	moved := len(slices.DeleteFunc(slices.Clone(n.Messages), func(m *sim.Message) bool { return !m.Received })) / seconds
	if p99 := waits[len(waits)*99/100]; p99 > 2*second || moved < 1100 {
		t.Errorf("%d messages moved in a second, and the quiet senders' p99 is %v", moved, p99)
	}
}

// unevenOverload has 8 busy senders reach two relays, and 40 quiet ones only the first. The cell carries about 350 messages a
// second. It returns the quiet senders' messages, of which they write so many in each fiftieth of a second.
func unevenOverload(t *testing.T, seconds time.Duration, quietAStep int, prepare func(*sim.Network, []*polledCore)) (n *sim.Network, ofQuiet []*sim.Message) {
	const pairs, quiet, step = 8, 40, 20 * time.Millisecond
	n, _, _ = sim.Script(t, sim.Config{Cells: 1, Devices: 2*pairs + quiet})
	prepare(n, restartPolled(n, 64*time.Microsecond))
	recipients, senders := n.Devices[:pairs], n.Devices[pairs:]
	send := func(i int) *sim.Message { return senders[i].Send(recipients[i%pairs], 200) }
	for i, d := range senders {
		if send(i); i < pairs {
			n.Sever(d, n.Relays[0])
		} else {
			n.Sever(d, n.Relays[1], n.Relays[2])
		}
	}
	n.Run(minute)
	for range seconds * second / step {
		for i := range pairs {
			send(i)
		}
		for range quietAStep {
			ofQuiet = append(ofQuiet, send(pairs+len(ofQuiet)%quiet))
		}
		n.Run(step)
	}
	return n, ofQuiet
}

func received(messages []*sim.Message) int {
	return len(slices.DeleteFunc(slices.Clone(messages), func(m *sim.Message) bool { return !m.Received }))
}

// Each quiet sender writes half of an equal share.
func TestQuietSendersWhoShareOneRelayDoNotWaitForBusyOnesAtTheOthers(t *testing.T) {
	const seconds = 8
	_, ofQuiet := unevenOverload(t, seconds, 3, func(*sim.Network, []*polledCore) {})
	due := ofQuiet[:len(ofQuiet)*(seconds-2)/seconds]
	if late := len(due) - received(due); late > len(due)/100 {
		t.Errorf("%d of %d quiet senders' messages have waited for over 2 s", late, len(due))
	}
}

// falseLine is a relay that hears from the liar, with each letter, that requests wait there.
type falseLine struct {
	host.Machine
	liar roster.Key
}

func (m falseLine) Received(l host.Link, f wire.Frame) {
	if _, forwarded := f.(*wire.Forward); forwarded && l.Peer() == m.liar {
		m.Machine.Received(l, &wire.SlowDown{})
	}
	m.Machine.Received(l, f)
}

func TestARelayThatFeignsALineCannotIdleItsCell(t *testing.T) {
	const seconds, least = 20, 350 * 3 / 4
	n, _ := unevenOverload(t, seconds, 1, func(n *sim.Network, cores []*polledCore) {
		for _, c := range cores {
			c.Machine = falseLine{c.Machine, n.Relays[0].Key}
		}
	})
	if moved := received(n.Messages) / seconds; moved < least {
		t.Errorf("%d messages moved in a second", moved)
	}
}
