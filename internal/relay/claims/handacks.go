package claims

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// A letter's ack covers the letters before it, and rounds hand on each pair's last. A claim's ack covers
// nothing else, so every one goes to the name's present owners. No verdict waits for that.

const acksAFrame = 128

// ackPost sends kept acks to peers, a frame at a time and each peer in turn.
type ackPost struct {
	homes      map[string]int // of every name that has had kept acks: its cell, or -1 until that is needed
	homesUnder uint64         // the roster version
	passes     []*ackPass
	next       host.Alarm
}

// An ackPass is what one peer has yet to be sent.
type ackPass struct {
	peer     *mesh.Peer
	names    []string
	from     []byte // the row at which the first name goes on
	lostOnly bool
}

func (a *ackPost) noteName(name string) {
	if _, known := a.homes[name]; !known {
		a.homes[name] = -1
	}
}

// loadAckNames reads one row for each name.
func (t *Table) loadAckNames() {
	t.acks.homes = make(map[string]int)
	for from := []byte{node.ClaimAckTable}; from != nil; {
		start := from
		from = nil
		t.Node.Store.Scan([]byte{node.ClaimAckTable}, start, func(key, _ []byte) bool {
			name := string(key[2 : 2+key[1]])
			t.acks.noteName(name)
			from = append(ackPrefix(name), slices.Repeat([]byte{0xff}, len(wire.ClaimID{})+1)...)
			return false
		})
	}
}

func (t *Table) ackNamesIn(cell int) (names []string) {
	stale := t.acks.homesUnder != t.Node.Version()
	t.acks.homesUnder = t.Node.Version()
	for name, home := range t.acks.homes {
		if stale || home < 0 {
			home = t.Node.Roster().Home(name)
			t.acks.homes[name] = home
		}
		if home == cell {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// HandOnAcks implements replicate.Custodian.
func (t *Table) HandOnAcks(p *mesh.Peer, lostOnly bool) {
	a := &t.acks
	var lost, others []string
	for _, name := range t.ackNamesIn(p.Cell()) {
		if !t.Cards.HasOnlyItsFirstCard(name) {
			lost = append(lost, name)
		} else if !lostOnly {
			others = append(others, name)
		}
	}
	a.passes = slices.DeleteFunc(a.passes, func(old *ackPass) bool { return old.peer == p && (old.lostOnly || !lostOnly) })
	if names := append(lost, others...); len(names) > 0 {
		a.passes = append(a.passes, &ackPass{peer: p, names: names, lostOnly: lostOnly})
		a.next.NoLater(t.Node.Host, t.Node.Host.Now()+timers.AckFrame, t.postAcks)
	}
}

func (t *Table) postAcks() {
	a := &t.acks
	// A new link, or a new roster, starts a new pass.
	a.passes = slices.DeleteFunc(a.passes, func(pass *ackPass) bool {
		return len(pass.names) == 0 || !pass.peer.Open() || pass.peer.Version() != t.Node.Version()
	})
	if len(a.passes) == 0 {
		return
	}
	pass := a.passes[0]
	a.passes = append(a.passes[1:], pass)
	if pass.peer.Contact().Link().Backlog() < mesh.MostBacklog/4 {
		if frame := t.nextAcks(pass); len(frame.Items) > 0 {
			pass.peer.Send(frame)
		}
	}
	a.next.Set(t.Node.Host, t.Node.Host.Now()+timers.AckFrame, t.postAcks)
}

func (t *Table) nextAcks(pass *ackPass) *wire.KeptClaimAcks {
	frame := new(wire.KeptClaimAcks)
	for looked := 0; len(pass.names) > 0 && looked < acksAFrame; looked++ {
		name, from := pass.names[0], pass.from
		view := t.Cards.View(name)
		pass.from = nil
		t.Node.Store.Scan(ackPrefix(name), from, func(key, value []byte) bool {
			if looked == acksAFrame {
				pass.from = key
				return false
			}
			looked++
			var kept keptAck
			record.Read(value, &kept)
			if kept.counts && (!pass.lostOnly || view.Excludes(kept.Claim.ToKey)) {
				frame.Items = append(frame.Items, kept.KeptClaimAck)
			}
			return true
		})
		if pass.from == nil {
			pass.names = pass.names[1:]
		}
	}
	return frame
}

// TakeKeptAcks takes the acks that another relay counts.
func (t *Table) TakeKeptAcks(from *mesh.Contact, f *wire.KeptClaimAcks) {
	const itemSize, itemsATurn = 512, 16 // a new one takes a signature's check
	relay := from.Link().Peer()
	for items := range slices.Chunk(f.Items, itemsATurn) {
		t.Mesh.Enqueue(from, len(items)*itemSize, func(done func()) {
			for _, item := range items {
				t.takeKeptAck(relay, item)
			}
			t.Node.Host.After(0, done)
		})
	}
}

func (t *Table) takeKeptAck(relay roster.Key, item wire.KeptClaimAck) {
	terms, kept := &item.Claim, keptAck{KeptClaimAck: item}
	known := record.Get(t.Node.Store, ackKey(terms.To, item.Ack.Claim), &kept)
	// Acks only save repeats, so those of other relays must not take the room of new mail.
	unwanted := t.Mail.KeptAcks().Expired(item.At) || t.Node.Store.Room() < 3*t.limits.DiskReserve
	if kept.counts || !known && unwanted || !t.Node.Owns(terms.To) || !proof.CheckClaimAck(terms, &item.Ack) {
		return
	}
	agreed, isNew := kept.words.Add(t.Node, relay, 1)
	kept.counts = agreed > 0 || t.Cards.Complete() && t.Cards.View(terms.To).Holds(terms.ToKey)
	if now := t.Node.Host.Clock().Wall; kept.At.After(now) {
		kept.At = now
	}
	if kept.counts {
		kept.Ack, kept.words = item.Ack, nil
	}
	if kept.counts || isNew {
		t.keepAck(relay, &kept)
	}
	if c := t.claims[item.Ack.Claim]; c != nil && kept.counts {
		t.acknowledgeLetter(terms, &item.Ack)
		t.drop(c)
	}
}
