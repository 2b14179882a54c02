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

func TestLargeBodiesFromACampReachARestoredPhoneInOrder(t *testing.T) {
	o, stick := newOutpost(t, sim.Config{}), new(sim.Stick)
	o.ByCommand = true
	o.town.Restore(sim.BackUpAndRestart(o.town))
	mail := sim.SendSome(o.member, o.town, 5, pouch.MaxBlob) // one fits in a pouch
	for range mail {
		for _, d := range []*sim.Device{o.member, o.town, o.member} {
			d.Swap(stick)
		}
		o.Run(10 * minute)
	}
	sim.WantInbox(t, o.town, append(o.town.Inbox[:2:2], mail...)...)
	if gaps := o.town.Gaps(); len(gaps) > 0 {
		t.Errorf("it reports the gaps %v", gaps)
	}
}

func TestMailThatWasSealedInACampReachesNoRelayAheadOfALargeBody(t *testing.T) {
	for _, way := range []string{"link", "stick"} {
		t.Run(way, func(t *testing.T) {
			o, stick := newOutpost(t, sim.Config{}), new(sim.Stick)
			o.courier.Kill()
			o.ByCommand, o.member.Rate = true, 10_000
			backup := sim.BackUpAndRestart(o.second)
			mail := []*sim.Message{o.member.Send(o.second, 2<<20), o.member.Send(o.second, 100)}
			o.Await("the letters to leave", minute, func() bool { return len(mail[1].Letters) > 0 })
			o.second.Kill()
			o.cut.Heal()
			if way == "link" {
				o.Await("a letter to go up the link", 2*minute, func() bool { return o.second.Home()[0].Holds(mail[0]) })
				o.Run(5 * second)
			}
			o.cut = o.Confine(o.member)
			o.second.Restore(backup)
			o.Run(minute)
			if way == "stick" {
				o.member.Swap(stick)
				o.town.Swap(stick)
			}
			o.Never("the text passes the body", 10*minute, func() bool { return mail[1].Received })
			o.cut.Heal()
			o.AwaitReceived(10*minute, mail...)
		})
	}
}
