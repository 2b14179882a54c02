package endpoint_test

import (
	"maps"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// A member changes one letter of its post, so that an answer to one question would show under another.
func TestAMemberCannotSendTwoTextsUnderOnePostsID(t *testing.T) {
	const asked, other = "is the road open?", "is the road mined"
	w := startCrew(t)
	away := w.Confine(w.a)
	w.a.Kill()
	w.a.Start()
	w.post(w.a, asked)
	w.a.Kill()
	rewrite(w.a, w.c.Identity.Name, other)
	away.Heal()
	w.a.Start()
	question, changed := w.awaitPost(asked, w.manager, w.b), w.awaitPost(other, w.c)
	if question.ID == changed.ID || len(question.ID) != 2*len(label.PostID{}) {
		t.Fatalf("the two texts have the ids %s and %s", question.ID, changed.ID)
	}

	w.On(w.b, func() {
		w.b.Endpoint.Teams().Post("north", []byte("yes"), report.Terms{ReplyTo: question.ID}, func(_ report.Outgoing, err error) { w.Must(err) })
	})
	w.awaitPost("yes", w.manager, w.a, w.c)
	for d, want := range map[*sim.Device]string{w.manager: asked, w.a: asked, w.b: asked, w.c: ""} {
		if quote := d.Endpoint.Index().Messages(w.id, 0, 1)[0].Quote; quote.Text != want {
			t.Errorf("%s shows the reply under %q", d, quote.Text)
		}
	}
}

// rewrite gives the last message to a name another text under the same salt, as a changed program could.
func rewrite(d *sim.Device, to, text string) {
	table := d.Disk.Table()
	for _, key := range slices.Backward(slices.Sorted(maps.Keys(table))) {
		var m rows.Message
		if key[0] != rows.OutboxTable || wire.Unmarshal(table[key], &m) != nil || m.Peer != to {
			continue
		}
		// A salvage names a message afresh if it has lost its progress, and has no long id.
		m.Post, m.LongID = proof.MessageID{}, [16]byte{}
		table[key], table[string(rows.CopyKey(m.ID))] = wire.Marshal(nil, &m), []byte(text)
		delete(table, string(rows.PositionKey(rows.WaitingTable, record.Number([]byte(key)))))
		table[string(rows.Salvaged.Key())] = []byte{1}
		return
	}
}
