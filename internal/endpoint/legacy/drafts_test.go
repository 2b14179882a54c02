package legacy

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/card"
	old "tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/testkit/envtest"
)

// TestReleaseTakesOldDraftsAfterTheUpgrade in e2e shows that the places are those which the releases really gave.

// placesOf converts a store with one text in each of some segments, and places the last.
func placesOf(r *envtest.Rig, cards []*card.Card, segments ...outSegmentRow) (places []old.Place) {
	for i, seg := range segments {
		queue(r.Store, uint64(i+1), "Road north is open")
		record.Put(r.Store, record.Numbered(rows.NamePrefix(outSegmentTable, "bilal"), uint64(i)), &seg)
	}
	convert(r, r.Store)
	var m rows.Message
	record.Get(r.Store, rows.PositionKey(rows.OutboxTable, uint64(len(segments))), &m)
	PlaceDrafts(r.Env, "bilal", []*rows.Message{&m}, cards)
	f, _ := formerIn(m.Fields)
	for _, s := range f.sealings {
		places = append(places, s.place)
	}
	return places
}

func TestADraftIsPlacedForEachKeyThatCouldHaveHadIt(t *testing.T) {
	r := envtest.New(t, 1)
	_, first := r.Enrol("bilal", 1)
	_, second := r.Enrol("bilal", 2)
	cards, unsealed := []*card.Card{second, first}, outSegmentRow{draft: draft{seed: [16]byte{1}}}
	if places := placesOf(r, cards, unsealed, unsealed); len(slices.Compact(places)) != 2 || places[0].Number != 1 {
		t.Errorf("its places are %x", places)
	}
	if !isEmpty(r.Store, []byte{outSegmentTable}) {
		t.Error("the store still has the drafts' secrets")
	}

	sealed := outSegmentRow{sealed: true, segmentTerms: segmentTerms{header: old.Header{To: "bilal", ToKey: first.KeyID()}}}
	if places := placesOf(envtest.New(t, 1), cards, sealed, unsealed); len(places) != 1 {
		t.Errorf("after a segment to one key its places are %x", places)
	}

	damaged := envtest.New(t, 1)
	damaged.Store.Put(rows.Salvaged.Key(), []byte{1})
	if places := placesOf(damaged, cards, unsealed); len(places) > 0 {
		t.Errorf("in a damaged store its places are %x, which may be other messages'", places)
	}
}
