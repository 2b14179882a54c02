package relay_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// keepWriting sends 50 texts a second, each too long to take a second way.
func keepWriting(n *sim.Network, from, to *sim.Device, length time.Duration) (texts []*sim.Message) {
	for end := n.Elapsed() + length; n.Elapsed() < end; n.Run(second / 50) {
		texts = append(texts, from.Send(to, 1500))
	}
	return texts
}

func wordsTo(n *sim.Network, d *sim.Device) *int {
	return sim.Tally(n, func(_, to *world.Node, f wire.Frame) int {
		if _, is := f.(*wire.Syncing); is && to == d.Node {
			return 1
		}
		return 0
	})
}

func TestMailThatOnlyStalledDisksHadIsNotSavedAndGoesAgain(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	words := wordsTo(n, from)
	texts := keepWriting(n, from, to, second)
	n.AwaitSaved(sim.Soon, texts...)
	if *words > 0 {
		t.Errorf("disks that keep up cost %d frames", *words)
	}
	usual := to.Home()[0].Disk.Latency
	for _, r := range to.Home() {
		r.Disk.Latency = minute
	}
	stalled := keepWriting(n, from, to, 3*second)
	if *words < len(stalled) || slices.ContainsFunc(stalled, func(m *sim.Message) bool { return m.Saved }) {
		t.Errorf("%d texts got %d words, or some are called saved", len(stalled), *words)
	}
	for _, r := range to.Home() {
		r.CutPower()
		r.Disk.Latency = usual
		r.Start()
	}
	n.AwaitSaved(15*second, stalled...)
	to.Start()
	n.AwaitReceived(minute, append(texts, stalled...)...)
}

// The sender's lead passes on that the disks are slow, and none of their receipts. The sender never stops writing.
func TestAnEntryRelayCannotHoldMailBackWithWordOfSlowDisks(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	var liar *sim.Relay
	for _, r := range from.Home() {
		m := new(sim.Meddler)
		m.Speak = func(l host.Link, f wire.Frame) {
			if _, is := f.(*wire.Receipts); is && (liar == nil || liar == r) {
				liar = r
				return
			}
			l.Send(f)
		}
		r.Layer = m.Layer
		r.Kill()
		r.Start()
		n.Run(minute)
	}
	for _, r := range to.Home() {
		r.Disk.Latency = second
	}
	n.AwaitSaved(sim.Soon, sim.Bystander(n, from, to).Send(to, 100)) // so the owners know that they are slow
	liar = nil
	words := wordsTo(n, from)
	first := keepWriting(n, from, to, 10*second)[0]
	if *words == 0 || !first.Saved {
		t.Errorf("after %d words the first text is saved: %v", *words, first.Saved)
	}
}
