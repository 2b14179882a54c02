package rollcall_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestATableIsNotDeletedBesideAnOpenCall(t *testing.T) {
	d := newDesk(t)
	d.callForHelp(d.her, "two injured")
	d.her.Kill()
	d.start(0)
	d.awaitRows(rollcall.Help, d.seats...)
	d.closeRoll()
	d.Run(time.Minute)
	for _, seat := range d.seats {
		d.On(seat, func() {
			if err := seat.RollCalls.Delete(d.id); !errors.Is(err, rollcall.ErrNeedsHelp) {
				t.Errorf("deleting it at %s gives %v", seat, err)
			}
		})
	}
}

func TestEvenAnOldTableShowsNobodySafeBesideHerOpenCall(t *testing.T) {
	d := newDesk(t)
	d.start(0)
	d.awaitOwed()
	d.answer(rollcall.Safe)
	d.awaitRows(rollcall.Safe, d.seats...)
	d.closeRoll()
	d.Run(time.Minute)
	for range 3 {
		d.Renew()
		d.Publish()
		d.Run(time.Minute)
		d.Skip(24 * time.Hour)
	}
	d.Run(5 * time.Minute)
	d.callForHelp(d.her, "")
	if d.awaitRows(rollcall.Seen, d.seats...); !d.row().Calling {
		t.Errorf("her row is %+v", d.row())
	}
	d.closeCall(d.caller)
	d.awaitRows(rollcall.Safe, d.caller)
}

func TestTheCopiesShowHerHelpAtOnceThoughTheStartingSeatIsDeadAndHerDeskIsAnother(t *testing.T) {
	for name, deletes := range map[string]bool{"she answers": false, "she has deleted it, and calls": true} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			elsewhere := d.AddDuty("other", 1)[0]
			d.GiveDuty(d.her, "other")
			d.Run(time.Minute)
			d.start(0)
			d.awaitOwed()
			d.answer(rollcall.Safe)
			d.awaitRows(rollcall.Safe, d.seats...)
			if d.caller.Kill(); deletes {
				d.On(d.her, func() { d.Must(d.her.RollCalls.Delete(d.id)) })
				d.callForHelp(d.her, "")
			} else {
				d.answer(rollcall.Help)
			}
			d.Await("the copies to show it", 10*time.Second, func() bool {
				return d.rowAt(d.seats[1]).State == rollcall.Help && d.rowAt(d.seats[2]).State == rollcall.Help
			})
			d.caller.Start()
			d.neverOtherThan(rollcall.Help, d.seats...)
			d.closeCall(elsewhere)
			d.awaitOwed()
			d.answer(rollcall.Safe)
			d.awaitRows(rollcall.Safe, d.seats...)
		})
	}
}

// holdUpMail has a device's next messages to a seat wait there behind a long text.
func (d *desk) holdUpMail(from, seat *sim.Device) {
	seat.CutPower()
	d.On(from, func() {
		from.RollCalls.Outbox.SendFields([8]byte{}, seat.Identity.Name, make([]byte, 4<<20), nil)
		from.RollCalls.Outbox.SendFields([8]byte{}, seat.Identity.Name, []byte("They are back"), nil)
		from.Endpoint.Sync(func() {})
	})
	d.Run(time.Minute)
	sim.Radio(seat, 1000, 100*time.Millisecond)
	seat.Start()
}

func TestNoTableShowsHerSafeWhileMailFromAnyOfHerDevicesWaitsAtItsDesk(t *testing.T) {
	for name, seat := range map[string]int{"at the starting seat": 0, "at a copy": 1} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			laptop := d.AddDevice(d.her.Address())
			d.Run(time.Second)
			laptop.Start()
			d.Run(time.Minute)
			d.startAndBeSafe(0)
			d.holdUpMail(laptop, d.seats[seat])
			d.Await("the doubt", 20*time.Second, func() bool {
				return !slices.ContainsFunc(d.seats[seat:2], func(at *sim.Device) bool {
					return d.rowAt(at).Doubt != rollcall.MailWaiting || d.at(at).Counts[rollcall.Safe] > 0
				})
			})
			d.awaitRows(rollcall.Safe, d.seats...)
		})
	}
}
