package legacy

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// A relay offers each other relay the old acks of that one's cell, under an edition that changes with the list.
// The other reads the pages unless it has read that edition. So once a network has settled, an offer on each new
// link is all that old acks cost.

const (
	rowsAPage  = 2048
	offerAgain = 5 * time.Second
	// mostFromOne bounds the rows that a liar can have stored. It is more than a busy cell's acks of 30 days.
	mostFromOne = 1 << 23
	// A relay takes more only while it has as much room left as it has spent, up to a limit, since mail needs room too.
	rowBytes, leastRoom, ampleRoom = 128, 4 << 20, 768 << 20
)

// A peerRow is what this relay has had from another.
type peerRow struct {
	edition uint64 // the last that it read to the end
	rows    uint64 // that it made on the other's word alone
}

func (v *peerRow) Code(c *wire.Coder) { c.Uint(&v.edition); c.Uint(&v.rows) }

// An offer is how far the relay at the end of one link has read. On a new link it may have lost its disk.
type offer struct {
	taken     uint64        // the edition that it has
	busyUntil time.Duration // it is reading pages, unless it stays silent so long
}

// Offer makes an offer on each link that lacks the present edition, and again until that is taken: a relay ignores
// one that it does not know yet. Call it when a link opens, and at each roster.
func (a *Acks) Offer() {
	if !a.hasSay() {
		return
	}
	maps.DeleteFunc(a.offers, func(c *mesh.Contact, _ offer) bool { return c.Closed() })
	for _, p := range a.mesh.Peers() {
		a.offerTo(p)
	}
}

// hasSay reports whether this relay has old acks, and others would count its word on them.
func (a *Acks) hasSay() bool { return a.any && a.node.WitnessCell(a.node.Key) != "" }

func (a *Acks) offerTo(p *mesh.Peer) {
	if !p.Open() || a.hasTaken(p) {
		return
	}
	if now := a.node.Host.Now(); now >= a.offers[p.Contact()].busyUntil {
		a.offers[p.Contact()] = offer{busyUntil: now + offerAgain}
		p.Send(&wire.LegacyAcks{Edition: a.editionFor(p), Next: []byte{node.LegacyAckTable}})
	}
	a.offerLater()
}

func (a *Acks) offerLater() { a.again.NoLater(a.node.Host, a.node.Host.Now()+offerAgain, a.Offer) }

func (a *Acks) hasTaken(p *mesh.Peer) bool { return a.offers[p.Contact()].taken == a.editionFor(p) }

// Owes reports whether a peer has yet to take this relay's old acks.
func (a *Acks) Owes(p *mesh.Peer) bool { return a.hasSay() && !a.hasTaken(p) }

// Lacking names the relays that keep this one from being settled, since they have yet to take its old acks. An old
// ack counts on two relays' word, so a burn that came sooner could lose it for good. Every cellmate is waited for,
// and every new owner if the whole cell has gone. Of other cells that names have moved to, two relays will do.
func (a *Acks) Lacking() (names []string) {
	if !a.hasSay() {
		return nil
	}
	for cell, isHeir := range a.findHeirs() {
		var lacking []string
		for _, p := range a.mesh.Cell(cell) {
			if isHeir && p != nil && !a.hasTaken(p) {
				lacking = append(lacking, p.Name())
			}
		}
		if len(lacking) > 1 || cell == a.node.Cell() || !a.node.Seated() {
			names = append(names, lacking...)
		}
	}
	return names
}

// findHeirs reads one row for each name, once for each roster. A name that is counted later is of this relay's own cell.
func (a *Acks) findHeirs() []bool {
	if a.heirsUnder == a.node.Version() {
		return a.heirs
	}
	a.heirs, a.heirsUnder = make([]bool, len(a.node.Roster().Cells)), a.node.Version()
	if a.node.Seated() {
		a.heirs[a.node.Cell()] = true
	}
	for next := afterName(""); next != nil; {
		from := next
		next = nil
		a.node.Store.Scan([]byte{node.LegacyAckTable}, from, func(key, value []byte) bool {
			name := readAck(key, value).To
			a.heirs[a.node.Roster().Home(name)], next = true, afterName(name)
			return false
		})
	}
	return a.heirs
}

