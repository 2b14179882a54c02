package budget

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
)

func TestALinkThatWasJammedStaysThinThoughItAnswersQuickly(t *testing.T) {
	const quick, slow = 60 * time.Millisecond, 10 * time.Second
	for name, c := range map[string]struct {
		apart  time.Duration // the two slow connections open
		jammed bool
	}{"a queue": {slow + time.Second, true}, "a break": {time.Second, false}} {
		now := time.Minute
		b := New(func() time.Duration { return now }, func() {})
		open := func(after, took time.Duration) {
			now += after
			b.NoteConnection(took)
			b.SetRoundTrip(took)
		}
		open(0, quick)
		open(time.Minute, slow)
		open(c.apart, slow)
		open(time.Minute, quick)
		if b.Thin() != c.jammed {
			t.Errorf("after %s, thin is %v", name, b.Thin())
		}
		if open(timers.JamMemory, quick); b.Thin() {
			t.Errorf("long after %s, it is still thin", name)
		}
	}
}
