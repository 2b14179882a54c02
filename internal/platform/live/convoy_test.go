package live

import (
	"math/rand/v2"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A traffic is one second of a relay's frames, in virtual time.
type traffic struct {
	links, frames int
	devicesTrip   time.Duration
	frame         wire.Frame
	size          int
	devices       int // of the links
}

// heldShare is the part of those frames that would wait for a convoy.
func (tr traffic) heldShare() float64 {
	h, chance := &Host{poller: new(poller)}, rand.New(rand.NewPCG(1, 2))
	(&link{host: h}).noteTrip(tr.devicesTrip)
	links := make([]link, tr.links)
	for i := range links {
		links[i].host = h
		links[i].sharedClass.Store(int32(host.Relay))
	}
	for i := range tr.devices {
		links[i].sharedClass.Store(int32(host.Device))
	}
	held := 0
	for i := range tr.frames {
		l, now := &links[chance.IntN(len(links))], time.Second+time.Duration(i)*time.Second/time.Duration(tr.frames)
		if l.joinsConvoy(tr.frame, tr.size, now) {
			held++
		} else {
			l.convoy.leftAt = now
		}
	}
	return float64(held) / float64(tr.frames)
}

func TestFramesWaitForAConvoyOnlyAtARelayThatWritesToManyAtOnce(t *testing.T) {
	const lte = 60 * time.Millisecond
	receipt := &wire.Return{}
	if share := (traffic{118, 6000, lte, receipt, 100, 0}).heldShare(); share < 0.5 {
		t.Errorf("when a fleet returns, only %.0f%% of the frames share a packet", 100*share)
	}
	if share := (traffic{118, 6000, lte, receipt, 100, 40}).heldShare(); share < 0.5 {
		t.Errorf("with those to devices, only %.0f%% do", 100*share)
	}
	for what, tr := range map[string]traffic{
		"a fleet's usual peak": {118, 1200, lte, receipt, 100, 0},
		"one saturated cell":   {4, 100_000, lte, receipt, 100, 0},
		"devices nearby":       {118, 6000, time.Millisecond, receipt, 100, 0},
		"many devices alone":   {118, 6000, lte, receipt, 100, 116},
		"echoes":               {118, 6000, lte, &wire.Echo{}, 2, 0},
		"full packets":         {118, 6000, lte, &wire.Chunks{}, fullPacket, 0},
	} {
		if share := tr.heldShare(); share > 0 {
			t.Errorf("%s: %.1f%% of the frames wait", what, 100*share)
		}
	}
}
