package child

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/lab/run/shadow"
	"tideline.example/driftwood/internal/lab/run/shape"
	"tideline.example/driftwood/internal/lab/run/tally"
	"tideline.example/driftwood/internal/protocol/probe"
	"tideline.example/driftwood/internal/protocol/scale"
	"tideline.example/driftwood/roster"
)

// In a scale model, a visit to one relay stands for visits to k. The others are shadows: they load the relay, and tell the
// device nothing. They leave at the pace of a sweep over 300 relays.
const (
	shadowDatagramGap = timers.VastProbeGap
	shadowDialGap     = 36 * time.Millisecond
)

// shadowSources is how many devices have addresses of their own, if any do.
var shadowSources int

// shadowSource is that of any device, since a shadow stands for the visit of one that the model lacks.
func shadowSource() netip.Addr {
	if shadowSources == 0 {
		return netip.Addr{}
	}
	return shape.SourceOf(rand.IntN(shadowSources))
}

func modelScale(factor, sources int) {
	shadowSources = sources
	scale.Factor, scale.Asked, scale.Dialled = factor, shadowDatagrams, shadowDials
}

var shadowPort = sync.OnceValue(func() *net.UDPConn {
	conn, err := net.ListenUDP("udp", nil)
	if err != nil {
		fail(err)
	}
	return conn
})

// shadowLinks has each device's *shape.Link, by its name. What that link blocks, its shadows cannot reach either.
var shadowLinks sync.Map

func blocked(device string, relay *roster.Relay) bool {
	link, _ := shadowLinks.Load(device)
	return link.(*shape.Link).Blocks(relay.Addresses[0])
}

func shadowDatagrams(device string, relay *roster.Relay, rank uint64) {
	tally.Add(tally.Datagrams, scale.Factor-1)
	if blocked(device, relay) {
		return
	}
	go func() {
		to, err := net.ResolveUDPAddr("udp", relay.Addresses[0])
		if err != nil {
			return
		}
		request := probe.Question(relay.Key, rank)
		for range scale.Factor - 1 {
			time.Sleep(shadowDatagramGap)
			shadowPort().WriteMsgUDP(request, shape.From(shadowSource()), to)
		}
	}()
}

func shadowDials(device string, relay *roster.Relay) {
	tally.Add(tally.Dials, scale.Factor-1)
	for i := 1; i < scale.Factor; i++ {
		time.AfterFunc(time.Duration(i)*shadowDialGap, func() { shadowDial(device, relay, time.Second, 2*time.Second) })
	}
}

// shadowDial repeats a blocked first packet after each of the gaps.
func shadowDial(device string, relay *roster.Relay, gaps ...time.Duration) {
	switch {
	case !blocked(device, relay):
		if !shadow.Call(nil, shadowSource(), relay.Addresses[0]) {
			tally.Add(tally.ShadowsLeftOut, 1)
		}
	case len(gaps) > 0:
		time.AfterFunc(gaps[0], func() { shadowDial(device, relay, gaps[1:]...) })
	}
}
