package claims

import (
	"time"

	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/keptacks"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// A claim's ack is kept like a letter's. Without it, a sender that was away would upload the blob again,
// and would send the whole message again to a replacement phone.

// A keptAck is stored under its recipient's name, so that it can follow the mailbox (handacks.go).
type keptAck struct {
	wire.KeptClaimAck
	counts bool
	words  keptacks.Words // until it does
}

func (a *keptAck) Code(c *wire.Coder) { a.KeptClaimAck.Code(c); c.Flags(&a.counts); a.words.Code(c) }

func ackKey(name string, id wire.ClaimID) []byte {
	return append(keptacks.Prefix(node.ClaimAckTable, name), id[:]...)
}

// ackOf returns nil unless the claim is known to be acknowledged.
func (t *Table) ackOf(c *wire.OldClaim) *wire.ClaimAck {
	var kept keptAck
	id := proof.ClaimID(c)
	switch {
	case t.claims[id] != nil:
		return nil
	case record.Get(t.Node.Store, ackKey(c.To, id), &kept) && kept.counts:
		return &kept.Ack
	}
	return t.formerAckOf(c, id)
}

func (t *Table) keepAck(payer roster.Key, kept *keptAck) {
	t.Mail.KeptAcks().Keep(payer, ackKey(kept.Claim.To, kept.Ack.Claim), kept, kept.At)
	t.Mail.KeptAcks().NoteName(kept.Claim.To)
}

// Release 2.0.0 kept acks without their claims, in rows that could overwrite each other. Those are read
// until they expire.

type formerAck struct {
	wire.ClaimAck
	at time.Time
}

func (a *formerAck) Code(c *wire.Coder) { a.ClaimAck.Code(c); c.Time(&a.at) }

func (t *Table) formerAckOf(c *wire.OldClaim, id wire.ClaimID) *wire.ClaimAck {
	var kept formerAck
	if !record.Get(t.Node.Store, append(record.Key(node.FormerAckTable, c.From[:8]), id[:2]...), &kept) || kept.Claim != id {
		return nil
	}
	return &kept.ClaimAck
}

func (t *Table) sweepAcks() {
	const aTurn = 512
	var old [][]byte
	from, looked := t.acksSwept, 0
	t.acksSwept = nil
	t.Node.Store.Scan([]byte{node.FormerAckTable}, from, func(key, value []byte) bool {
		var kept formerAck
		record.Read(value, &kept)
		if t.Mail.KeptAcks().Expired(kept.at) {
			old = append(old, key)
		}
		looked++
		if looked == aTurn {
			t.acksSwept = key
		}
		return looked < aTurn
	})
	for _, key := range old {
		t.Node.Store.Delete(key)
	}
}