// editionFor covers the cells' names too, since those say where each name is at home.
func (a *Acks) editionFor(p *mesh.Peer) uint64 {
	cells := a.node.Roster().Cells
	text := append(binary.BigEndian.AppendUint64(nil, changesIn(a.node.Store)), cells[p.Cell()].Name...)
	for _, cell := range cells {
		text = append(append(text, 0), cell.Name...)
	}
	sum := sha256.Sum256(text)
	return binary.BigEndian.Uint64(sum[:])
}

// HandOn sends one page, and passes over the names of other cells without reading their rows.
func (a *Acks) HandOn(p *mesh.Peer, f *wire.WantLegacyAcks) {
	c, cell := p.Contact(), p.Cell()
	if c == nil {
		return
	}
	if f.Next == nil {
		a.offers[c] = offer{taken: f.Edition}
		a.offerTo(p) // the list may have grown meanwhile
		a.rounds.OldAcksTaken(p)
		return
	}
	a.offers[c] = offer{busyUntil: a.node.Host.Now() + offerAgain}
	a.mesh.Enqueue(c, 0, func(done func()) {
		defer done()
		page := &wire.LegacyAcks{Edition: f.Edition, Next: f.Next}
		full := func(read int) bool { return read >= rowsAPage || len(page.Items) == wire.MaxBatch }
		for read := 0; page.Next != nil && !full(read); {
			from, name := page.Next, "?" // which is nobody's
			page.Next = nil
			a.node.Store.Scan([]byte{node.LegacyAckTable}, from, func(key, value []byte) bool {
				if full(read) {
					page.Next = key
					return false
				}
				read++
				ack := readAck(key, value)
				if ack.To != name && !a.concerns(ack.To, cell) {
					page.Next = afterName(ack.To)
					return false
				}
				name = ack.To
				if ack.Count > 0 {
					page.Items = append(page.Items, ack)
				}
				return true
			})
		}
		c.Send(page)
	})
}

// concerns reports whether a cell should have a name's acks. Those without a name may be any of this relay's names'.
func (a *Acks) concerns(name string, cell int) bool {
	if name == "" {
		return a.findHeirs()[cell]
	}
	return a.node.Roster().Home(name) == cell
}

// afterName is above the keys of all a name's rows, and below those of the next. No name has a byte of 0xff.
func afterName(name string) []byte {
	key := namePrefix(name)
	key[len(key)-1]++
	return key
}

// TakePage takes another relay's offer or page, and asks for the next.
func (a *Acks) TakePage(c *mesh.Contact, f *wire.LegacyAcks) {
	if !c.MayHandIn() || a.node.WitnessCell(c.Link().Peer()) == "" {
		return
	}
	a.mesh.Enqueue(c, 0, func(done func()) {
		defer done()
		store, relay := a.node.Store, c.Link().Peer()
		key := record.Key(node.LegacyPeerTable, relay[:])
		var had peerRow
		record.Get(store, key, &had)
		if had.edition == f.Edition || had.rows >= mostFromOne {
			store.Sync(func() { c.Send(&wire.WantLegacyAcks{Edition: f.Edition}) })
			return
		}
		if len(f.Items) > 0 && store.Room() < min(leastRoom+int64(had.rows)*rowBytes, ampleRoom) {
			return // the other stays unsettled, and offers them again
		}
		mayHaveHad := a.formerNamesOf(relay)
		room := make(map[wire.LegacyAck]int) // for new rows, by name and subject
		for _, ack := range f.Items {
			if ack.To != "" && !mayHaveHad(ack.To) {
				continue
			}
			subject := wire.LegacyAck{To: ack.To, Subject: ack.Subject}
			if _, counted := room[subject]; !counted {
				room[subject] = a.roomForWords(relay, subject)
			}
			if (room[subject] > 0 || store.Get(ackKey(ack)) != nil) && a.takeWord(relay, ack) {
				had.rows++
				room[subject]--
			}
		}
		if f.Next == nil {
			had.edition = f.Edition
			a.Offer()
		}
		a.offerLater() // in case the rest never comes
		record.Put(store, key, &had)
		store.Sync(func() { c.Send(&wire.WantLegacyAcks{Edition: f.Edition, Next: f.Next}) })
	})
}

