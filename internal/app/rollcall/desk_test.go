package rollcall_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/testkit/sim"
)

// A desk is a scene whose caller is the first of three seats of her duty address.
type desk struct {
	*scene
	seats    []*sim.Device
	stranger *sim.Device
}

func newDesk(t *testing.T) *desk {
	d := &desk{scene: newScene(t)}
	d.stranger, d.seats = d.caller, d.AddDuty("security", 3)
	d.caller = d.seats[0]
	d.GiveDuty(d.her, "security")
	d.GiveDuty(d.stranger, "security")
	d.Run(time.Minute)
	return d
}

func (d *desk) rowAt(seat *sim.Device) rollcall.Person {
	people, _ := seat.RollCalls.People(d.id, []string{d.her.Identity.Name})
	return append(people, rollcall.Person{State: rollcall.NotReached})[0]
}

func (d *desk) awaitRows(state rollcall.State, seats ...*sim.Device) {
	d.T.Helper()
	for _, seat := range seats {
		if !d.Within(2*time.Minute, func() bool { return d.rowAt(seat).State == state && d.at(seat).Counts[state] > 0 }) {
			d.Failf("%s shows %+v in %+v, want %v", seat, d.rowAt(seat), d.at(seat), state)
		}
	}
	d.Run(time.Second)
}

func (d *desk) callForHelp(from *sim.Device, text string) {
	d.On(from, func() {
		_, err := from.Endpoint.Duty().Call(text, nil)
		d.Must(err)
	})
	d.Run(sim.Soon)
}

func (d *desk) closeCall(seat *sim.Device) {
	d.Await("the call", time.Minute, func() bool { return len(seat.Endpoint.Duty().List()) > 0 })
	d.On(seat, func() {
		_, err := seat.Endpoint.Duty().Answer(seat.Endpoint.Duty().List()[0].ID, true, "")
		d.Must(err)
	})
	d.Run(sim.Soon)
}

func (d *desk) reportSafe(seat *sim.Device) {
	d.On(seat, func() { d.Must(seat.RollCalls.ReportSafe(d.id, d.her.Identity.Name, "her driver, by radio")) })
}

func TestAnOpenCallForHelpAnswersEveryRollCallUntilADispatcherClosesIt(t *testing.T) {
	d := newDesk(t)
	d.caller = d.AddDuty("other", 1)[0] // it does not get her call
	d.Run(time.Minute)
	d.start(0)
	d.awaitOwed()
	d.answer(rollcall.Safe)
	d.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	d.callForHelp(d.her, "two injured")
	d.awaitRow(rollcall.Help, rollcall.NoDoubt)
	d.callForHelp(d.her, "at the bridge")
	if err := d.answerOn(d.her, rollcall.Safe); !errors.Is(err, rollcall.ErrCallOpen) || d.row().Answer.Text != "two injured\nat the bridge" || d.at(d.her).Owed {
		t.Errorf("her answer gives %v, and her row is %+v", err, d.row())
	}

	d.On(d.caller, func() {
		d.id, _ = d.caller.RollCalls.Start(rollcall.Question{Text: "And now?", To: []string{d.her.Identity.Name}})
	})
	d.awaitRow(rollcall.Help, rollcall.NoDoubt)
	d.closeCall(d.seats[1])
	d.awaitOwed()
	d.awaitRow(rollcall.Help, rollcall.NoDoubt)
	d.answer(rollcall.Safe)
	d.awaitRow(rollcall.Safe, rollcall.NoDoubt)
}

func TestHerLaptopAnswersForAPhoneThatCalledAndDied(t *testing.T) {
	d := newDesk(t)
	d.caller = d.AddDuty("other", 1)[0]
	laptop := d.AddDevice(d.her.Identity.Name)
	d.Run(time.Second)
	laptop.Start()
	d.Run(time.Minute)
	d.callForHelp(d.her, "two injured")
	d.her.Kill()
	d.start(0)
	d.Await("her laptop to be asked", 2*time.Minute, func() bool { return d.at(laptop).Owed })
	if err := d.answerOn(laptop, rollcall.Safe); !errors.Is(err, rollcall.ErrCallOpen) {
		t.Errorf("its answer gives %v", err)
	}
	d.awaitRows(rollcall.Help, d.caller)
}

func TestEverySeatShowsTheCallOfAPhoneThatIsDead(t *testing.T) {
	d := newDesk(t)
	d.callForHelp(d.her, "two injured")
	d.her.Kill()
	d.start(0)
	d.awaitRows(rollcall.Help, d.seats...)
	d.reportSafe(d.seats[1])
	d.Never("a report ends a call for help", time.Minute, func() bool {
		return slices.ContainsFunc(d.seats, func(seat *sim.Device) bool { return d.rowAt(seat).State != rollcall.Help })
	})
	if row := d.rowAt(d.seats[2]); !row.Calling || row.Answer.Text != "two injured" || row.Report == nil {
		t.Errorf("her row is %+v", row)
	}
	d.closeCall(d.seats[1])
	d.awaitRows(rollcall.ReportedSafe, d.seats...)
}

