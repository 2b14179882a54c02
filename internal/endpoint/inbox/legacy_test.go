package inbox

import (
	"errors"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// oldAcks is the Legacy of a store that has no old mail under way.
type oldAcks struct {
	Legacy
	listedBy []roster.Key
}

func (*oldAcks) AskAbout(*wire.Letter, *card.Card, *rows.Message) []wire.ID { return nil }
func (o *oldAcks) Surveys(owner roster.Key) bool                            { return !slices.Contains(o.listedBy, owner) }

// startConverted gives a store that had reached position 1 before the upgrade.
func startConverted(t *testing.T) (*rig, *oldAcks) {
	r, acks := newRig(t), new(oldAcks)
	r.legacy = acks
	r.do(func() { rows.LoadCounts(r.Store).NextInbox() })
	r.restart()
	return r, acks
}

func TestAConvertedStoreLearnsThatItWasPutBackBeforeItUsesAPosition(t *testing.T) {
	r, acks := startConverted(t)
	acks.listedBy = []roster.Key{r.a.path.Relay().Key, r.b.path.Relay().Key}
	r.a.says(r.writer("carmen").writes("new"))
	r.wait(second)
	r.has()
	r.do(func() {
		r.in.WentBack()
		r.in.ReportGap("bilal")
		acks.listedBy = append(acks.listedBy, r.c.path.Relay().Key)
	})
	r.wait(second, r.owners()...)
	r.has("new")
	r.Expect(r.in.Last() > 1<<32 && r.in.Gaps()[0].After == 1, "it is at %d, with the gaps %v", r.in.Last(), r.in.Gaps())
	r.Expect(r.in.CheckPosition(4, "") == nil, "a script at a lost position would miss nothing, and may not go on")
}

func TestSilenceDelaysAConvertedStoreOnceAndALateSignVoidsTheLostPositions(t *testing.T) {
	r, _ := startConverted(t)
	carmen := r.writer("carmen")
	r.a.says(carmen.writes("one"))
	r.wait(6 * second)
	r.has("one")
	r.wait(70 * second)
	r.a.says(carmen.writes("two"))
	r.has("one", "two")
	r.restart()
	r.do(r.in.WentBack)
	r.Expect(errors.Is(r.in.CheckPosition(4, ""), report.ErrVoidPosition), "a script at a lost position would skip two messages")
}
