package relay_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

const longText = 900_000

// floodedCell has some devices on LTE whose frames cost nothing, in a cell that short texts keep as busy as it can be.
func floodedCell(t *testing.T, devices int) (*sim.Network, []*sim.Device) {
	n, _, _ := sim.Script(t, sim.Config{Cells: 1, Devices: devices + crowd})
	ours, others := n.Devices[:devices], n.Devices[devices:]
	for _, d := range ours {
		sim.Radio(d, 8000, 60*time.Millisecond)
	}
	slowDown(n, n.Relays, ours...)
	overload(n, busyCores, others[1:], others[0])
	return n, ours
}

// At the ration of attachments these took 87 s. The attachments were there first, and would keep the texts waiting for a minute.
func TestLongTextsPassAttachmentsInAFloodedCell(t *testing.T) {
	const writers, filmers = 54, 6
	n, devices := floodedCell(t, 2*writers+filmers)
	for _, d := range devices[2*writers:] {
		d.SendFile(devices[0], filmSize)
	}
	n.Run(3 * second)
	var texts []*sim.Message
	for i := range writers {
		texts = append(texts, devices[i].Send(devices[writers+i], longText))
	}
	began := n.Elapsed()
	n.AwaitReceived(20*second, texts...)
	t.Log("that took", n.Elapsed()-began)
}

func TestOnePhoneGainsLittleByCallingItsFloodTexts(t *testing.T) {
	const allowance = 2 << 20
	flood := func(send func(from, to *sim.Device, size int) *sim.Message) (kept int) {
		n, devices := floodedCell(t, 2)
		devices[0].Radio = nil
		devices[1].Kill()
		for range 6 {
			send(devices[0], devices[1], 8_000_000)
		}
		n.Run(10 * second)
		sizes, _ := n.Relays[0].Disk.Files().Sizes()
		for _, size := range sizes {
			kept += int(size)
		}
		return kept
	}
	texts, files := flood((*sim.Device).Send), flood((*sim.Device).SendFile)
	t.Logf("a relay took %d bytes as texts, and %d as attachments", texts, files)
	if files == 0 || texts > files+2*allowance {
		t.Error("the thief gained more than its allowance")
	}
}

// In a large network some entry nearly always has a line for a cell, though the cell has time to spare. At the least ration this takes 28 s.
func TestAttachmentsTakeWhatMailLeavesAndNoMore(t *testing.T) {
	for _, queue := range []time.Duration{0, 25 * time.Millisecond} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2, Devices: crowd})
		entry := lists.Find(n.Relays, func(r *sim.Relay) bool { return !slices.Contains(to.Home(), r) })
		writer := lists.Find(n.Devices, func(d *sim.Device) bool { return d != to && d.Home()[0] == to.Home()[0] })
		to.Kill()
		film := from.SendFile(to, 2*filmSize)
		n.AwaitSaved(minute, film)
		n.Run(minute)
		entry.Kill()
		for _, r := range to.Home() {
			r.Delay += queue / 4
			link := sim.DialAs(n, entry.Node.Key, r)
			for i := range time.Duration(50) {
				n.After(i*second/5, func() {
					link.Link.Send(&wire.SlowDown{Wait: second})
					sim.SendSome(writer, writer, 5, 100)
				})
			}
		}
		n.Run(3 * second)
		moved := sim.ChunkBytes(n, to)
		to.Start()
		n.Run(watched * second)
		if queue == 0 && *moved < 2*filmSize || queue > 0 && *moved > 2*mostPassed {
			t.Errorf("with a queue of %v between the relays, %d bytes passed", queue, *moved)
		}
	}
}
