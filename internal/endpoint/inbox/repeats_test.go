package inbox

import (
	"fmt"
	"testing"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/wire"
)

// takeLists has the device take enough letters to fill so many of an owner's lists.
func (w *writer) takeLists(count int) (lists [][]wire.Ref, texts []string) {
	for range count {
		var list []wire.Ref
		for range wire.MaxEarlier {
			text := fmt.Sprint(len(texts))
			f := w.writes(text)
			w.rig.a.says(f)
			list, texts = append(list, refOf(f)), append(texts, text)
		}
		lists = append(lists, list)
	}
	return lists, texts
}

func TestALetterWaitsForEarlierMailBehindMinutesOfRepeats(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	repeats, texts := bilal.takeLists(40)
	old, next := bilal.writes("old"), bilal.writes("new", broken)
	r.a.says(next)
	for _, list := range append(repeats, []wire.Ref{refOf(old)}) {
		r.wait(3 * second)
		r.a.replies(wire.Reply{Earlier: list})
		r.b.replies(wire.Reply{Earlier: list})
		r.c.replies(wire.Reply{})
	}
	r.a.says(old)
	r.wait(second, r.owners()...)
	r.has(append(texts, "old", "new")...)
}

func TestOneOwnersRepeatsProlongNoWait(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	repeats, texts := bilal.takeLists(20)
	r.a.says(bilal.writes("new", broken))
	for _, list := range repeats {
		r.a.replies(wire.Reply{Earlier: list})
		r.wait(timers.LongestHold/18, r.b)
	}
	r.has(append(texts, "new")...)
}

func TestAnswersDoNotPileUpBehindASync(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	one, two, way := bilal.writes("one"), bilal.writes("two"), new(neighbour)
	r.a.says(one)
	r.do(func() {
		for range 100_000 {
			r.in.Received(way, one)
		}
		r.in.Received(r.a.path, two)
	})
	r.wait(second)
	r.Expect(len(way.sent) > 0 && len(way.sent) < 20_000, "%d acks had waited", len(way.sent))
	r.Expect(len(r.a.answers(two.Letter.ID)) == 1, "the new letter has no ack")
}
