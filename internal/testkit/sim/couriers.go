package sim

import (
	"bytes"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/pouch"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
)

// carrying is a device's part in moving pouches.
type carrying struct {
	Courier bool
	Cheat   Cheat // see LetCheat; empty while it is honest

	handing map[*Device]*joiner
	pouches map[pouch.ID]bool // its own, that are in the ledger
}

// Carry makes a member of a camp its courier, now and after each start.
func (d *Device) Carry() {
	d.Net.Logf("%s is a courier", d)
	d.Courier = true
	d.Do(func() {
		d.Endpoint.SetCourier(true)
		d.Camp.Advertise(d)
	})
}

// A Cheat is what a false courier does to each pouch and reply that it hands on.
type Cheat string

const (
	Drops    Cheat = "drops"
	Alters   Cheat = "alters"
	KeepsOne Cheat = "keeps one" // of each member's replies
	Replays  Cheat = "replays"   // an earlier one for the same peer, in the place of the new
)

// Cheats lists them all.
var Cheats = []Cheat{Drops, Alters, KeepsOne, Replays}

// A joiner puts the pieces on one link together.
type joiner []byte

func (j *joiner) join(f *wire.PouchPiece) *pouch.Packet {
	if len(f.Data) == 0 || f.Offset > len(*j) {
		return nil
	}
	*j = append((*j)[:f.Offset], f.Data...)
	packet := new(pouch.Packet)
	if !f.Last || wire.Unmarshal(slices.Clone(*j), packet) != nil {
		return nil
	}
	return packet
}

// A cheater stands between a courier's own code, which is honest, and its links.
type cheater struct {
	Meddler
	courier *Device
	joiners map[host.Link]*joiner
	earlier map[roster.Key][]pouch.Set
}

// LetCheat restarts a courier, so that it does whatever its Cheat then says.
func (d *Device) LetCheat() {
	c := &cheater{courier: d, earlier: make(map[roster.Key][]pouch.Set)}
	c.Speak = c.speak
	d.Layer = func(h host.Host, start func(host.Host) host.Machine) host.Machine {
		c.joiners = make(map[host.Link]*joiner)
		c.Layer(h, start)
		return c
	}
	d.Kill()
	d.Start()
}

// Received hides the peers' confirmations, since they are of the altered packets.
func (c *cheater) Received(l host.Link, f wire.Frame) {
	if piece, ok := f.(*wire.PouchPiece); !ok || len(piece.Data) > 0 {
		c.Meddler.Received(l, f)
	}
}

func (c *cheater) speak(l host.Link, f wire.Frame) {
	piece, ok := f.(*wire.PouchPiece)
	if !ok || len(piece.Data) == 0 {
		l.Send(f)
		return
	}
	c.After(0, func() {
		if slices.Contains(c.open, meddledLink{l, &c.Meddler}) {
			c.Meddler.Received(l, &wire.PouchPiece{Confirmed: len(piece.Data)})
		}
	})
	if c.joiners[l] == nil {
		c.joiners[l] = new(joiner)
	}
	packet := c.joiners[l].join(piece)
	if packet == nil {
		return
	}
	if len(packet.Copies) > 0 {
		c.spoil(l.Peer(), packet)
	}
	data := wire.Marshal(nil, packet)
	for at := 0; at < len(data); at += wire.MaxPiece {
		end := min(at+wire.MaxPiece, len(data))
		l.Send(&wire.PouchPiece{Offset: at, Last: end == len(data), Data: data[at:end]})
	}
}

func (c *cheater) spoil(peer roster.Key, packet *pouch.Packet) {
	n := c.courier.Net
	switch c.courier.Cheat {
	case Drops:
		packet.Copies = nil
	case Alters:
		for _, one := range packet.Copies {
			one.Sealed[n.IntN(len(one.Sealed))] ^= 1 << n.IntN(8)
		}
	case KeepsOne:
		packet.Copies = packet.Copies[n.IntN(len(packet.Copies)):][:1]
	case Replays:
		if earlier := c.earlier[peer]; len(earlier) > 0 {
			packet.Set = earlier[n.IntN(len(earlier))]
		}
	default:
		c.earlier[peer] = append(c.earlier[peer], packet.Set)
	}
}

// watchPouches opens each pouch that a member hands to a courier.
func (n *Network) watchPouches(from, to *Device, f *wire.PouchPiece) {
	if from.handing == nil {
		from.handing = make(map[*Device]*joiner)
	}
	if from.handing[to] == nil {
		from.handing[to] = new(joiner)
	}
	if packet := from.handing[to].join(f); packet != nil && packet.Kind == pouch.Carry {
		n.enterPouch(from, packet.Set, from.CheckMayCarry)
	}
}

// OpenPouch reads a pouch with its relays' keys. It returns nil if no copy opens.
func (n *Network) OpenPouch(set pouch.Set) (opened *pouch.Opened) {
	for _, one := range set.Copies {
		if r := n.ByKey[one.Relay]; opened == nil && r != nil {
			opened, _ = pouch.Open(one.Sealed, r.key, set.ID)
		}
	}
	return opened
}

