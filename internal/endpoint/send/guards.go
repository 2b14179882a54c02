package send

import (
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A sender keeps what it needs to make its undelivered letters again, so its thief could make others under
// their numbers. Each letter therefore gets a guard as soon as it can be sealed, and the key of that is never stored.

// A formChoice is fixed when a segment begins, so that a restored sender seals the same header.
type formChoice struct {
	guarded bool       // false for a segment that 2.0.0 began
	reader  wire.KeyID // the stream's, at that time
}

func (s *stream) formChoice() formChoice { return formChoice{true, s.reader} }

func (c formChoice) formFor(to *card.Card) proof.Form {
	switch {
	case !c.guarded:
		return proof.Bare
	case c.reader == to.KeyID():
		return proof.Synthetic
	}
	return proof.Guarded
}

func (seg *outSegment) form() proof.Form { return proof.FormOf(&seg.header) }

// idOf is the id of a message that need not be sent.
func (seg *outSegment) idOf(m *pending) proof.MessageID {
	return seg.form().MessageID(seg.key, int(m.Last-seg.base), m.Salt)
}

// inside is what letter n holds, but for its guard.
func (c *chains) inside(seg *outSegment, n uint64, form proof.Form) proof.Inside {
	m := seg.stream.messageOf(n)
	text := label.OldLabel{ID: m.ID, Parts: int(m.Letters()), Data: c.env.Store.Get(seg.stream.letterKey(n))}
	text.Part = text.Parts - 1 - int(m.Last-n)
	text.Named = text.Parts > 1 || m.ID != form.MessageID(seg.key, int(m.Last-seg.base), m.Salt)
	if text.Last() {
		text.Fields = m.Fields
	}
	text.SetSent(m.SentMs, seg.header.Index)
	return proof.Inside{Label: text.Bytes(), Salt: m.Salt}
}

// guardAll guards the letters that lack it. It must come in the same turn as their numbering or their
// segment's sealing, whichever is later. A message that has no id yet is left for the next call.
func (c *chains) guardAll(s *stream) {
	first := s.firstUnsealed()
	for first > 0 && s.segments[first-1].lacksGuards() {
		first--
	}
	for _, seg := range s.segments[first:] {
		had := len(seg.guards)
		for seg.lacksGuards() {
			n := seg.base + uint64(len(seg.guards)) + 1
			if s.messageOf(n).ID == (proof.MessageID{}) {
				break
			}
			inside := c.inside(seg, n, seg.form())
			seg.guards = append(seg.guards, seg.ratchet.Next(inside.Label, inside.Salt))
		}
		if len(seg.guards) > had {
			record.Put(c.env.Store, seg.storeKey(), seg)
		}
	}
}

func (seg *outSegment) lacksGuards() bool { return seg.ratchet != nil && len(seg.guards) < seg.count }
