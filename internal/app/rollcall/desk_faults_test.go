package rollcall_test

import (
	"errors"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/testkit/sim"
)

func (d *desk) addHerLaptop() *sim.Device {
	laptop := d.AddDevice(d.her.Identity.Name)
	d.Run(time.Second)
	laptop.Start()
	d.Run(time.Minute)
	return laptop
}

func isCalling(d *sim.Device) bool {
	_, isCalling := d.Endpoint.Duty().Calling()
	return isCalling
}

// reboot gives a device a wrong clock and no network, so that it lacks the relays' time.
func (d *desk) reboot(device *sim.Device, skew time.Duration) *sim.Cut {
	device.Skew = skew
	return d.cutOff(device)
}

func TestHerLaptopGivesNoSafeOnTheSecondDayOfHerCall(t *testing.T) {
	d := newDesk(t)
	d.caller = d.AddDuty("other", 1)[0]
	laptop := d.addHerLaptop()
	d.callForHelp(d.her, "armed men at the gate")
	d.her.Kill()
	d.Skip(25 * time.Hour)
	d.start(0)
	d.Await("her laptop to be asked", 5*time.Minute, func() bool { return d.at(laptop).Owed })
	if err := d.answerOn(laptop, rollcall.Safe); !errors.Is(err, rollcall.ErrCallOpen) {
		t.Errorf("its answer gives %v", err)
	}
	d.awaitRows(rollcall.Help, d.caller)
}

func TestHerLaptopHearsOfACloseFromHerPhone(t *testing.T) {
	d := newDesk(t)
	laptop := d.AddDevice(d.her.Identity.Name)
	d.Run(time.Second)
	d.callForHelp(d.her, "two injured")
	d.closeCall(d.seats[1]) // which has never heard of the laptop
	for _, seat := range d.seats {
		seat.Kill()
	}
	laptop.Start()
	d.Run(5 * time.Minute)
	if calls := laptop.Endpoint.Duty().List(); isCalling(laptop) {
		t.Errorf("her laptop has %+v", calls)
	}
	d.PublishCards(d.seats[1].Revoke())
	d.Await("the call to stand again", 10*time.Minute, func() bool { return isCalling(laptop) })
}

func TestHerLaptopKeepsForADayACallThatHerPhoneHasForgotten(t *testing.T) {
	d := newDesk(t)
	laptop := d.addHerLaptop()
	backup := d.her.Backup()
	for _, seat := range d.seats {
		seat.Kill()
	}
	d.callForHelp(d.her, "two injured")
	d.Await("her laptop to have the call", time.Minute, func() bool { return isCalling(laptop) })
	d.ByCommand = true
	d.her.Restore(backup)
	d.Never("her laptop forgets it", 10*time.Minute, func() bool { return !isCalling(laptop) })
	d.Skip(25 * time.Hour)
	d.Await("her phone to end it", 10*time.Minute, func() bool { return !isCalling(laptop) })
}

func TestSheCanAnswerSafeOnceSheHasNoDutyDesk(t *testing.T) {
	d := newDesk(t)
	d.caller = d.AddDuty("other", 1)[0]
	laptop := d.addHerLaptop()
	d.start(0)
	d.awaitOwed()
	d.answer(rollcall.Help)
	d.awaitRow(rollcall.Help, rollcall.NoDoubt)
	for _, seat := range d.seats {
		seat.Kill()
	}
	d.GiveDuty(d.her)
	d.Await("her button to go", 5*time.Minute, func() bool { return d.her.Status().Duty == nil })
	if !isCalling(laptop) || d.row().State != rollcall.Help {
		t.Errorf("her call has ended by itself, and her row is %+v", d.row())
	}
	d.answer(rollcall.Safe)
	d.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	d.Never("her laptop calls for her", 5*time.Minute, func() bool { return d.row().State != rollcall.Safe })
}

func TestAClosedCallUncoversNoOlderSafe(t *testing.T) {
	d := newDesk(t)
	d.start(0)
	d.awaitOwed()
	d.answer(rollcall.Safe)
	d.awaitRows(rollcall.Safe, d.seats...)
	d.On(d.her, func() { d.Must(d.her.RollCalls.DeleteAsRelease4(d.id)) }) // so that her call brings no answer
	d.callForHelp(d.her, "two injured")
	d.awaitRows(rollcall.Help, d.seats...)
	d.closeCall(d.seats[1])
	d.awaitRows(rollcall.Seen, d.seats...)
	d.Never("her old answer counts again", 5*time.Minute, func() bool { return d.rowAt(d.seats[2]).State == rollcall.Safe })
	d.On(d.caller, func() { d.Must(d.caller.RollCalls.Remind(d.id, nil)) })
	d.awaitOwed()
	d.answer(rollcall.Safe)
	d.awaitRows(rollcall.Safe, d.seats...)
}

