package cards

import (
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/timers"
)

// Another cell's first card does not come by itself. So a relay that waits for a name to be enrolled or adopted
// asks the name's keepers, and they send its card as soon as they have one. Its home alone may be down.
type wants struct {
	needed map[string]bool               // for mail that is stored here
	asked  *recent.Map[string, struct{}] // for devices, which also ask again themselves

	informed map[*mesh.Peer]bool // have been told all that this relay wants
	inform   host.Alarm
	repeatAt time.Duration

	askers []asker // the other end
}

// An asker is a relay that wants cards that this cell keeps. Two names with one hash cost only a needless card.
type asker struct {
	*mesh.Contact
	names *recent.Map[uint32, struct{}]
}

const (
	mostAsked   = 1 << 17
	mostWatched = 1 << 21 // for all askers together
)

func newWants() wants {
	return wants{needed: make(map[string]bool), asked: recent.New[string, struct{}](mostAsked), informed: make(map[*mesh.Peer]bool)}
}

// Want has the observer told when a name gets a card of an active enroller.
func (d *Directory) Want(name string) {
	d.want(name, func(p *mesh.Peer, f wire.Frame) { p.Send(f) })
}

// WantLazily is Want for a name that its owners have just denied, or are late with. The other keepers are unlikely to know
// better, so the question waits to share a packet. It would otherwise cost nine.
func (d *Directory) WantLazily(name string) { d.want(name, (*mesh.Peer).SendSoon) }

func (d *Directory) want(name string, send func(*mesh.Peer, wire.Frame)) {
	if _, asked := d.wants.asked.Get(name); !asked {
		d.wants.asked.Put(name, struct{}{})
		d.askKeepers(name, send)
	}
}

// Need is Want for the sender of stored mail. No number of other wants makes the relay forget it.
func (d *Directory) Need(name string) {
	if !d.wants.needed[name] {
		d.wants.needed[name] = true
		d.repeatAllWants() // they come by the thousand, when an enroller goes
	}
}

func (d *Directory) askKeepers(name string, send func(*mesh.Peer, wire.Frame)) {
	cells := d.cellsToAsk(name)
	for _, p := range d.mesh.Peers() {
		if slices.Contains(cells, p.Cell()) {
			send(p, &wire.WantCards{Names: []string{name}})
		}
	}
}

// cellsToAsk is nil for a name that this relay's cell keeps, whose card comes unasked.
func (d *Directory) cellsToAsk(name string) []int {
	if keepers := d.node.Roster().Keepers(name); !slices.Contains(keepers, d.placed.own) {
		return keepers
	}
	return nil
}

// RepeatWants tells a peer again what this relay waits for. It follows a new link or roster.
func (d *Directory) RepeatWants(p *mesh.Peer) {
	delete(d.wants.informed, p)
	d.sendWantsSoon()
}

func (d *Directory) repeatAllWants() {
	clear(d.wants.informed)
	d.sendWantsSoon()
}

func (d *Directory) sendWantsSoon() {
	if !d.wants.inform.IsSet() && len(d.wants.needed)+d.wants.asked.Len() > 0 {
		d.node.After(&d.wants.inform, timers.GatherWants, d.sendWants)
	}
}

func (d *Directory) sendWants() {
	byCell := make(map[int][]string)
	for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(d.wants.needed)), d.wants.asked.Keys) {
		for _, cell := range d.cellsToAsk(name) {
			byCell[cell] = append(byCell[cell], name)
		}
	}
	for _, p := range d.mesh.Peers() {
		if names := byCell[p.Cell()]; !d.wants.informed[p] {
			d.wants.informed[p] = true
			slices.Sort(names) // so that a simulation replays exactly
			for batch := range slices.Chunk(names, wire.MaxBatch) {
				p.Send(&wire.WantCards{Names: batch})
			}
		}
	}
}

// Housekeep reports cached cards. Now and then it repeats all wants, since keepers remember only so many.
func (d *Directory) Housekeep() {
	d.reviewTouch()
	d.reportCached()
	d.wants.askers = slices.DeleteFunc(d.wants.askers, asker.Closed)
	if now := d.node.Host.Now(); now >= d.wants.repeatAt {
		d.wants.repeatAt = now + timers.RepeatWants
		d.repeatAllWants()
	}
}

// TakeWants sends another relay the cards that are there, and remembers the other names.
func (d *Directory) TakeWants(from *mesh.Contact, f *wire.WantCards) {
	if from.Role() != mesh.SeatedRelay {
		return
	}
	d.mesh.Enqueue(from, 64*len(f.Names), func(done func()) {
		answer, watched := new(wire.Cards), d.watchedFor(from)
		for _, name := range f.Names {
			if c := d.activeCard(name); c != nil {
				answer.Cards = append(answer.Cards, c.Bytes())
			} else {
				watched.Put(uint32(hashOf(name)), struct{}{})
			}
		}
		for batch := range slices.Chunk(answer.Cards, recordsAPage) {
			from.Send(&wire.Cards{Cards: batch})
		}
		done()
	})
}

// watchedFor keeps one list for each relay, on its latest link.
func (d *Directory) watchedFor(c *mesh.Contact) *recent.Map[uint32, struct{}] {
	at := slices.IndexFunc(d.wants.askers, func(a asker) bool { return a.Link().Peer() == c.Link().Peer() })
	if at < 0 {
		at = len(d.wants.askers)
		d.wants.askers = append(d.wants.askers, asker{names: recent.New[uint32, struct{}](mostWatched / (3 * len(d.placed.cells)))})
	}
	d.wants.askers[at].Contact = c
	return d.wants.askers[at].names
}

// activeCard is the card by which a name is held, if an active enroller has signed it.
func (d *Directory) activeCard(name string) *card.Card {
	if n := d.table.open(name); n.standing == card.Active {
		return n.Holder
	}
	return nil
}

// meetWants follows a new record.
func (d *Directory) meetWants(c *card.Card) {
	if c.Revoked || d.table.signers[c.Enroller] != card.Active {
		return
	}
	delete(d.wants.needed, c.Name)
	d.wants.asked.Delete(c.Name)
	hash := uint32(hashOf(c.Name))
	for _, a := range d.wants.askers {
		if a.names.Has(hash) {
			a.names.Delete(hash)
			a.Send(&wire.Cards{Cards: [][]byte{c.Bytes()}})
		}
	}
}
