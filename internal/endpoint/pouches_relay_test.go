package endpoint_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pouch"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/protocol/wire/wiretest"
	"tideline.example/driftwood/internal/testkit/sim"
)

// A poster is a courier that keeps to no limits of its own.
type poster struct {
	*sim.Rogue
	relay *sim.Relay
	pipe  *pouch.Pipe
}

func newPoster(d *sim.Device, r *sim.Relay) *poster {
	p := &poster{Rogue: sim.DialAs(d.Net, d.Key, r), relay: r}
	p.Link.Send(&wire.Courier{Card: d.Card.Bytes()})
	p.pipe = pouch.NewPipe(p.Link.Send, d.Net.Elapsed)
	return p
}

func (p *poster) post(contents *pouch.Pouch, signer *sim.Device, times int) {
	sealed, _, err := pouch.Seal(contents, signer.Identity.Key, pouch.ID{1}, p.relay.Key)
	p.Net.Must(err)
	data := wire.Marshal(nil, &pouch.Packet{Set: pouch.Set{ID: pouch.ID{1}, Copies: []pouch.Copy{{Relay: p.relay.Key, Sealed: sealed}}}})
	for range times {
		p.pour(data, true)
	}
}

func (p *poster) pour(data []byte, ends bool) {
	for at := 0; at < len(data); at += wire.MaxPiece {
		end := min(at+wire.MaxPiece, len(data))
		p.Link.Send(&wire.PouchPiece{Offset: at, Last: ends && end == len(data), Data: data[at:end]})
	}
}

// listen counts the relay's packets by their kinds.
func (p *poster) listen(length time.Duration) map[pouch.Kind]int {
	kinds := make(map[pouch.Kind]int)
	for range length / (50 * time.Millisecond) {
		p.Net.Run(50 * time.Millisecond)
		for _, frame := range p.Heard {
			if piece, ok := frame.(*wire.PouchPiece); ok {
				if packet, _ := p.pipe.Take(piece); packet != nil {
					kinds[packet.Kind]++
				}
			}
		}
		p.Heard = nil
	}
	return kinds
}

// pouchOf opens what a device puts on a stick.
func pouchOf(d *sim.Device) (contents *pouch.Pouch) {
	stick := new(sim.Stick)
	d.Swap(stick)
	_, err := pouch.ReadStick(bytes.NewReader(stick.File), d.Net.Bundle, func(e *pouch.Entry) error {
		contents = &d.Net.OpenPouch(e.Pouch).Pouch
		return nil
	})
	d.Net.Must(err)
	return contents
}

func TestPouchReplayedInAFloodIsRationedAndStarvesNobody(t *testing.T) {
	o := newOutpost(t, sim.Config{})
	o.member.Send(o.town, 100)
	replayed := pouchOf(o.member)
	mail := append(sim.SendSome(o.town, o.member, 200, 4000), o.member.Send(o.town, 100))
	o.AwaitSaved(time.Minute, mail[:200]...)
	var floods []*poster
	for _, r := range o.member.Home() {
		floods = append(floods, newPoster(o.town, r))
		floods[len(floods)-1].post(replayed, o.member, 500) // and it takes no reply for now
	}
	o.trip()
	wantAll(t, "received", mail, isReceived)
	late := newPoster(o.town, floods[0].relay)
	late.post(replayed, o.member, 500)
	if kinds := late.listen(time.Minute); kinds[pouch.Replies] == 0 || kinds[pouch.Replies] > 64 || kinds[pouch.NoRoom] < 500-64 {
		t.Errorf("500 replays got %d replies and %d refusals", kinds[pouch.Replies], kinds[pouch.NoRoom])
	}
}

func TestPouchesThatNeverEndCannotFillARelay(t *testing.T) {
	const couriers, each, allowed = 50, 3 << 20, 128 << 20
	n := sim.New(t, sim.Traced(sim.Config{Seed: *sim.FirstSeed, Cells: 1, Devices: couriers}))
	var all []*poster
	for _, d := range n.Devices {
		all = append(all, newPoster(d, n.Relays[0]))
		all[len(all)-1].pour(make([]byte, each), false)
	}
	n.Run(30 * time.Second)
	if kept := len(slices.DeleteFunc(all, func(p *poster) bool { return p.Dropped })); kept != allowed/each {
		t.Errorf("the relay keeps %d unfinished pouches", kept)
	}
	sim.AwaitDelivered(n, n.Devices[0].Send(n.Devices[1], 100))
}

func TestPouchesOutlastAnyFrameThatAFalseOwnerSendsBack(t *testing.T) {
	o := newOutpost(t, sim.Config{})
	lies := wiretest.Smallest()
	told := 0
	sim.Meddle(o.town.Home()[0], func(l host.Link, f wire.Frame) {
		if back, ok := f.(*wire.Return); ok {
			f = &wire.Return{Ticket: back.Ticket, Frame: lies[told%len(lies)]}
			told++
		}
		l.Send(f)
	})
	for told < len(lies) {
		mail := sim.SendSome(o.member, o.town, 40, 100)
		o.trip()
		wantAll(t, "received", mail, isReceived)
	}
}

// FuzzPouchAtARelay has a stolen phone sign a true pouch of its own with some bytes changed, and any frame added.
func FuzzPouchAtARelay(f *testing.F) {
	f.Add(uint16(0), []byte{}, uint8(0))
	f.Add(uint16(700), []byte{1}, uint8(20))
	f.Fuzz(func(t *testing.T, at uint16, change []byte, kind uint8) {
		o := newOutpost(t, sim.Config{})
		o.town.SendFile(o.second, 2000)
		sim.AwaitDelivered(o.Network, o.second.Send(o.member, 100))
		sim.AwaitDelivered(o.Network, o.member.Send(o.second, 100))
		o.second.SendFile(o.town, 100)
		o.Run(time.Second)
		data, frames := wire.Marshal(nil, pouchOf(o.second)), wiretest.Smallest()
		for i, bits := range change {
			data[(int(at)+i)%len(data)] ^= bits
		}
		var contents pouch.Pouch
		if wire.Unmarshal(data, &contents) != nil || slices.Contains(slices.Concat(contents.Echoed, contents.Mail), nil) {
			return
		}
		contents.Mail = append(contents.Mail, frames[int(kind)%len(frames)])
		for _, r := range o.second.Home() {
			newPoster(o.second, r).post(&contents, o.second, 2)
		}
		o.Run(20 * time.Second)
		m := o.member.Send(o.town, 100)
		o.trip()
		wantAll(t, "delivered", []*sim.Message{m}, isDelivered)
	})
}