// formerNamesOf tells which names a relay's cell can ever have been home to. A false old ack hides an old letter, so
// a cell that is seized whole must have no say about other mail. The cells of the first roster that are still there
// always were, so a former home beats them all.
func (a *Acks) formerNamesOf(relay roster.Key) func(name string) bool {
	newest, past := a.node.Roster(), &roster.Roster{Cells: make([]roster.Cell, 1)}
	if cell, _, seated := newest.Find(relay); seated {
		past.Cells[0].Name = newest.Cells[cell].Name
	} else if gone := a.node.Removed(relay); gone != nil {
		past.Cells[0].Name = gone.Cell
	}
	for _, cell := range newest.Cells {
		if cell.Added.IsZero() {
			past.Cells = append(past.Cells, cell)
		}
	}
	return func(name string) bool { return roster.CheckName(name) == nil && past.Home(name) == 0 }
}

// unheardOfFormerHome is the most relays that have yet to hand over, in any other cell that a name may have come from.
func (a *Acks) unheardOfFormerHome(name string) (most int) {
	unheard := make(map[string]int)
	count := func(relay roster.Key) {
		if a.rounds.HasAllFrom(relay) || !a.formerNamesOf(relay)(name) {
			return
		}
		cell := a.node.WitnessCell(relay)
		unheard[cell]++
		most = max(most, unheard[cell])
	}
	for _, p := range a.mesh.Peers() {
		if p.Cell() != a.node.Cell() {
			count(p.Key())
		}
	}
	for _, gone := range a.node.Roster().Removed {
		if gone.Awaited {
			count(gone.Key)
		}
	}
	return most
}

// roomForWords is how many more rows of an ack's subject a relay may have stored.
func (a *Acks) roomForWords(relay roster.Key, ack wire.LegacyAck) int {
	room := wordsASubject
	a.eachRowOf(ack.To, ack.Subject, func(_, value []byte) {
		var row ackRow
		record.Read(value, &row)
		if row.count > 0 || slices.ContainsFunc(row.words, func(w word) bool { return w.relay == relay }) {
			room--
		}
	})
	return room
}

// takeWord counts as much of an ack as two relays of one cell have given, since one of those is honest.
func (a *Acks) takeWord(relay roster.Key, ack wire.LegacyAck) (isNewRow bool) {
	store, cell := a.node.Store, a.node.WitnessCell(relay)
	var row ackRow
	known := record.Get(store, ackKey(ack), &row)
	if ack.Count <= row.count || slices.Contains(row.words, word{relay, ack.Count}) {
		return false
	}
	row.words = slices.DeleteFunc(row.words, func(w word) bool { return w.relay == relay })
	agreed := ack
	agreed.Count = 0
	for _, other := range row.words {
		if a.node.WitnessCell(other.relay) == cell {
			agreed.Count = max(agreed.Count, min(other.count, ack.Count))
		}
	}
	row.words = append(row.words[max(len(row.words)+1-mostWords, 0):], word{relay, ack.Count})
	record.Put(store, ackKey(ack), &row)
	keepAck(store, agreed)
	a.any, a.anyWord = a.any || agreed.Count > 0, true
	return !known
}
