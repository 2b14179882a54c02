package shelf

import (
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A holder that is lost to damage releases nothing, so a census counts the holders afresh. It may take many
// turns of the loop, and leaves out any blob whose entry changes meanwhile.

// BeginCensus counts the drafts. The caller must count every other holder before it settles anything.
func (s *Shelf) BeginCensus() {
	s.counted = make(map[wire.Blob]uint64)
	for key := range record.Rows(s.env.Store, []byte{rows.BlobTable, entryRow}, nil) {
		var b wire.Blob
		record.Read(key[2:], &b)
		s.counted[b] = 0
	}
	for _, d := range record.Values[Draft](s.env.Store, []byte{rows.BlobTable, draftRow}, nil) {
		s.Count(d.blob)
	}
}

// Counting reports whether the census has any blob left to settle.
func (s *Shelf) Counting() bool { return len(s.counted) > 0 }

// Count notes one holder of each blob.
func (s *Shelf) Count(blobs ...wire.Blob) {
	for _, b := range blobs {
		if _, listed := s.counted[b]; listed {
			s.counted[b]++
		}
	}
}

// SettleOne leaves a blob with no more holders than were counted, unless it is exempt, and erases one that has none.
func (s *Shelf) SettleOne(exempt func(wire.Blob) bool) {
	for b, holders := range s.counted {
		delete(s.counted, b)
		switch e, _ := s.find(b); {
		case holders >= e.holders || exempt(b):
		case holders == 0:
			s.drop(&e)
		default:
			e.holders = holders
			s.save(&e)
		}
		return
	}
}
