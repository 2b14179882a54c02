package legacy

import (
	"crypto/sha256"
	"slices"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/label"
	old "tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A segment that waited for its recipient's card was only a draft. The converted store may be a backup, whose
// successor sealed that draft and had it delivered. A draft and a card always gave the same segment. So the
// conversion keeps such a name's segments until its cards are known, and then they are sealed the old way, only
// to learn where their letters would have been.

type draft struct {
	seed    [16]byte
	guarded bool       // 2.1.0 began it
	reader  wire.KeyID // that was known to read synthetic seals
}

// PlaceDrafts tells the messages of a name's drafts where they were, if they were ever sealed to one of the cards.
func PlaceDrafts(env *env.Env, name string, messages []*rows.Message, cards []*card.Card) {
	from := old.Sender{Name: env.Identity.Name, Key: roster.KeyOf(env.Identity.Key)}
	drafts := segmentsTo(env.Store, name)
	for _, to := range cards {
		segments := sealDrafts(slices.Clone(drafts), from, to)
		for _, m := range messages {
			f, _ := formerIn(m.Fields)
			seg, number := segmentOf(segments, m.Last)
			if seg == nil {
				continue
			}
			f.sealings = append(f.sealings, spot{&seg.segmentTerms, number}.sealingOf(f.asWritten(m), from.Key))
			m.Fields = slices.Clone(m.Fields)
			m.Fields[slices.IndexFunc(m.Fields, func(f label.Field) bool { return f.Kind == label.Former })] = f.field()
		}
	}
	deleteAll(env.Store, rows.NamePrefix(outSegmentTable, name))
}

// sealDrafts returns nil if the old program would not have sealed them to that card.
func sealDrafts(segments []outSegment, from old.Sender, to *card.Card) []outSegment {
	for i := range segments {
		seg := &segments[i]
		if seg.sealed && seg.header.ToKey != to.KeyID() {
			return nil
		}
		if seg.sealed {
			continue
		}
		if i > 0 {
			seg.follow(&segments[i-1])
		}
		if (seg.header.SameRun && i == 0) || seg.seal(from, to) != nil {
			return nil
		}
	}
	return segments
}

func (seg *outSegment) follow(prev *outSegment) {
	h, earlier := &seg.header, prev.header.Runs
	h.Prev, h.PrevLast = prev.id, int(seg.base-prev.base)
	if prev.header.SameRun {
		earlier = earlier[:len(earlier)-1]
	}
	earlier = earlier[max(len(earlier)+1-old.MostRuns, 0):]
	h.Runs = append(slices.Clone(earlier), prev.header.RunThrough(old.Place{Segment: h.Prev, Number: h.PrevLast}))
}

func (seg *outSegment) seal(from old.Sender, to *card.Card) error {
	sealKey, err := to.SealPublicKey()
	if err != nil {
		return err
	}
	h, encapsulate, suffix := &seg.header, curve.Encapsulate, []byte(nil)
	h.To, h.ToKey = to.Name, to.KeyID()
	if seg.draft.guarded {
		encapsulate = curve.EncapsulateMarked
	}
	if seg.draft.guarded && seg.draft.reader == h.ToKey {
		suffix = []byte{byte(synthetic)}
	}
	ephemeral := secret(seg.draft.seed).expand("for "+string(h.ToKey[:]), curve.EncSize)
	enc, shared, err := encapsulate([curve.EncSize]byte(ephemeral), sealKey, append(boxTerms(h, from), suffix...))
	h.Box, h.Anchor = append(enc[:], suffix...), secret(shared).anchor()
	seg.id, seg.recipient = h.Segment(from.Name, from.Key), to.Key
	return err
}

func (s secret) anchor() (token [16]byte) {
	copy(token[:], s.expand("tokens", len(token)))
	for number := old.MaxNumber; number > 0; number-- {
		sum := sha256.Sum256(slices.Concat([]byte("driftwood/1 chain\x00"), []byte{byte(number)}, token[:]))
		copy(token[:], sum[:])
	}
	return token
}