func TestAnAnswerHelpRingsAndIsShownThoughTheStartingSeatIsDead(t *testing.T) {
	d := newDesk(t)
	d.start(0)
	d.awaitOwed()
	d.answer(rollcall.Safe)
	d.awaitRows(rollcall.Safe, d.seats...)
	d.Never("the copy is stale", 10*time.Minute, func() bool { return d.at(d.seats[1]).Stale })
	d.caller.Kill()
	d.answer(rollcall.Help)
	d.awaitRows(rollcall.Help, d.seats[1:]...)
	if calls := d.seats[1].Endpoint.Duty().List(); len(calls) != 1 || !calls[0].Ringing {
		t.Errorf("the desk has %+v", calls)
	}
	d.Await("the copy to be stale", 4*time.Minute, func() bool { return d.at(d.seats[1]).Stale })
	d.closeCall(d.seats[1])
	d.Never("her old answer counts again", time.Minute, func() bool { return d.rowAt(d.seats[2]).State == rollcall.Safe })
}

func TestACallerWithoutAuthorityIsToldThatItRaisesNoAlarm(t *testing.T) {
	d := newDesk(t)
	d.caller = d.stranger
	d.callForHelp(d.her, "two injured")
	if d.start(0); !d.at(d.caller).NoAlarm {
		t.Errorf("at its start the call is %+v", d.at(d.caller))
	}
	d.Await("her row to say so", time.Minute, func() bool { return strings.Contains(d.row().Reason, "NO ALARM") })
	d.Never("a stranger hears of her call", 5*time.Minute, func() bool { return d.row().State != rollcall.Reached })

	d.caller = d.Devices[3] // it has no duty address, so only her phone can tell it
	if d.start(0); d.at(d.caller).NoAlarm {
		t.Errorf("at its start the call is %+v", d.at(d.caller))
	}
	d.Await("the call to say so", time.Minute, func() bool { return d.at(d.caller).NoAlarm })
}

func TestAReportIsCountedApartAndOnlyUntilSomethingSaysOtherwise(t *testing.T) {
	d := newDesk(t)
	d.start(0)
	d.awaitRows(rollcall.Reached, d.seats...)
	d.caller.Kill()
	d.reportSafe(d.seats[1])
	d.awaitRows(rollcall.ReportedSafe, d.seats[1:]...)
	d.caller.Start()
	d.awaitRows(rollcall.ReportedSafe, d.caller)
	if row, call := d.row(), d.at(d.caller); row.Report.By != "security--2" || row.Report.How != "her driver, by radio" || call.Counts != [len(call.Counts)]int{rollcall.ReportedSafe: 1} {
		t.Errorf("her row is %+v, in %+v", row, call)
	}
	d.On(d.seats[2], func() { d.Must(d.seats[2].RollCalls.WithdrawReport(d.id, d.her.Identity.Name)) })
	d.awaitRows(rollcall.Reached, d.seats...)

	d.reportSafe(d.seats[1])
	d.awaitRows(rollcall.ReportedSafe, d.seats...)
	d.PublishCards(d.seats[1].Revoke())
	d.seats = slices.Delete(d.seats, 1, 2)
	d.awaitRows(rollcall.Reached, d.seats...)

	d.reportSafe(d.seats[1])
	d.awaitRows(rollcall.ReportedSafe, d.seats...)
	d.answer(rollcall.Help)
	d.awaitRows(rollcall.Help, d.seats...)
	d.closeCall(d.caller)
	d.awaitRows(rollcall.Help, d.seats...)
	d.On(d.caller, func() {
		if err := d.caller.RollCalls.ReportSafe(d.id, "nobody", "by radio"); !errors.Is(err, rollcall.ErrInvalid) {
			t.Errorf("a report of someone who was not asked gives %v", err)
		}
	})
}

func TestACopyShowsNobodySafeAfterALossOrARevocation(t *testing.T) {
	d := newDesk(t)
	d.GiveDuty(d.her) // so that only the table tells of her answers
	d.Run(time.Minute)
	d.start(0)
	d.awaitOwed()
	d.answer(rollcall.Safe)
	d.awaitRows(rollcall.Safe, d.seats...)
	first, second := d.caller.Backup(), d.seats[1].Backup()
	d.answer(rollcall.Help)
	d.awaitRows(rollcall.Help, d.seats...)

	d.ByCommand = true
	d.her.Kill()
	d.seats[1].Restore(second)
	d.Never("she is safe", time.Minute, func() bool { return d.rowAt(d.seats[1]).State == rollcall.Safe })
	d.awaitRows(rollcall.Help, d.seats...)
	d.caller.Restore(first)
	d.Never("the copy loses her call", 3*time.Minute, func() bool { return d.rowAt(d.seats[2]).State != rollcall.Help })

	d.her.Start()
	d.awaitRows(rollcall.Help, d.seats...)
	d.answer(rollcall.Safe)
	d.awaitRows(rollcall.Safe, d.seats...)
	d.PublishCards(d.caller.Revoke())
	d.awaitRows(rollcall.Seen, d.seats[1:]...)
	if names, err := d.seats[1].RollCalls.NotSafe(d.id, true); err != nil || len(names) != 1 || !d.at(d.seats[1]).Stale {
		t.Errorf("those who are not safe are %q: %v", names, err)
	}
}

