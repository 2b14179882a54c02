package endpoint_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

func TestARecipientThatHasLostItsStoreKnowsAStandbysRepeat(t *testing.T) {
	for how, want := range map[string][]string{
		"restored": {"Go south", "Hold"},
		"put back": {"Go south", "Hold"},
		"replaced": {"One truck?", "A report. ?", "Go south?", "Hold"},
	} {
		for _, idle := range []time.Duration{0, time.Hour} {
			t.Run(fmt.Sprint(how, " ", idle), func(t *testing.T) {
				n, hq, her := sim.Script(t, sim.Config{Cells: 2})
				hq.Unwatched, her.Unwatched, n.ByCommand = true, true, how == "restored"
				send := func(key, text string) {
					n.On(hq, func() {
						hq.Endpoint.SendWith(her.Identity.Name, []byte(text), report.Terms{Key: key}, func(_ report.Outgoing, err error) { n.Must(err) })
					})
					n.Run(second)
					n.Await("its delivery", 2*minute, func() bool { return hq.Status().Undelivered == 0 })
				}
				script := func(reused string) {
					send("order", "One truck")
					send("report", strings.Repeat("A report. ", 2000))
					send("reused", reused)
				}
				standby, hers := sim.BackUpAndRestart(hq), sim.BackUpAndRestart(her)
				if idle > 0 { // these use up the marks that leave at once
					for i := range 8 {
						send(fmt.Sprint(i), "Earlier")
					}
				}
				script("Go north")
				n.Run(min(idle, minute))
				if how == "replaced" {
					her.Destroy()
					her = her.Replace()
					her.Unwatched = true
					n.PublishCards(her.Card)
				} else {
					her.Restore(hers)
				}
				hq.Restore(standby)
				n.Run(idle)
				script("Go south")
				send("new", "Hold")
				var got []string
				for _, m := range her.Endpoint.Inbox(0, math.MaxInt) {
					got = append(got, fmt.Sprintf("%.10s", m.Body)+map[bool]string{true: "?"}[m.MayRepeat])
				}
				if !slices.Equal(got, want) {
					t.Errorf("she has %q, where ? marks a possible repeat", got)
				}
			})
		}
	}
}

func TestABusyRecipientLeavesAMarkForEveryKey(t *testing.T) {
	n, hq, her := sim.Script(t, sim.Config{Cells: 1})
	marks := make(map[wire.ID]bool)
	sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if ack, is := f.(*wire.Acknowledge); is && ack.Answer.Ref.ID.IsMark() && ack.Answer.RunSum != (wire.ID{}) {
			marks[ack.Answer.Ref.ID] = true
		}
		return 0
	})
	const burst = 1000
	n.AwaitReceived(minute, sim.SendSome(hq, her, burst, 20)...)
	for range 90 {
		hq.Send(her, 20)
		n.Run(second)
	}
	if len(marks) < burst+50 {
		t.Errorf("while mail kept coming, %d marks left", len(marks))
	}
	n.Await("the rest", minute, func() bool { return len(marks) == burst+90 })
}
