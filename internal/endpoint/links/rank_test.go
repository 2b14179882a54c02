package links

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/envtest"
)

func TestAnUploadThatLandsFarTooLateIsAMiss(t *testing.T) {
	r, lead, _, _ := atHome(t)
	flight := pace.Flight{At: r.Now(), Size: 200}
	r.Run(3 * second)
	r.Landed(lead, flight)
	r.Expect(r.Lead() != lead, "it kept the lead")
}

func TestALeadIsKeptIfNoOtherIsBetter(t *testing.T) {
	r, a, b, c := atHome(t)
	r.Missed(b)
	r.Missed(c)
	r.Missed(a)
	r.Expect(r.Lead() == a, "it lost the lead")
}

func TestAGuestsPushIsNoMissOfTheLeads(t *testing.T) {
	r, lead, _, _ := atHome(t)
	r.Pushed(r.guest(r.Foreign()[0].Relays[0]), false)
	r.Expect(r.Lead() == lead, "it lost the lead")
}

func TestALargeLetterExcusesTheAnswersBehindIt(t *testing.T) {
	r, lead, _, _ := atHome(t)
	r.thin()
	r.keep(20*second, r.ranked...)
	r.Pushed(lead, false)
	r.Expect(r.budget.Queueing() > 10*second, "it expects a queue of %v", r.budget.Queueing())
}

func TestOnlyTwoHomeRelaysCanExcuseADelay(t *testing.T) {
	r, a, b, c := atHome(t)
	slow, sentAt := &wire.SlowDown{Wait: 2 * second}, r.Now()
	r.overload.TakeSlowDown(a, slow)
	r.overload.TakeSlowDown(r.guest(r.Foreign()[0].Relays[0]), slow)
	r.Expect(r.overload.Postponed(a, sentAt, 0) == 0, "a guest's word counted")
	r.overload.TakeSlowDown(b, slow)
	r.Missed(a)
	r.Expect(r.overload.Postponed(a, sentAt, 0) > r.Now() && r.Lead() == a, "the overload was held against the lead")
	r.Expect(r.overload.Postponed(c, sentAt, 0) == 0, "a relay that said nothing was excused")
	r.Close(a)
	r.Expect(r.overload.Postponed(a, sentAt, 0) == 0, "it waits for a path that has closed")
}

func TestARelayIsToldWhenTheLinkHasBecomeMuchQuicker(t *testing.T) {
	r, _, _, c := atHome(t)
	r.TimeKeepAlive(40 * milli)
	r.TimeKeepAlive(40 * milli)
	c.prefer.RetryTimeout = second
	r.TimeKeepAlive(40 * milli)
	told := envtest.Sent[*wire.Prefer](linkOf(c))
	r.Expect(told[len(told)-1].RetryTimeout < second/2, "its standby would step in late")
}

// bring has so many bytes come over a path.
func (r *rig) bring(p *Path, bytes int) {
	linkOf(p).Read += int64(bytes)
	r.Heard(p)
}

func TestARelayKeepsItsLinkWithinItsGrant(t *testing.T) {
	for name, eachSecond := range map[string]func(r *rig, lead, standby *Path){
		"a trickle of notices": func(r *rig, _, standby *Path) { r.bring(standby, 50) },
		"copies of the lead's mail": func(r *rig, lead, standby *Path) {
			r.bring(lead, 3000)
			r.Pushed(lead, true)
			r.bring(standby, 3000)
		},
		"a burst that turns out to be mail": func(r *rig, lead, _ *Path) {
			r.bring(lead, 50_000)
			r.Pushed(lead, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, a, b, c := atHome(t)
			r.thin()
			for range 600 {
				eachSecond(r, a, b)
				r.keep(second, a, b, c)
			}
			r.Expect(!a.closed && !b.closed, "it lost it")
		})
	}
}

func TestOneLetterBuysItsRelayNoFlood(t *testing.T) {
	r, a, b, c := atHome(t)
	r.thin()
	r.bring(a, 8000)
	r.Pushed(a, true)
	r.bring(a, 16_000)
	r.keep(4*second, b, c)
	r.Expect(a.closed, "it kept its link")
}

func TestOnAShortLinkOneOvertakingIsAWholeMiss(t *testing.T) {
	r := start(t)
	r.Run(5 * milli)
	r.open(r.Dials[:3]...)
	lead := r.Lead()
	r.Overtaken(lead)
	r.Expect(r.Lead() != lead, "it kept the lead, though the copy left only when it was late")
}

func TestTheStandbyIsToldAtOnceThatCopiesAreNoLongerWanted(t *testing.T) {
	r, _, standby, _ := atHome(t)
	r.TimeKeepAlive(50 * milli)
	r.TimeKeepAlive(50 * milli)
	r.Expect(standby.prefer.CopyDelay > 0, "it sends no copies")
	r.budget.SetRoundTrip(40 * milli)
	r.preferences.tellBelow(0)
	r.Expect(standby.prefer.CopyDelay == 0, "it goes on sending them")
}

// Any standby can push first, and a liar that then had the uploads would be excused for sitting on each.
func TestAStandbyThatWinsInAnOverloadTakesTheMailButNotTheUploads(t *testing.T) {
	r, lead, standby, _ := atHome(t)
	for _, p := range r.ranked {
		r.overload.TakeSlowDown(p, &wire.SlowDown{Wait: 2 * second})
	}
	r.Pushed(standby, true)
	r.Expect(standby.prefer.Rank == 0 && lead.prefer.Rank > 0, "the lead that lags still pushes the mail")
	r.Expect(r.Lead() == lead, "the standby has taken the uploads")
	r.keep(3*second, r.ranked...)
	r.TellPreference()
	r.Expect(lead.prefer.Rank == 0, "the standby has kept the mail after the overload")
}
