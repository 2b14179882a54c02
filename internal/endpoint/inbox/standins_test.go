package inbox

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/label"
)

func TestAStandInIsReadInSeveralTurnsAndOutlastsARestart(t *testing.T) {
	r := start(t)
	var file label.Attachment
	r.do(func() {
		sealed, _ := r.in.files.shelf.Seal(make([]byte, 64*blob.PageSize))
		file.Secret = sealed.Secret
	})
	bilal := r.writer("bilal")
	said := label.Label{Fields: label.Fields{label.Attach([]label.Attachment{file}), label.SentOnce(label.SendTag{1}, make([][32]byte, 1))}}
	for said.Sent = range int64(2) {
		r.a.says(bilal.seals(said))
	}
	r.Expect(r.in.files.judging.sums.Len() == 0 && r.in.files.standIns(1) != nil, "all of the file is read at once")
	r.in.files.judging.alarm.Stop()
	r.restart()
	r.wait(second)
	r.Expect(r.in.files.standIns(1) == nil, "a false stand-in stays, to be read again")
}
