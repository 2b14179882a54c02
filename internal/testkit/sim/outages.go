package sim

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// OutageNotice is how long it may take relays and devices to find that a cell is down, and to turn to the stand-ins.
const OutageNotice = 75 * time.Second

// PowerDown leaves relays silent until the cut heals, even if something starts them.
func (n *Network) PowerDown(relays ...*Relay) *Cut {
	n.Logf("%v are down", relays)
	nodes := NodesOf(relays)
	for _, r := range relays {
		r.CutPower()
	}
	return n.Block(func(from, to *world.Node) bool { return slices.Contains(nodes, from) || slices.Contains(nodes, to) })
}

// PassedFrames lists what a frame of a passage carries.
func PassedFrames(f *wire.Passing) (frames []wire.Frame) {
	for data := f.Frames; len(data) > 0; {
		size, n := binary.Uvarint(data)
		frame, _ := wire.Decode(data[n : n+int(size)])
		frames, data = append(frames, frame), data[n+int(size):]
	}
	return frames
}

// watchPassing checks what a device sends into a passage, and enters it in the ledger as it would a neighbour's.
func (n *Network) watchPassing(d *Device, f *wire.Passing) {
	if f.Kind == wire.Accept {
		n.acceptedCalls = append(n.acceptedCalls, f.Call)
	}
	for _, frame := range PassedFrames(f) {
		switch frame := frame.(type) {
		case *wire.Deliver, *wire.Chunks, *wire.ClaimNotice:
			if d.pastExpiry() || d.longPastExpiry() {
				n.Failf("P4: %s passed a %T under an expired roster", d, frame)
			}
			if !slices.Contains(n.acceptedCalls, f.Call) {
				n.Failf("%s passed a %T that its recipient has not asked for", d, frame)
			}
			if deliver, isLetter := frame.(*wire.Deliver); isLetter {
				d.noteRoute(deliver.Letter.Route)
				n.enter(d, &deliver.Letter)
			}
		case *wire.Delivered:
			n.enterNearbyAnswer(d, frame.Answer)
		}
	}
}

// Outages is [Random] while a whole cell is down, with mail saved in it. Devices are restored, revoked and replaced meanwhile, and
// mailboxes move. Then all else heals, and mail must flow without the cell. At last that returns, or is replaced with all its disks lost.
func Outages(t *testing.T, config Config) *Network {
	s := newStorm(t, config)
	s.hot, s.sly = s.OneIn(2), s.OneIn(4)
	o := &outage{storm: s, her: s.anyDevice()}
	o.begin()
	for range 2 + s.IntN(10) {
		s.after(s.Between(0, time.Minute), func() { s.burst(s.anyDevice(), s.Bearers[o.her.Identity.Name]) })
	}
	chosen := s.some([]func(*storm){
		(*storm).restoreDevice, (*storm).restorePair, (*storm).restoreOften, (*storm).copyDevice, (*storm).crashDevice, (*storm).restartOften,
		(*storm).revoke, (*storm).loseDevice, (*storm).stealPhone, (*storm).changePhone, (*storm).destroySender,
		(*storm).addCell, (*storm).retireCell, (*storm).replaceCell, (*storm).burn, (*storm).renew, (*storm).hold,
		(*storm).crashRelay, (*storm).pause, (*storm).partition, (*storm).turnOne, (*storm).thinLink, (*storm).badDisk,
		(*storm).goOffline, (*storm).changeAddress, (*storm).skewClock,
	})
	s.rage(chosen)
	for i := 0; i < len(s.mends); i++ {
		s.mends[i]()
	}
	o.demandMail()
	o.end()
	s.calm()
	s.Run(max(s.copiesRunUntil-s.Elapsed(), settleBound)) // only now can a device that went back begin to look for its gaps
	s.AwaitRest()
	return s.Network
}

type outage struct {
	*storm
	her  *Device // whose cell it is
	cell []*Relay
	down []*Relay // all of that, or two
	sole bool     // it was the only cell, so no other can have learnt who is revoked
}

func (o *outage) begin() {
	o.cell, o.sole = o.her.Home(), len(o.Bundle.Roster.Cells) == 1
	o.down = o.cell[o.IntN(2):]
	away := o.Confine(o.her)
	o.burst(o.anyDevice(), o.her)
	o.Run(o.Between(0, 2*time.Second))
	o.strike()
	away.Heal()
	o.Run(o.Between(0, OutageNotice))
}

// strike may leave a third relay running. One that restarts has nobody to catch up with, and serves no device.
func (o *outage) strike() {
	o.PowerDown(o.down...)
	if o.Config.Seed%4 < 2 {
		o.cell[0].Kill()
		o.cell[0].Start()
	}
}

// demandMail is for two devices that need no owners, since neither is new or has gone back.
func (o *outage) demandMail() {
	isWhole := func(d *Device) bool {
		return !d.Restored && !o.replaced(d) && !d.Destroyed && !d.Revoked && !d.doomed && d.copies == 0 && d.Current() && d.Status().CanSend
	}
	o.easeBlockade()
	o.Heal()
	o.strike()
	o.Run(OutageNotice)
	from := o.anyDevice()
	lasts := o.Time().Add(2 * settleBound).Before(o.Bundle.Roster.Expires)
	if from == o.her || !isWhole(from) || !isWhole(o.her) || !slices.Equal(o.her.Home(), o.cell) || o.sole || len(o.Bundle.Roster.Cells) == 1 || !lasts {
		return
	}
	mail := []*Message{from.Send(o.her, 100), from.Send(o.her, 3*wire.MaxPart), from.SendFile(o.her, 30_000)}
	o.Await("mail to pass the cell that is down", settleBound, func() bool {
		return !slices.ContainsFunc(mail, func(m *Message) bool { return m.Outgoing().State != report.Delivered })
	})
}

func (o *outage) end() {
	if o.OneIn(2) || !slices.Equal(o.Cell(o.cell[0].Cell), o.cell) || len(o.Relays) >= mostRelays {
		return
	}
	o.excuseCell(o.cell[0].Cell)
	for _, r := range o.cell {
		r.Destroy()
		o.WriteOff(r)
	}
	o.ReplaceCell(o.cell[0].Cell)
	o.Publish()
	o.WriteOffLosses()
	o.Republish()
}