func TestASeatThatIsOffCostsOneLetterAndThenGetsALargeTableWhole(t *testing.T) {
	d := newDesk(t)
	off, names := d.seats[2], []string{d.her.Identity.Name}
	off.Kill()
	for i := range 600 {
		names = append(names, fmt.Sprint("somebody.who.has.no.phone.", i))
	}
	long := func(letter string) string { return strings.Repeat(letter, rollcall.MaxText) }
	d.On(d.caller, func() { d.id, _ = d.caller.RollCalls.Start(rollcall.Question{Text: long("q"), To: names}) })
	d.awaitOwed()
	for i := range 6 {
		d.On(d.her, func() {
			d.Must(d.her.RollCalls.Answer(d.id, false, long(fmt.Sprint(i)), &label.Location{Latitude: 33, Longitude: 36}))
		})
		d.Run(time.Second)
	}
	d.On(d.caller, func() { d.Must(d.caller.RollCalls.Close(d.id, long("c"))) })
	d.Run(3 * time.Minute)
	if waiting := d.caller.Status().Undelivered; waiting != 2*600+1 {
		t.Errorf("%d messages wait, of which 1200 are for people", waiting)
	}
	off.Start()
	added := d.AddDevice("security")
	d.Run(time.Second)
	added.Start()
	for _, seat := range []*sim.Device{d.seats[1], off, added} {
		d.Await("a whole copy", 3*time.Minute, func() bool {
			call := d.at(seat)
			return call.Counts == d.at(d.caller).Counts && call.ClosingText == long("c") && !call.Stale
		})
		call, row := d.at(seat), d.rowAt(seat)
		if call.Text != long("q") || call.Unknown != 0 || call.Phase != rollcall.Closed || call.SharedBy != "security" || call.Mine || call.Owed ||
			row.Answer.Text != long("5") || row.Answer.Location.Latitude != 33 || len(row.Answers) != 3 {
			t.Errorf("%s has %+v, and her row is %+v", seat, call, row)
		}
	}
	d.On(off, func() {
		if err := off.RollCalls.Remind(d.id, nil); !errors.Is(err, rollcall.ErrNotCaller) {
			t.Errorf("a reminder from another seat gives %v", err)
		}
		if next, lags, err := off.RollCalls.Lagging(d.id, "", report.Delivered); next != "" || lags || err != nil {
			t.Errorf("a seat that has sent nothing waits: %v", err)
		}
		if d.Must(off.RollCalls.Delete(d.id)); len(off.RollCalls.List()) != 0 {
			t.Error("the copy is not deleted")
		}
	})
}

func TestAReportOutlivesTheSeatThatOnlyPassedItOn(t *testing.T) {
	d := newDesk(t)
	d.start(0)
	d.awaitRows(rollcall.Reached, d.seats...)
	d.reportSafe(d.seats[1])
	d.awaitRows(rollcall.ReportedSafe, d.seats...)
	d.seats[1].Kill()
	added := d.AddDevice("security")
	d.Run(time.Second)
	added.Start()
	d.awaitRows(rollcall.ReportedSafe, added)
	d.PublishCards(d.caller.Revoke())
	d.Await("the revocation", time.Minute, func() bool { return d.at(added).Revoked })
	d.awaitRows(rollcall.ReportedSafe, added, d.seats[2])
}

func TestARestoredPhonesCallEndsTheSafeThatItHasForgotten(t *testing.T) {
	d := newDesk(t)
	d.caller = d.AddDuty("other", 1)[0]
	d.Run(time.Minute)
	d.start(0)
	d.awaitOwed()
	d.answer(rollcall.Help)
	d.awaitRow(rollcall.Help, rollcall.NoDoubt)
	backup := d.her.Backup()
	d.closeCall(d.seats[0])
	d.answer(rollcall.Safe)
	d.awaitRow(rollcall.Safe, rollcall.NoDoubt)
	d.ByCommand = true
	d.her.Restore(backup)
	d.Run(time.Minute)
	d.callForHelp(d.her, "")
	d.awaitRows(rollcall.Help, d.caller)
}
