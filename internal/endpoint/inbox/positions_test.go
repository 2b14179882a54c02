package inbox

import (
	"errors"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
)

func TestAPositionAndItsIDAreVoidInAnInboxThatHadOtherMail(t *testing.T) {
	lost, r := start(t), start(t)
	for each, first := range map[*rig]string{lost: "one", r: "other"} {
		bilal := each.writer("bilal")
		each.a.says(bilal.writes(first))
		each.a.says(bilal.writes("two"))
	}
	kept := lost.in.List(0, 2)[1]
	err := r.in.CheckPosition(kept.Pos, kept.ID)
	r.Expect(errors.Is(err, report.ErrVoidPosition), "the other copy's position gives %v", err)
}
