package budget

import (
	"testing"
	"time"
)

func TestWhatIsUnansweredDrainsAtTheThinnestRateAndAtOnceForAnAnswer(t *testing.T) {
	now := time.Hour
	b := New(func() time.Duration { return now }, func() {})
	expect := func(queue time.Duration) {
		t.Helper()
		if got := max(b.FreeAt()-now, 0); got != queue {
			t.Errorf("the queue is %v, and not %v", got, queue)
		}
	}
	b.Owe(2000)
	b.Expect(3000)
	expect(12 * time.Second)
	now += time.Second
	asked := now
	b.Owe(100)
	now += time.Second
	b.Occupy(500)
	expect(10 * time.Second)
	b.Answered(asked, 100)
	expect(2 * time.Second)
}
