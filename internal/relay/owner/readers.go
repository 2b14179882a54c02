package owner

import (
	"bytes"

	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// A phone of release 4.0.0 cannot open a letter to many. So each owner keeps which keys have said, on their own links,
// that they can. That is never handed on: without it a sender only seals singly, until the phone has connected again.

func readerRow(key wire.KeyStart) []byte { return record.Key(node.ReaderTable, key[:]) }

// NoteReader takes a device's word on its own link.
func (o *Owner) NoteReader(key wire.KeyID, reads bool) {
	row := readerRow(wire.KeyStart(key[:]))
	switch stored := o.node.Store.Get(row); {
	case reads && !bytes.Equal(stored, key[:]):
		o.node.Store.Put(row, key[:])
	case !reads && bytes.Equal(stored, key[:]):
		o.node.Store.Delete(row)
	}
}

func (o *Owner) serveReaders(from node.Origin, device roster.Key, f *wire.ReadersRequest) {
	pair := o.pairs.With(device)
	if pair == nil || o.node.Cell() < 0 {
		return
	}
	bits := make([]byte, (len(f.Keys)+7)/8)
	var keys []wire.KeyID
	for i, asked := range f.Keys {
		if stored := o.node.Store.Get(readerRow(asked)); len(stored) == len(wire.KeyID{}) {
			bits[i/8] |= 1 << (i % 8)
			keys = append(keys, wire.KeyID(stored))
		}
	}
	o.Reply(from, &wire.Readers{Nonce: f.Nonce, Bits: bits, Vouch: wire.Vouch{Seat: o.node.Seat(), Proof: pair.Readers(f, bits, keys)}})
}
