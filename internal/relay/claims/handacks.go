package claims

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/keptacks"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// Rounds hand on only each pair's last ack. Every other kept ack, of a claim or of a trimmed segment, goes
// from here to its name's present owners.

// A claim's ack costs its receiver a signature's check, and so fewer fit in a frame.
const (
	acksAFrame   = wire.MaxBatch
	claimAckCost = 4
)

// ackPost sends kept acks to peers, a frame at a time and each peer in turn.
type ackPost struct {
	passes []*ackPass
	next   host.Alarm
}

// An ackPass is what one peer has yet to be sent.
type ackPass struct {
	peer     *mesh.Peer
	shelves  []ackShelf
	from     []byte // the row at which the first of those goes on
	lostOnly bool
	unread   bool // the peer has yet to take the last frame
	done     func()
}

// An ackShelf is one name's rows in one table.
type ackShelf struct {
	table byte
	name  string
}

// HandOnAcks implements replicate.Custodian.
func (t *Table) HandOnAcks(p *mesh.Peer, lostOnly bool, done func()) {
	a := &t.acks
	var lost, others, letters []ackShelf
	for _, name := range t.Mail.KeptAcks().NamesIn(p.Cell()) {
		if !t.Cards.HasOnlyItsFirstCard(name) {
			lost = append(lost, ackShelf{node.ClaimAckTable, name})
		} else if !lostOnly {
			others = append(others, ackShelf{node.ClaimAckTable, name})
		}
		if !lostOnly {
			letters = append(letters, ackShelf{node.NamedAckTable, name})
		}
	}
	a.passes = slices.DeleteFunc(a.passes, func(old *ackPass) bool { return old.peer == p && (old.lostOnly || !lostOnly) })
	shelves := slices.Concat(lost, others, letters)
	if len(shelves) == 0 {
		done()
		return
	}
	a.passes = append(a.passes, &ackPass{peer: p, shelves: shelves, lostOnly: lostOnly, done: done})
	a.next.NoLater(t.Node.Host, t.Node.Host.Now()+timers.AckFrame, t.postAcks)
}

func (t *Table) postAcks() {
	a := &t.acks
	// A new link, or a new roster, starts a new pass.
	a.passes = slices.DeleteFunc(a.passes, func(pass *ackPass) bool {
		return len(pass.shelves) == 0 || !pass.peer.Open() || pass.peer.Version() != t.Node.Version()
	})
	if len(a.passes) == 0 {
		return
	}
	a.next.Set(t.Node.Host, t.Node.Host.Now()+timers.AckFrame, t.postAcks)
	at := slices.IndexFunc(a.passes, func(pass *ackPass) bool {
		return !pass.unread && pass.peer.Contact().Link().Backlog() < mesh.MostBacklog/4
	})
	if at < 0 {
		return
	}
	pass := a.passes[at]
	a.passes = append(slices.Delete(a.passes, at, at+1), pass)
	if frame := t.nextAcks(pass); len(frame.Items)+len(frame.Letters) > 0 {
		pass.peer.Send(frame)
		pass.unread = true
		t.AfterPeer(pass.peer, func() { pass.unread = false })
	}
	if len(pass.shelves) == 0 {
		pass.done()
	}
}

func (t *Table) nextAcks(pass *ackPass) *wire.KeptClaimAcks {
	frame := new(wire.KeptClaimAcks)
	for looked := 0; len(pass.shelves) > 0 && looked < acksAFrame; looked += claimAckCost {
		shelf, from := pass.shelves[0], pass.from
		view := t.Cards.View(shelf.name)
		pass.from = nil
		t.Node.Store.Scan(keptacks.Prefix(shelf.table, shelf.name), from, func(key, value []byte) bool {
			if looked >= acksAFrame {
				pass.from = key
				return false
			}
			if shelf.table == node.NamedAckTable {
				looked++
				var kept wire.KeptLetterAck
				record.Read(value, &kept)
				frame.Letters = append(frame.Letters, kept)
				return true
			}
			looked += claimAckCost
			var kept keptAck
			record.Read(value, &kept)
			if kept.counts && (!pass.lostOnly || view.Excludes(kept.Claim.ToKey)) {
				frame.Items = append(frame.Items, kept.KeptClaimAck)
			}
			return true
		})
		if pass.from == nil {
			pass.shelves = pass.shelves[1:]
		}
	}
	return frame
}

// TakeKeptAcks takes the acks that another relay counts.
func (t *Table) TakeKeptAcks(from *mesh.Contact, f *wire.KeptClaimAcks) {
	inTurns(t, from, f.Items, t.takeKeptAck)
	inTurns(t, from, f.Letters, t.Mail.TakeKeptAck)
}

func inTurns[T any](t *Table, from *mesh.Contact, all []T, take func(roster.Key, T)) {
	const itemSize, itemsATurn = 512, 16
	relay := from.Link().Peer()
	for items := range slices.Chunk(all, itemsATurn) {
		t.Mesh.Enqueue(from, len(items)*itemSize, func(done func()) {
			for _, item := range items {
				take(relay, item)
			}
			t.Node.Host.After(0, done)
		})
	}
}

func (t *Table) takeKeptAck(relay roster.Key, item wire.KeptClaimAck) {
	terms, kept := &item.Claim, keptAck{KeptClaimAck: item}
	known := record.Get(t.Node.Store, ackKey(terms.To, item.Ack.Claim), &kept)
	if kept.counts || !known && !t.Mail.WantsAck(item.At) || !t.Node.Owns(terms.To) || !proof.CheckClaimAck(terms, &item.Ack) {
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
