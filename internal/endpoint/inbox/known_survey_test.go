package inbox

import (
	"fmt"
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/envtest"
	"tideline.example/driftwood/internal/testkit/known"
)

// warnsOfStrandedMail surveys three owners. The first invents so many senders. The other two are silent until it has listed
// them all, and then list one true sender.
func warnsOfStrandedMail(t *testing.T, invented int) bool {
	r := newRig(t)
	r.connect()
	for _, o := range r.owners() {
		o.says(&wire.Shown{Replaces: true, Cleared: o.greeting().Leaps})
	}
	r.do(r.in.PathsChanged) // which begins the survey
	var lies []wire.Sender
	for i := range invented {
		lies = append(lies, wire.Sender{From: fmt.Sprintf("nobody%05d", i)})
	}
	truth := []wire.Sender{{From: "bilal", Key: r.writer("bilal").card.KeyID()}}
	lists, answered := map[*relay][]wire.Sender{r.a: lies, r.b: truth, r.c: truth}, make(map[*relay]int)
	for end := r.Now() + 3600*second; !r.in.stranded.resting; r.wait(100 * milli) {
		if r.Now() > end {
			t.Fatal("the survey never ends")
		}
		for _, o := range r.owners() {
			asks := envtest.Sent[*wire.Senders](o.link)
			if len(asks) == answered[o] {
				continue
			}
			answered[o] = len(asks)
			if o != r.a && len(lists[r.a]) > 0 {
				continue
			}
			page, size := *asks[len(asks)-1], min(len(lists[o]), wire.MaxSenders)
			page.Items, lists[o] = lists[o][:size], lists[o][size:]
			o.says(&page)
		}
	}
	gaps := r.in.Gaps()
	return len(gaps) == 1 && gaps[0].From == "bilal" && gaps[0].Unsure
}

func TestKnownALiarsLongListHidesNoStrandedMail(t *testing.T) {
	known.Bug(t, "A liar can hide a new phone's warning of lost mail", "a long list of lies hides the gap")
	if !warnsOfStrandedMail(t, 100) {
		t.Fatal("even a short list of lies leaves no gap")
	}
	if !warnsOfStrandedMail(t, 4096) {
		t.Error("a long list of lies hides the gap")
	}
}
