package rollcall_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/testkit/sim"
)

// newDistantDesk is not her duty desk, so only the table tells its seats of her answers.
func newDistantDesk(t *testing.T) *desk {
	d := newDesk(t)
	d.GiveDuty(d.her)
	d.Run(time.Minute)
	return d
}

func (d *desk) sayHelp(from *sim.Device, text string) {
	d.On(from, func() { d.Must(from.RollCalls.Answer(d.id, true, text, &label.Location{Latitude: 33, Longitude: 36})) })
	d.Run(10 * time.Second)
}

func (d *desk) awaitHelpSaying(text string) {
	d.T.Helper()
	for _, seat := range d.seats {
		if !d.Within(5*time.Minute, func() bool {
			row := d.rowAt(seat)
			return row.State == rollcall.Help && row.Answer.Text == text && row.Answer.Location.Latitude == 33
		}) {
			d.Failf("%s shows %+v, with the answer %+v", seat, d.rowAt(seat), d.rowAt(seat).Answer)
		}
	}
}

func TestARestoredSeatGetsBackHerLatestCallForHelp(t *testing.T) {
	for name, prepare := range map[string]func(*desk) sim.Backup{
		"it had her safe": func(d *desk) sim.Backup {
			d.startAndBeSafe(0)
			return d.caller.Backup()
		},
		"it had her earlier call": func(d *desk) sim.Backup {
			d.startAndBeSafe(0)
			d.sayHelp(d.her, "at the gate")
			return d.caller.Backup()
		},
		"it had not asked her": func(d *desk) (backup sim.Backup) {
			her := d.her
			d.her = d.stranger
			d.start(0)
			d.Run(10 * time.Second)
			d.her, backup = her, d.caller.Backup()
			d.On(d.caller, func() { d.Must(d.caller.RollCalls.Remind(d.id, []string{her.Identity.Name})) })
			d.awaitOwed()
			return backup
		},
		"it lacked the roll call": func(d *desk) (backup sim.Backup) {
			backup = d.caller.Backup()
			d.start(0, d.stranger.Identity.Name)
			d.awaitOwed()
			d.Run(10 * time.Second)
			d.On(d.stranger, func() { d.Must(d.stranger.RollCalls.Answer(d.id, false, "", nil)) })
			return backup
		},
	} {
		for how, byCommand := range map[string]bool{"by the command": true, "by hand": false} {
			t.Run(name+", "+how, func(t *testing.T) {
				d := newDistantDesk(t)
				backup := prepare(d)
				d.sayHelp(d.her, "at the bridge")
				d.awaitHelpSaying("at the bridge")
				d.ByCommand = byCommand
				d.her.Destroy()
				d.caller.Restore(backup)
				d.awaitHelpSaying("at the bridge")
				if row, call := d.row(), d.at(d.caller); row.Unasked || row.Doubt != rollcall.MailLost || call.Alerts == 0 {
					t.Errorf("her row is %+v, in %+v", row, call)
				}
				d.neverOtherThan(rollcall.Help, d.seats...)

				d.her = d.her.Replace()
				d.PublishCards(d.her.Card)
				d.Await("her new phone to be asked", 5*time.Minute, func() bool { return d.at(d.her).Owed })
				d.answer(rollcall.Safe)
				d.neverOtherThan(rollcall.Safe, d.seats...)
			})
		}
	}
}

func TestARestoredSeatGetsBackTheCallOfEachOfHerDevices(t *testing.T) {
	d := newDistantDesk(t)
	lost := []*sim.Device{d.addHerLaptop(), d.addHerLaptop(), d.addHerLaptop()}
	d.startAndBeSafe(0)
	backup := d.caller.Backup()
	for _, device := range append(slices.Clone(lost), d.her) {
		d.sayHelp(device, strings.Repeat("x", rollcall.MaxText))
	}
	d.ByCommand = true
	for _, device := range lost {
		d.PublishCards(device.Revoke())
		device.Destroy()
	}
	d.caller.Restore(backup)
	d.Run(time.Minute)
	d.answer(rollcall.Safe)
	d.Run(time.Minute)
	d.neverOtherThan(rollcall.Help, d.seats...)
}

