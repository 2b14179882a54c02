package rollcall_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/testkit/sim"
)

// newTeamsDesk is a desk whose caller is the second manager of a team that she has accepted.
func newTeamsDesk(t *testing.T) (d *desk, founder *sim.Device) {
	d = newDesk(t)
	d.caller, founder = d.stranger, d.Devices[3]
	d.changeTeam(founder, team.Update{Replace: true, Add: []team.Member{{Name: d.her.Address()}, {Name: d.caller.Address()}}})
	d.changeTeam(founder, team.Update{Appoint: []string{d.caller.Address()}})
	d.On(d.her, func() { _, err := d.her.Endpoint.Teams().Accept("north"); d.Must(err) })
	d.Run(time.Minute)
	return d, founder
}

func (d *desk) changeTeam(by *sim.Device, u team.Update) {
	d.On(by, func() {
		_, err := by.Endpoint.Teams().Update("north", u)
		d.Must(err)
		by.Endpoint.Sync(func() {})
	})
	d.Run(time.Minute)
}

func (d *desk) block(at *sim.Device) {
	d.On(at, func() {
		d.Must(at.Endpoint.Screen().Choose(d.caller.Address(), true))
		at.Endpoint.Sync(func() {})
	})
	d.Run(sim.Soon)
}

func (d *desk) callFromHiding(from *sim.Device) {
	d.On(from, func() {
		_, err := from.Endpoint.Duty().Call("hiding at the mill", &label.Location{Latitude: 33, Longitude: 36})
		d.Must(err)
	})
	d.Run(sim.Soon)
}

func (d *desk) knowsHerHiding() bool {
	return slices.ContainsFunc(d.row().Answers, func(a rollcall.Answer) bool { return a.Location != nil || strings.Contains(a.Text, "mill") })
}

func (d *desk) expectOnlyTheDeskKnows() {
	d.T.Helper()
	d.Never("the caller knows where she is", 10*time.Minute, d.knowsHerHiding)
	if calls := d.seats[0].Endpoint.Duty().List(); len(calls) == 0 || calls[0].Location == nil {
		d.T.Errorf("her desk has %+v", calls)
	}
}

func TestWhatSheAddsGoesToNoCallerWhoMayNoLongerAlarmHer(t *testing.T) {
	for name, end := range map[string]func(d *desk, founder *sim.Device){
		"she blocks him": func(d *desk, _ *sim.Device) { d.block(d.her) },
		"she blocks him on her laptop": func(d *desk, _ *sim.Device) {
			laptop := d.AddDevice(d.her.Address())
			d.Run(time.Second)
			laptop.Start()
			d.Run(time.Minute)
			d.block(laptop)
		},
		"she leaves his team": func(d *desk, _ *sim.Device) {
			d.On(d.her, func() { _, err := d.her.Endpoint.Teams().Leave("north"); d.Must(err) })
		},
		"he is dismissed": func(d *desk, founder *sim.Device) {
			d.changeTeam(founder, team.Update{Remove: []string{d.caller.Address()}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			d, founder := newTeamsDesk(t)
			d.start(0)
			d.awaitOwed()
			d.callForHelp(d.her, "two injured")
			if d.awaitRow(rollcall.Help, rollcall.NoDoubt); d.row().Answer.Text != "two injured" {
				t.Errorf("her manager has %+v", d.row().Answer)
			}
			end(d, founder)
			d.Run(10 * time.Second)
			d.callFromHiding(d.her)
			d.expectOnlyTheDeskKnows()
		})
	}
}

func TestWordsThatHaveNotLeftStayFromSomeoneWhomSheThenBlocks(t *testing.T) {
	d, _ := newTeamsDesk(t)
	d.start(0)
	d.awaitOwed()
	cut := d.Confine(d.her)
	d.Run(5 * time.Minute)
	d.callFromHiding(d.her)
	d.block(d.her)
	cut.Heal()
	d.expectOnlyTheDeskKnows()
}

func TestAnAnswerToSomeoneWhomSheHasBlockedHasNoWords(t *testing.T) {
	d, _ := newTeamsDesk(t)
	d.start(0)
	d.awaitOwed()
	d.block(d.her)
	d.On(d.her, func() {
		if err := d.her.RollCalls.Answer(d.id, false, "at the mill", nil); err == nil {
			t.Error("a text for him is taken")
		}
		d.Must(d.her.RollCalls.Answer(d.id, true, "hiding at the mill", &label.Location{Latitude: 33, Longitude: 36}))
	})
	d.expectOnlyTheDeskKnows()
}

func TestACallerWhomTheFormDidNotNameGetsHerWordsOnlyAtHerNextTouch(t *testing.T) {
	d, _ := newTeamsDesk(t)
	d.callFromHiding(d.her)
	d.start(0)
	d.awaitRow(rollcall.Help, rollcall.NoDoubt)
	d.her.Kill()
	d.her.Start()
	d.callForHelp(d.her, "")
	d.expectOnlyTheDeskKnows()
	d.callForHelp(d.her, "now three")
	d.Await("her words", time.Minute, d.knowsHerHiding)
}

func TestAManagerWhoseDismissalLiesInHerMailboxHearsNothingOfHerCall(t *testing.T) {
	for name, asksFirst := range map[string]bool{"he asks after it": false, "he has asked before": true} {
		t.Run(name, func(t *testing.T) {
			d, founder := newTeamsDesk(t)
			if asksFirst {
				d.start(0)
				d.awaitOwed()
			} else {
				d.callFromHiding(d.her)
			}
			d.her.Kill()
			d.changeTeam(founder, team.Update{Remove: []string{d.caller.Address()}})
			if !asksFirst {
				d.start(0)
				d.Run(time.Minute)
			}
			d.her.Start()
			d.callFromHiding(d.her)
			if d.expectOnlyTheDeskKnows(); len(d.row().Answers) > 0 {
				t.Errorf("his table has %+v", d.row())
			}
		})
	}
}

func TestHerLaptopKeepsHerPlaceFromALaterDesk(t *testing.T) {
	d := newDesk(t)
	d.caller = d.AddDuty("north", 1)[0]
	laptop := d.AddDevice(d.her.Address())
	d.Run(time.Second)
	laptop.Start()
	d.Run(time.Minute)
	d.callFromHiding(d.her)
	d.GiveDuty(d.her, "security", "north")
	d.Run(time.Minute)
	d.her.Kill()
	d.start(0)
	d.expectOnlyTheDeskKnows()
}

func TestACallThatARevocationReopensKeepsHerPlaceFromAManager(t *testing.T) {
	d, _ := newTeamsDesk(t)
	d.callFromHiding(d.her)
	d.closeCall(d.seats[1])
	d.start(0)
	d.awaitOwed()
	d.PublishCards(d.seats[1].Revoke())
	d.seats[1].Destroy()
	d.her.Kill()
	d.her.Start()
	d.Await("her call to answer", 10*time.Minute, func() bool { return d.row().State == rollcall.Help })
	d.expectOnlyTheDeskKnows()
}
