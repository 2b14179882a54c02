package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/pouch"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestSeveralLargeBodiesToOneNameTakeOneTrip(t *testing.T) {
	eachCarrier(t, sim.Config{}, func(t *testing.T, o *outpost, trip func()) {
		mail := append(sim.SendSome(o.member, o.town, 3, 20_000), o.member.Send(o.town, 100))
		trip()
		wantAll(t, "received", mail, isReceived)
	})
}

func TestMailThatWasSealedPastALargeBodyIsNotSavedBeforeIt(t *testing.T) {
	o := newOutpost(t, sim.Config{})
	o.town.Kill()
	body, text := o.member.Send(o.town, pouch.MaxBlob), o.member.Send(o.town, 100)
	o.Await("the text to leave", minute, func() bool { return len(text.Letters) > 0 })
	o.courier.Kill() // or it would post the body
	o.member.Rate = 10_000
	o.cut.Heal()
	o.AwaitSaved(10*minute, text)
	if !body.Saved {
		t.Error("the text is saved, and the body that it waits for is not")
	}
}
