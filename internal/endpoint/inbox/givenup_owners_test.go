package inbox

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Two owners may have saved a text, though one of them denies it and the other is down.
func TestATextThatWasGivenUpIsRefusedOnlyIfAllThreeOwnersLackIt(t *testing.T) {
	for denying := range 4 {
		r := start(t)
		bilal, sealer, data := r.writer("bilal"), blob.NewSealer(blob.Key{1}), make([]byte, blob.PageSize)
		sealer.Seal(data)
		long := bilal.seals(label.Label{Fields: label.Fields{label.BodyIn(sealer.Finish().Secret)}})
		notice := label.Fields{{Kind: label.GivenUp, Value: long.Letter.ID[:]}}
		r.a.says(long, bilal.seals(label.Label{Fields: notice}))
		var holders []*bodyHolder
		for _, o := range r.owners()[:denying] {
			holders = append(holders, &bodyHolder{relay: o})
		}
		for end := r.Now() + 10*time.Minute; r.Now() < end; r.wait(second) {
			for _, h := range holders {
				h.serve(0)
			}
		}
		refused := slices.Contains(r.a.answers(long.Letter.ID), wire.Refused)
		r.Expect(refused == (denying == 3), "%d owners lack the text, and it is refused: %v", denying, refused)
	}
}
