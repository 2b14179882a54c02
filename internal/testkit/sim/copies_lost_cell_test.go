package sim

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
)

// The copy may only be asleep, and nobody has its answer for the file any more. So the device must not answer in its place.
func TestAMessageStaysSavedIfACopysAnswerForItsFileWasLostWithTheCell(t *testing.T) {
	n, from, to := Script(t, Config{Cells: 1})
	backup := BackUpAndRestart(to)
	twin := to.Copy(backup)
	n.Run(time.Minute)
	away := n.Confine(to)
	m := from.SendFile(to, 4*PhotoSize)
	twin.Rate = 20_000
	n.Await("the copy to take the text", 2*time.Minute, func() bool { return len(twin.Endpoint.Inbox(0, 1)) > 0 })
	n.Run(5 * time.Second)
	from.Kill()
	n.Run(2 * time.Minute)
	twin.Destroy()
	n.excuseCell("c1")
	for _, r := range n.Cell("c1") {
		r.LoseDisk()
		r.Start()
	}
	n.PublishCards(from.Card, to.Card)
	from.Start()
	n.Run(time.Minute)
	away.Heal()
	n.Run(5 * time.Minute)
	if debts := n.outstanding([]*Message{m}); len(debts) > 0 || m.Outgoing().State != report.Saved {
		t.Errorf("it is %v, and the debts are %v", m.Outgoing().State, debts)
	}
}
