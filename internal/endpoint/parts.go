package endpoint

import (
	"slices"

	"tideline.example/driftwood/internal/proof"
	"tideline.example/driftwood/internal/record"
	"tideline.example/driftwood/internal/wire"
)

// mostUnfinished bounds what one sender can make this device keep unseen. An honest one has one
// message under way, and one more for each time that it was restored in the middle of another.
const mostUnfinished = 8

// unfinished is the messages of one sender that have parts here, the oldest first.
type unfinished []proof.MessageID

func (u *unfinished) Code(c *wire.Coder) {
	wire.List(c, (*[]proof.MessageID)(u), mostUnfinished, func(id *proof.MessageID, c *wire.Coder) { c.Fixed(id[:]) })
}

func partPrefix(c *inConv, id proof.MessageID) []byte {
	return append(record.Key(partTable, c.fromKey[:]), id[:]...)
}

// assemble keeps a part, and returns the body with the last. So a large message resumes after
// any break, from the part that it had reached.
func (e *Endpoint) assemble(c *inConv, l *label) (body []byte, whole bool) {
	var open unfinished
	openKey := record.Key(unfinishedTable, c.fromKey[:])
	record.Get(e.store, openKey, &open)
	if l.part < l.parts-1 {
		if !slices.Contains(open, l.id) {
			if len(open) == mostUnfinished {
				e.removeParts(c, open[0])
				open = open[1:]
			}
			record.Put(e.store, openKey, new(append(open, l.id)))
		}
		if len(l.data) > 0 {
			e.store.Put(record.Numbered(partPrefix(c, l.id), uint64(l.part)), l.data)
		}
		return nil, false
	}
	record.Put(e.store, openKey, new(slices.DeleteFunc(open, func(id proof.MessageID) bool { return id == l.id })))
	parts := e.removeParts(c, l.id)
	if len(parts) != l.part {
		e.reportGap(c.from)
		return nil, false
	}
	return slices.Concat(append(parts, l.data)...), true
}

// removeParts returns what it deletes, in order.
func (e *Endpoint) removeParts(c *inConv, id proof.MessageID) (parts [][]byte) {
	var keys [][]byte
	e.store.Scan(partPrefix(c, id), nil, func(key, data []byte) bool {
		keys, parts = append(keys, key), append(parts, data)
		return true
	})
	for _, key := range keys {
		e.store.Delete(key)
	}
	return parts
}
