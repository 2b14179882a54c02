package endpoint_test

import (
	"bytes"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestALongPostKeepsItsIDWhenItComesAgainForItsFile(t *testing.T) {
	w := startCrew(t)
	from, to := w.manager, w.a
	backup := to.Backup()
	to.SetFetchLimit(1)
	var terms report.Terms
	w.On(from, func() {
		sealed, _ := from.Endpoint.Attachments().Shelf().Seal(bytes.Repeat([]byte{7}, sim.PhotoSize))
		terms.Attachments = []report.File{{Attachment: label.Attachment{Name: "map", Secret: sealed.Secret}, Sum: sealed.Sum}}
	})
	text := strings.Repeat("x", 3*wire.MaxPart)
	w.awaitState(from, w.write(from, nil, text, terms).Pos, report.Saved)
	first := w.awaitPost(text, to)

	again := recoverAll(t, w.Network, from, to, backup).Endpoint.Inbox(0, 1)[0]
	if again.ID != first.ID {
		t.Errorf("its id is now %s, and was %s", again.ID, first.ID)
	}
}