func TestNoWrongClockPutsAReportAfterALaterCall(t *testing.T) {
	for name, skew := range map[string]func(*desk){
		"hers is slow":           func(d *desk) { d.her.Skew = -3 * time.Hour },
		"the reporter's is fast": func(d *desk) { d.seats[1].Skew = 3 * time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			d.Skip(4 * time.Hour)
			d.start(0)
			d.awaitRows(rollcall.Reached, d.seats...)
			d.On(d.her, func() { d.Must(d.her.RollCalls.DeleteAsRelease4(d.id)) })
			skew(d)
			away := d.cutOff(d.seats[1])
			d.Run(time.Second)
			d.reportSafe(d.seats[1])
			d.Run(time.Minute)
			d.callForHelp(d.her, "two injured")
			d.closeCall(d.caller)
			away.Heal()
			d.Run(3 * time.Minute)
			for _, seat := range d.seats {
				if row := d.rowAt(seat); row.State != rollcall.Reached || row.Report == nil {
					t.Errorf("%s shows %+v", seat, row)
				}
			}
			d.reportSafe(d.seats[1])
			d.awaitRows(rollcall.ReportedSafe, d.seats...)
		})
	}
}

func TestASeatWithAWrongClockReportsAndWithdraws(t *testing.T) {
	d := newDesk(t)
	d.start(0)
	d.awaitRows(rollcall.Reached, d.seats...)
	d.reportSafe(d.seats[2])
	d.awaitRows(rollcall.ReportedSafe, d.seats...)
	away := d.reboot(d.seats[1], 48*time.Hour)
	d.Run(time.Second)
	d.On(d.seats[1], func() { d.Must(d.seats[1].RollCalls.WithdrawReport(d.id, d.her.Identity.Name)) })
	away.Heal()
	d.awaitRows(rollcall.Reached, d.seats...)
	d.reportSafe(d.seats[2])
	d.awaitRows(rollcall.ReportedSafe, d.seats...)
}

func TestARevocationVoidsAReportThatSeemsOld(t *testing.T) {
	d := newDesk(t)
	d.start(0)
	d.awaitRows(rollcall.Reached, d.seats...)
	thief := d.seats[1]
	thief.CutPower()
	d.Skip(48 * time.Hour)
	thief.Skew = -47 * time.Hour
	away := d.Confine(thief)
	thief.Start()
	d.Run(time.Second)
	d.reportSafe(thief)
	away.Heal()
	d.awaitRows(rollcall.ReportedSafe, d.seats...)
	d.PublishCards(thief.Revoke())
	d.awaitRows(rollcall.Reached, d.seats[0], d.seats[2])
}

func TestACopyKeepsTheCallOfALostPhoneThatARestoredSeatLacks(t *testing.T) {
	d := newDesk(t)
	d.GiveDuty(d.her) // so that only the table tells of her answers
	d.Run(time.Minute)
	d.start(0)
	d.awaitRows(rollcall.Reached, d.seats...)
	backup := d.caller.Backup()
	d.answer(rollcall.Help)
	d.awaitRows(rollcall.Help, d.seats...)
	d.ByCommand = true
	d.her.Destroy()
	d.caller.Restore(backup)
	d.Run(time.Minute)
	d.her = d.her.Replace()
	d.PublishCards(d.her.Card)
	d.Never("the copy loses her call", 5*time.Minute, func() bool { return d.rowAt(d.seats[2]).State != rollcall.Help })
	d.answer(rollcall.Safe)
	d.awaitRows(rollcall.Safe, d.seats...)
}

func TestOnePhonesAnswersHoldUpNoCheck(t *testing.T) {
	d := newDesk(t)
	d.GiveDuty(d.her)
	d.start(0, d.stranger.Identity.Name)
	d.awaitOwed()
	d.answer(rollcall.Safe)
	d.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	flood := func() {
		d.On(d.stranger, func() {
			for range 12 {
				d.Must(d.stranger.RollCalls.Answer(d.id, false, "", nil))
			}
		})
		d.Run(500 * time.Millisecond)
	}
	last, checks := d.row().Checked, 0
	for range 120 {
		if flood(); !d.row().Checked.Equal(last) {
			last, checks = d.row().Checked, checks+1
		}
	}
	if checks < 3 {
		t.Errorf("her phone was checked %d times in a minute", checks)
	}
}

func TestAWithdrawalReachesASeatThatWasOffUntilItsAuthorWasRevoked(t *testing.T) {
	d := newDesk(t)
	d.start(0)
	d.awaitRows(rollcall.Reached, d.seats...)
	d.reportSafe(d.seats[1])
	d.awaitRows(rollcall.ReportedSafe, d.seats...)
	d.caller.Kill()
	d.On(d.seats[2], func() { d.Must(d.seats[2].RollCalls.WithdrawReport(d.id, d.her.Identity.Name)) })
	d.awaitRows(rollcall.Reached, d.seats[1])
	d.PublishCards(d.seats[2].Revoke())
	d.seats[2].Destroy()
	d.Run(2 * time.Minute)
	d.caller.Start()
	d.awaitRows(rollcall.Reached, d.caller)
}
