package links

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/roster"
)

// startAgain is a start after a run on some link, with a roster that gives relays an inner door.
func startAgain(t *testing.T, last lastLink) *rig {
	r := unstarted(t)
	r.Roster().InnerDoor = roster.UsualInnerDoor
	record.Put(r.Env.Store, lastLinkRow.Key(), &last)
	r.Start()
	return r
}

func TestAStartOnALongLinkCallsInnerDoorsOnlyOnceTheOuterOnesAreLate(t *testing.T) {
	r := startAgain(t, lastLink{trip: 2 * second})
	r.Run(timers.DialGrace + second)
	r.Expect(len(r.Dials) == 2 && r.Dials[0].InnerDoor+r.Dials[1].InnerDoor == 0, "it has made %d dials, or called an inner door", len(r.Dials))
	r.Run(second)
	r.Expect(len(r.Dials) == 3 && r.Dials[2].InnerDoor != 0, "no inner door is called")

	r = startAgain(t, lastLink{})
	r.Expect(r.Dials[0].InnerDoor != 0 && r.Dials[1].InnerDoor != 0, "a short link calls no inner door")
}

func TestASecondHandshakeWaitsForTheFirstHelloOnlyOnANarrowLink(t *testing.T) {
	for _, narrow := range []bool{false, true} {
		r := startAgain(t, lastLink{2 * second, narrow})
		r.Run(2 * second)
		r.connect(r.Dials[0])
		r.Run(240 * milli)
		began := r.connect(r.Dials[1])
		r.Expect(*began != narrow, "narrow: %v, and it has begun: %v", narrow, *began)
		r.Run(2500 * milli)
		r.Expect(*began && !r.Dials[0].Closed && !r.Dials[1].Closed, "it waits for the first to end, or has dialled again")
	}
}