func TestACopyThatWasOffBringsBackNoCallThatSheHasEnded(t *testing.T) {
	for name, answers := range map[string][]rollcall.State{
		"once":             {rollcall.Safe},
		"after many calls": append(slices.Repeat([]rollcall.State{rollcall.Help}, 20), rollcall.Safe),
		"many times":       slices.Repeat([]rollcall.State{rollcall.Safe}, 70),
	} {
		t.Run(name, func(t *testing.T) {
			d := newDistantDesk(t)
			d.startAndBeSafe(0)
			d.sayHelp(d.her, "at the gate")
			d.seats[1].Kill()
			d.Run(2 * time.Minute) // a heartbeat then holds up her rows
			for _, state := range answers {
				d.answer(state)
				d.Run(time.Second)
			}
			d.seats[1].Start()
			d.neverOtherThan(rollcall.Safe, d.seats...)
		})
	}
}

func TestAPhoneThatHasDeletedARollCallStillAnswersItWithACallForHelp(t *testing.T) {
	for name, dies := range map[string]bool{"and dies": true, "and ends that": false} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			d.caller = d.AddDuty("other", 1)[0] // it does not get her call
			d.Run(time.Minute)
			d.start(time.Hour)
			d.awaitOwed()
			d.answer(rollcall.Safe)
			d.awaitRow(rollcall.Safe, rollcall.NoDoubt)
			d.On(d.her, func() { d.Must(d.her.RollCalls.Delete(d.id)) })
			d.caller.Kill()
			d.callForHelp(d.her, "two injured")
			if d.Run(10 * time.Second); dies {
				d.her.Destroy()
			}
			d.caller.Start()
			if d.neverOtherThan(rollcall.Help, d.caller); d.row().Answer.Text != "" { // no form has named a caller whose roll call she has deleted
				t.Errorf("her answer is %+v", d.row().Answer)
			}
			if !dies {
				d.closeCall(d.seats[0])
				d.awaitOwed()
				d.answer(rollcall.Safe)
				d.awaitRow(rollcall.Safe, rollcall.NoDoubt)
			}
		})
	}
}

func TestADeletedRollCallThatHasEndedOrIsAStrangersHearsOfNoCallForHelp(t *testing.T) {
	for _, name := range []string{"expired", "closed", "a stranger's"} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			if d.caller = d.stranger; name != "a stranger's" {
				d.caller = d.AddDuty("other", 1)[0]
			}
			d.start(map[string]time.Duration{"expired": 5 * time.Minute}[name])
			d.awaitRow(rollcall.Reached, rollcall.NoDoubt)
			if d.On(d.her, func() { d.Must(d.her.RollCalls.Delete(d.id)) }); name == "closed" {
				d.On(d.caller, func() { d.Must(d.caller.RollCalls.Close(d.id, "")) })
			}
			d.Run(10 * time.Minute)
			d.callForHelp(d.her, "two injured")
			d.wantInbox(d.caller)
		})
	}
}

func TestARollCallThatSheDeletesDespiteHerCallStaysAwayUntilSheAddsToThat(t *testing.T) {
	d := newDesk(t)
	d.startAndBeSafe(0)
	d.callForHelp(d.her, "two injured")
	d.awaitRow(rollcall.Help, rollcall.NoDoubt)
	d.On(d.her, func() { d.Must(d.her.RollCalls.DeleteDespiteHelp(d.id)) })
	d.Never("it comes back", 10*time.Minute, func() bool { return len(d.her.RollCalls.List()) > 0 })
	d.callForHelp(d.her, "now three")
	d.Await("her addition", time.Minute, func() bool { return d.row().Answer.Text == "two injured\nnow three" })
}
