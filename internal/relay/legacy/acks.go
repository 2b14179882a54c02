package legacy

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// Old acks delete nothing. They serve a phone that was restored or replaced, when a sender or a relay brings it
// mail that its lost store had taken. A backup may be restored at any time, so they are kept for good.

// An ackRow is stored under all of a wire.LegacyAck but its count.
type ackRow struct {
	count uint64 // what this relay counts
	words []word // higher counts, which only one relay of a cell has given so far
}

type word struct {
	relay roster.Key
	count uint64
}

func (v *ackRow) Code(c *wire.Coder) {
	c.Uint(&v.count)
	wire.List(c, &v.words, mostWords, func(w *word, c *wire.Coder) { c.Fixed(w.relay[:]); c.Uint(&w.count) })
}

// mostWords is more than the relays of all the cells that a mailbox is likely to pass through.
const mostWords = 64

func namePrefix(name string) []byte {
	return append([]byte{node.LegacyAckTable, byte(len(name))}, name...)
}

func ackKey(a wire.LegacyAck) []byte {
	return slices.Concat(namePrefix(a.To), a.Subject[:], a.ToKey[:], []byte(a.From))
}

// readAck undoes ackKey, and adds the count.
func readAck(key, value []byte) wire.LegacyAck {
	var row ackRow
	record.Read(value, &row)
	name, rest := key[2:2+key[1]], key[2+key[1]:]
	const subjectSize, keySize = len(wire.ID{}), len(wire.KeyID{})
	return wire.LegacyAck{
		To: string(name), Subject: wire.ID(rest), ToKey: wire.KeyID(rest[subjectSize:]), From: string(rest[subjectSize+keySize:]), Count: row.count,
	}
}

// A changeCount is how often a count has risen in a store. It is zero in a network that never had old mail.
type changeCount struct{ n uint64 }

func (v *changeCount) Code(c *wire.Coder) { c.Uint(&v.n) }

var changesKey = []byte{node.LegacyPeerTable}

func changesIn(store host.Store) uint64 {
	var changes changeCount
	record.Get(store, changesKey, &changes)
	return changes.n
}

// keepAck stores an ack that counts.
func keepAck(store host.Store, a wire.LegacyAck) {
	var row ackRow
	record.Get(store, ackKey(a), &row)
	if a.Count <= row.count {
		return
	}
	row.count, row.words = a.Count, slices.DeleteFunc(row.words, func(w word) bool { return w.count <= a.Count })
	record.Put(store, ackKey(a), &row)
	record.Put(store, changesKey, &changeCount{changesIn(store) + 1})
}

// Acks is the old acks of a relay that runs.
type Acks struct {
	node    *node.Node
	mesh    *mesh.Mesh
	any     bool // some count
	anyWord bool // some are stored, if only on one relay's word
	offers  map[*mesh.Contact]offer
	again   host.Alarm
	rounds  Rounds

	heirs      []bool // by cell: some of its names have acks here
	heirsUnder uint64 // the roster's version
}

// Rounds is the part of a relay that hands letters and answers to other relays.
type Rounds interface {
	// OldAcksTaken follows a change to Lacking, or to Owes for a peer.
	OldAcksTaken(p *mesh.Peer)
	// HasAllFrom reports whether another relay has handed over all that it has for this one, its old acks included.
	HasAllFrom(relay roster.Key) bool
}

// LoadAcks reads one row.
func LoadAcks(n *node.Node, m *mesh.Mesh, rounds Rounds) *Acks {
	return &Acks{node: n, mesh: m, any: changesIn(n.Store) > 0, anyWord: !isEmpty(n.Store, node.LegacyAckTable), rounds: rounds, offers: make(map[*mesh.Contact]offer)}
}

// Show gives a recipient the acks of the ids that it asks about, and reports whether the relay may yet be handed more
// of those, or of its letters. It must come before the owner's reply.
func (a *Acks) Show(c *mesh.Contact, f *wire.Ask) (partial bool) {
	found, unconfirmed, cutShort := a.find(f)
	for page := range slices.Chunk(found, wire.MaxBatch) {
		c.Send(&wire.LegacyAcks{Items: page})
	}
	// Two relays of a cell will do unless they differ. One of them may then be a liar, and the third decides.
	unheard := a.unheardOfFormerHome(f.To)
	return cutShort || unheard > 1 || (unheard == 1 && unconfirmed)
}

// find also reports whether some ack has only one relay's word so far, and whether a subject had too many rows to read.
func (a *Acks) find(f *wire.Ask) (found []wire.LegacyAck, unconfirmed, cutShort bool) {
	if !a.anyWord {
		return nil, false, false
	}
	for i, id := range f.IDs {
		if slices.Contains(f.IDs[:i], id) {
			continue
		}
		for _, name := range []string{f.To, ""} {
			whole := a.eachRowOf(name, id, func(key, value []byte) {
				if ack := readAck(key, value); ack.Count > 0 {
					found = append(found, ack)
				} else {
					unconfirmed = true
				}
			})
			cutShort = cutShort || !whole
		}
	}
	return found, unconfirmed, cutShort
}

// A subject has a row or two for each phone that has had the name. One relay may give its word on wordsASubject of
// them, so the rows that are read include the true ones even after several liars.
const (
	wordsASubject = 32
	rowsASubject  = 8 * wordsASubject
)

// eachRowOf visits the first rowsASubject rows of a subject, and reports whether those are all.
func (a *Acks) eachRowOf(name string, subject wire.ID, visit func(key, value []byte)) (whole bool) {
	read := 0
	a.node.Store.Scan(append(namePrefix(name), subject[:]...), nil, func(key, value []byte) bool {
		if read++; read <= rowsASubject {
			visit(key, value)
		}
		return read <= rowsASubject
	})
	return read <= rowsASubject
}

// ListLast gives a phone its own last ack of each sender's mail, in pages that suit a thin link.
func (a *Acks) ListLast(c *mesh.Contact, device *card.Card, f *wire.WantLegacyAcks) {
	const shortPage = 32
	own := device.KeyID()
	a.mesh.Enqueue(c, 0, func(done func()) {
		defer done()
		page, prefix, read := &wire.LegacyAcks{Edition: f.Edition}, namePrefix(device.Name), 0
		a.node.Store.Scan(prefix, append(slices.Clip(prefix), f.Next...), func(key, value []byte) bool {
			if read == rowsAPage || len(page.Items) == shortPage {
				page.Next = key[len(prefix):]
				return false
			}
			read++
			if ack := readAck(key, value); ack.Count > 0 && ack.From != "" && ack.ToKey == own {
				page.Items = append(page.Items, ack)
			}
			return true
		})
		page.Partial = a.unheardOfFormerHome(device.Name) > 1
		c.Send(page)
	})
}