// enterPouch enters what a pouch holds in the ledger.
func (n *Network) enterPouch(from *Device, set pouch.Set, checkExpiry func()) {
	opened := n.OpenPouch(set)
	if opened == nil || from.pouches[set.ID] || opened.Signer != from.Key { // it is spoilt, replayed or only carried
		return
	}
	if from.pouches == nil {
		from.pouches = make(map[pouch.ID]bool)
	}
	from.pouches[set.ID] = true
	n.noteReplyKeys(from, set)
	if len(opened.Mail) > 0 {
		checkExpiry()
	}
	for _, frame := range slices.Concat(opened.Mail, opened.Echoed) {
		switch f := frame.(type) {
		case *wire.Upload:
			from.noteRoute(f.Letter.Route)
			n.enter(from, &f.Letter)
		case *wire.Acknowledge:
			n.enterAnswer(from, f.Answer)
		}
	}
}

// A Stick is a file of pouches.
type Stick struct{ File []byte }

// BeginSwap has the device swap with a stick. Done is not called if the device stops first.
func (d *Device) BeginSwap(stick *Stick, done func(report.Swap, error)) {
	n := d.Net
	n.Logf("%s swaps with a stick", d)
	d.Do(func() {
		swap, err := d.Endpoint.BeginSwap()
		if err != nil {
			done(report.Swap{}, err)
			return
		}
		finish := func(err error) {
			if err == nil {
				stick.File = d.writeStick(swap.Next)
			}
			outcome := swap.Outcome()
			swap.End(err == nil)
			d.Endpoint.ConfirmSwap()
			done(outcome, err)
		}
		var update []byte
		if stick.File != nil {
			update, err = pouch.ReadStick(bytes.NewReader(stick.File), d.Endpoint.Bundle(), swap.Take)
		}
		if err != nil {
			finish(err)
		} else {
			swap.Exchange(update, finish)
		}
	})
}

func (d *Device) writeStick(next func() *pouch.Entry) []byte {
	var file bytes.Buffer
	n, w := d.Net, pouch.NewStickWriter(&file, d.Endpoint.Bundle())
	for e := next(); e != nil; e = next() {
		w.Add(e)
		n.enterPouch(d, e.Pouch, func() {
			if d.pastExpiry() {
				n.Failf("P4: %s put mail on a stick under an expired roster", d)
			}
		})
	}
	n.Must(w.Close())
	return file.Bytes()
}

// Swap is BeginSwap for one that must succeed.
func (d *Device) Swap(stick *Stick) (outcome report.Swap) {
	ended := false
	d.BeginSwap(stick, func(result report.Swap, err error) {
		d.Net.Must(err)
		outcome, ended = result, true
	})
	d.Net.Await("a swap to end", 3*minute, func() bool { return ended })
	return outcome
}

// Road lets a courier reach everything but its camp, and the camp nothing but itself.
func (c *Camp) Road(courier *Device) *Cut {
	c.net.Logf("%s drives to town", courier)
	stays := func(node *world.Node) bool { d, ok := node.Role.(*Device); return ok && d.Camp == c && d != courier }
	return c.net.Block(func(from, to *world.Node) bool { return stays(from) != stays(to) })
}

// planJourney makes some storms long enough for a few round trips.
func (s *storm) planJourney() {
	if s.OneIn(3) {
		s.stretch = max(s.stretch, 2)
		s.after(s.Between(0, 20*time.Second), pick(s, []func(){s.sendCourier, s.sendCourier, s.sendStick}))
	}
}

// courier gives the camp one if it has none. It may cheat.
func (s *storm) courier() *Device {
	d := lists.Find(s.camp().Devices, func(d *Device) bool { return d.Courier && !d.Destroyed })
	if d == nil {
		d = pick(s, s.camp().Devices)
		d.Carry()
		if d.Layer == nil && s.OneIn(2) {
			d.LetCheat()
		}
	}
	return d
}

// sendCourier has the camp go without its uplink, while a courier stays online in it, or drives to and fro.
func (s *storm) sendCourier() {
	courier := s.courier()
	others := slices.DeleteFunc(slices.Clone(s.camp().Devices), func(d *Device) bool { return d == courier })
	s.legs(s.OneIn(3), func(inTown, stays bool) *Cut {
		courier.Cheat = pick(s, append(make([]Cheat, 2*len(Cheats)), Cheats...))
		courier.NetworkChanged()
		switch {
		case stays:
			return s.camp().Isolate(others...)
		case inTown:
			return s.camp().Road(courier)
		}
		courier.Do(func() { s.camp().Advertise(courier) })
		return s.camp().Isolate()
	})
}

// sendStick at times goes back to an older copy of the file.
func (s *storm) sendStick() {
	stick, town := new(Stick), s.anyDevice()
	var copies [][]byte
	s.legs(false, func(inTown, _ bool) *Cut {
		swapper := pick(s, s.camp().Devices)
		if inTown {
			swapper = town
		}
		copies = append(copies, stick.File)
		if s.OneIn(6) {
			stick.File = pick(s, copies)
		}
		swapper.BeginSwap(stick, func(report.Swap, error) {})
		return s.camp().Road(town)
	})
}

// legs runs one journey at a time, leg by leg, with mail written on each. It may end at any moment, as the uplink returns.
func (s *storm) legs(stays bool, leg func(inTown, stays bool) *Cut) {
	var next func(inTown bool)
	next = func(inTown bool) {
		cut, length := leg(inTown, stays), s.Between(5*time.Second, 40*time.Second)
		s.after(s.Between(0, length), s.talk)
		s.after(length, func() {
			cut.Heal()
			s.camp().onJourney = !s.OneIn(8)
			if s.camp().onJourney {
				next(!inTown)
			}
		})
	}
	if !s.camp().onJourney {
		s.camp().onJourney = true
		next(false)
		for _, d := range s.camp().Devices {
			d.NetworkChanged() // or most of a leg would pass before it misses its relays
		}
	}
}
