package owner

import (
	"bytes"
	"slices"

	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// A phone of release 4.0.0 cannot open a letter to many, and a relay of that release cannot be handed one. So each owner keeps
// what each key has last said of that on its own link, and allows the form to nobody while a cellmate is so old. The keys' word is
// never handed on: without it a sender only seals singly, until the phone has connected again.

func readerRow(key wire.KeyStart) []byte { return record.Key(node.ReaderTable, key[:]) }

// wordOf is the value of a key's row.
func wordOf(key wire.KeyID, reads bool) []byte {
	if reads {
		return key[:]
	}
	return append(key[:], 0)
}

// NoteReader takes a device's word on its own link.
func (o *Owner) NoteReader(key wire.KeyID, reads bool) {
	if !o.hasSaid(key, reads) {
		o.node.Store.Put(readerRow(wire.KeyStart(key[:])), wordOf(key, reads))
	}
}

func (o *Owner) hasSaid(key wire.KeyID, reads bool) bool {
	return bytes.Equal(o.node.Store.Get(readerRow(wire.KeyStart(key[:]))), wordOf(key, reads))
}

// hasOldMate is for a relay with a seat.
func (o *Owner) hasOldMate() bool {
	mates := o.mesh.Cell(o.node.Cell())
	return slices.ContainsFunc(mates[:], func(p *mesh.Peer) bool { return p != nil && p.RunsReleaseBefore(wire.FirstWithMany) })
}

// isUnreadable reports whether a waiting letter is one to many, for a phone that has since gone back to an older release.
func (o *Owner) isUnreadable(q *mailbox.Queue, ref wire.Ref, to wire.KeyID) bool {
	if !o.hasSaid(to, false) {
		return false
	}
	l := q.Read(ref)
	return l != nil && l.Form == wire.Shared
}

func (o *Owner) serveReaders(from node.Origin, device roster.Key, f *wire.ReadersRequest) {
	pair := o.pairs.With(device)
	if pair == nil || o.node.Cell() < 0 {
		return
	}
	bits := make([]byte, (len(f.Keys)+7)/8)
	var keys []wire.KeyID
	for i, asked := range f.Keys {
		if stored := o.node.Store.Get(readerRow(asked)); len(stored) == len(wire.KeyID{}) && !o.hasOldMate() {
			bits[i/8] |= 1 << (i % 8)
			keys = append(keys, wire.KeyID(stored))
		}
	}
	o.Reply(from, &wire.Readers{Nonce: f.Nonce, Bits: bits, Vouch: wire.Vouch{Seat: o.node.Seat(), Proof: pair.Readers(f, bits, keys)}})
}
