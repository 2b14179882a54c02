package rows

import (
	"cmp"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
)

// A page that a disk puts back from an earlier moment has messages that were erased since. So each box keeps the
// positions that it has erased, as Spans.
const (
	ErasedInboxTable  = 0xb8
	ErasedOutboxTable = 0xb9
)

// Erased returns those of InboxTable or OutboxTable.
func Erased(store host.Store, box byte) Spans {
	if box == InboxTable {
		return Spans{store, ErasedInboxTable}
	}
	return Spans{store, ErasedOutboxTable}
}

// EraseAgain takes such messages out of a salvaged store, with the texts that no other message needs.
func EraseAgain(store host.Store) {
	texts := make(map[proof.MessageID]bool)
	for _, box := range []byte{InboxTable, OutboxTable} {
		var back [][]byte
		// An earlier page may have brought back shorter spans too, so all are read.
		for _, s := range spansIn(Erased(store, box)) {
			for key, m := range record.Values[Message](store, []byte{box}, PositionKey(box, s.first)) {
				if record.Number(key) > s.last {
					break
				}
				if !m.Erased { // one that was erased on its way keeps its row
					back = append(back, key)
				}
				if box == OutboxTable {
					texts[m.textID()] = true
				}
			}
		}
		for _, key := range back {
			store.Delete(key)
		}
	}
	for _, m := range record.Values[Message](store, []byte{OutboxTable}, nil) {
		if !m.Blank {
			delete(texts, m.textID())
		}
	}
	for id := range texts {
		store.Delete(CopyKey(id))
	}
}

func spansIn(v Spans) (all []span) {
	for _, s := range record.Values[span](v.Store, []byte{v.Table}, nil) {
		all = append(all, *s)
	}
	return all
}

func (m *Message) textID() proof.MessageID { return cmp.Or(m.Post, m.ID) }
