package inbox

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
)

// The lost store's acks reached only a liar, which shows one of them.
func TestALostStoresAckLetsNoLetterOvertakeThoseBeforeIt(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	one := bilal.writes("one")
	two := bilal.writes("two", after(one))
	three := bilal.writes("three", after(two))
	four := bilal.writes("four", after(three))
	r.goBack()
	r.a.says(two, three, four)
	r.c.says(&wire.Shown{Answers: []wire.Answer{answerBy(r.Identity, wire.Acked, "bilal", three.Letter.ID, 1)}})
	for range 4 {
		r.a.replies(wire.Reply{Earlier: []wire.Ref{refOf(one)}})
		r.b.replies(wire.Reply{Earlier: []wire.Ref{refOf(one)}})
		r.c.replies(wire.Reply{})
	}
	r.a.says(one)
	r.wait(second, r.owners()...)
	r.has("one", "two", "four")
}
