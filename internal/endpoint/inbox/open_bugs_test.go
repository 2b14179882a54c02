package inbox

import (
	"errors"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/known"
)

func TestKnownAPositionAndItsIDAreVoidInAnInboxThatHadOtherMail(t *testing.T) {
	known.Bug(t, "Reading on with `after_id` can skip a message", "the other copy's position gives <nil>")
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
