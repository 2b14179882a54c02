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

func TestLargeBodiesThatWerePassedOverAreNotLateIfTheyComeInOrder(t *testing.T) {
	o := newOutpost(t, sim.Config{})
	o.ByCommand = true
	o.town.Restore(sim.BackUpAndRestart(o.town))
	mail := sim.SendSome(o.member, o.town, 3, 300_000)
	o.Await("the letters to leave", minute, func() bool { return len(mail[2].Letters) > 0 })
	o.courier.Kill()
	o.member.Rate = 5_000
	o.cut.Heal()
	o.Await("the letters to go up the link", 2*minute, func() bool { return o.town.Home()[0].Holds(mail[2]) })
	o.member.Kill()
	o.Run(10 * minute)
	o.member.Start()
	o.AwaitReceived(10*minute, mail...) // the simulation checks their marks
}
