package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/duty"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/label"
)

// Watches is a storm of calls for help, among seats that are added, revoked, restored and switched off, with a liar and a burn.
// Dispatchers take calls at the same moment. People block, and their phones are restored and lost. The operator changes their duty
// addresses and the enroller, and a thief has the root for a while (watches_office.go). The checks are in watches_checks.go.
func Watches(t *testing.T, config Config) *Network {
	w := newWatches(t, config)
	w.addLaptop()
	w.AddDuty(spareDesk, 1+w.IntN(2))
	w.storm(w.checkMarks, w.press, w.press, w.crossTakes, w.crossTakes, w.block, w.restoreCaller, w.loseCaller,
		w.readdress, w.readdress, w.closeDesk, w.changeEnroller, w.stealRoot, w.succeed, w.writeAndPress)
	return w.Network
}

func newWatches(t *testing.T, config Config) *watches {
	config.Cells, config.Devices, config.Life = 3, 3, 30*24*time.Hour
	w := &watches{households: &households{Network: New(t, config), backups: make(map[*Device]keptBackup)}, desks: []string{"security", "hq"}}
	w.callers, w.latest, w.wrote = slices.Clone(w.Devices), make(map[*Device]string), make(map[string]*helpText)
	w.desksOf, w.touchedUnder, w.firstDesks = make(map[string][]string), make(map[*Device][][]string), make(map[*Device][]string)
	w.orphaned, w.forgetful, w.writtenTo = make(map[string]bool), make(map[*Device]bool), make(map[string]string)
	for _, of := range w.desks {
		w.AddDuty(of, 1+w.IntN(3))
	}
	for _, d := range w.callers {
		d.Unwatched = true
		w.giveDesks(d, w.desks)
	}
	w.Run(10 * time.Second)
	return w
}

func (w *watches) giveDesks(d *Device, desks []string) {
	w.desksOf[d.Identity.Name] = desks
	w.GiveDuty(d, desks...)
}

// storm mixes further acts with its own, and makes a further check after each.
func (w *watches) storm(check func(), further ...func()) {
	acts := []func(){w.press, w.press, w.press, w.answer, w.answer, w.answer, w.addSeat, w.revokeSeat, w.crash, w.switchOff, w.backUp, w.restoreSeat, w.lie, w.burn}
	acts = append(acts, further...)
	for range 20 + w.IntN(40) + 3*len(further) {
		acts[w.IntN(len(acts))]()
		w.Run([]time.Duration{5 * time.Millisecond, 200 * time.Millisecond, 2 * time.Second, time.Minute}[w.IntN(4)])
		w.checkCalls()
		check()
	}
	w.succeed()
	w.Heal()
	w.awaitHeard()
	w.checkCalls()
	check()
}

type watches struct {
	*households
	desks   []string
	callers []*Device
	desksOf map[string][]string // those that each caller has been given
	latest  map[*Device]string  // the id of each caller's last call that is on disk
	touches []touch
	wrote   map[string]*helpText
	said    []*utterance
	touched func(*Device) // if set, it follows each press and each answer "help"

	touchedUnder map[*Device][][]string // the addresses that each caller had at each of her touches
	firstDesks   map[*Device][]string   // those of her open call, when the storm first saw it
	orphaned     map[string]bool        // the addresses that have been left with no working device, if only for a while
	forgetful    map[*Device]bool       // it has been restored
	theft        *theft
	overtaken    []overtaken
	writtenTo    map[string]string // the address of each text that is no part of a call
}

// A helpText is what the storm knows of one text of a call.
type helpText struct {
	by        *Device
	at        time.Duration
	forgotten bool // her device has been restored from before it
	closed    bool // a seat had closed her call since it was written, and then her device was restored
}

// A touch is a dispatcher's.
type touch struct {
	seat   *Device
	call   report.HelpCall
	closes bool
	at     time.Duration
}

func (w *watches) isSeat(d *Device) bool { return !slices.Contains(w.callers, d) }

func (w *watches) addLaptop() {
	w.Run(time.Second)
	laptop := w.AddDevice(w.callers[0].Address())
	w.callers = append(w.callers, laptop)
	w.giveDesks(laptop, w.desks)
	w.Run(3 * time.Second)
	laptop.Start()
}

// press does not wait for a device to have heard of its duty addresses.
func (w *watches) press() {
	if d := w.pick(func(d *Device) bool { return d.Up() && len(w.desksOf[d.Identity.Name]) > 0 }); d != nil {
		w.pressAt(d)
	}
}

func (w *watches) pressAt(d *Device) {
	text := ""
	if w.OneIn(2) {
		text = fmt.Sprint("at ", w.Elapsed())
		w.wrote[text] = &helpText{by: d, at: w.Elapsed()}
	}
	var place *label.Location
	if text != "" && len(w.wrote)%2 == 0 {
		place = &label.Location{Latitude: 1}
	}
	w.On(d, func() {
		if !isOpen(callFrom(d, d)) {
			delete(w.firstDesks, d)
		}
		call, err := d.Endpoint.Duty().Call(text, place)
		w.Must(err)
		w.Logf("%s calls for help: %s %q, to %v", d, call.ID, text, call.To)
		d.Endpoint.Sync(func() { w.latest[d] = call.ID })
		w.noteSaid(d, true, true)
	})
}

// noteTouch follows a press of the button, or an answer "help".
func (w *watches) noteTouch(d *Device) {
	given := d.Status().Duty
	if given == nil { // the first that it hears of
		given = w.desksOf[d.Identity.Name]
	}
	w.touchedUnder[d] = append(w.touchedUnder[d], given)
}

func (w *watches) answer() {
	seat, closes := w.pick(func(d *Device) bool { return d.Up() && w.isSeat(d) && len(d.Endpoint.Duty().List()) > 0 }), w.OneIn(2)
	if seat == nil {
		return
	}
	calls := seat.Endpoint.Duty().List()
	w.touch(seat, calls[w.IntN(len(calls))], closes)
}

// crossTakes has every dispatcher who sees somebody's call take it, before any has heard of another's take.
func (w *watches) crossTakes() {
	caller := w.callers[w.IntN(len(w.callers))]
	for _, seat := range w.living() {
		if seat.Up() && w.isSeat(seat) && isOpen(callFrom(seat, caller)) {
			w.touch(seat, callFrom(seat, caller), false)
		}
	}
}

func (w *watches) touch(seat *Device, call report.HelpCall, closes bool) {
	seat.Do(func() {
		w.Logf("%s answers %s, closes=%v", seat, call.ID, closes)
		w.touches = append(w.touches, touch{seat, call, closes, w.Elapsed()})
		if _, err := seat.Endpoint.Duty().Answer(call.ID, closes, ""); !errors.Is(err, duty.ErrChanged) {
			w.Must(err)
		}
		seat.Endpoint.Sync(func() {})
	})
}

func (w *watches) addSeat() {
	if of := w.desks[w.IntN(2)]; len(w.DevicesOf(of)) < address.Slots && len(w.Devices) < 15 {
		w.Run(time.Second)
		d := w.AddDevice(of)
		w.Run(3 * time.Second)
		d.Start()
	}
}

func (w *watches) revokeSeat() {
	if d := w.pick(func(d *Device) bool {
		return w.isSeat(d) && d.Address() != thiefsDesk && len(w.DevicesOf(d.Address())) > 1
	}); d != nil {
		w.PublishCards(d.Revoke())
		d.Destroy()
	}
}

func (w *watches) restoreSeat() {
	if d := w.pick(func(d *Device) bool { return w.isSeat(d) && w.backups[d].Disk != nil }); d != nil {
		w.putBack(d)
	}
}

func (w *watches) putBack(d *Device) {
	d.Restore(w.backups[d].Backup)
	delete(w.backups, d)
	w.forgetful[d] = true
}

func (w *watches) restoreCaller() {
	if d := w.pick(func(d *Device) bool { return !w.isSeat(d) && w.backups[d].Disk != nil }); d != nil {
		for _, text := range w.wrote {
			text.forgotten = text.forgotten || (text.by == d && text.at >= w.backups[d].at)
			text.closed = text.closed || (text.by == d && slices.ContainsFunc(w.touches, func(t touch) bool {
				return t.closes && t.call.Device == d.Identity.Name && t.at >= text.at
			}))
		}
		for _, u := range w.said {
			u.forgotten = u.forgotten || (u.by == d && u.at >= w.backups[d].at)
		}
		w.putBack(d)
		delete(w.latest, d)
		delete(w.firstDesks, d)
	}
}

// loseCaller takes a phone whose call is open.
func (w *watches) loseCaller() {
	if d := w.pick(func(d *Device) bool { return d.Up() && !w.isSeat(d) && isOpen(callFrom(d, d)) }); d != nil {
		d.Destroy()
	}
}

// block is tried on any duty address, which may be hers now or become so.
func (w *watches) block() {
	d, of := w.pick(func(d *Device) bool { return d.Up() && !w.isSeat(d) }), w.anyDesks()[0]
	if d == nil {
		return
	}
	w.On(d, func() {
		isHers := slices.Contains(d.Status().Duty, of)
		if err := d.Endpoint.Screen().Choose(of, true); isHers && err == nil {
			w.Failf("%s has blocked her duty address %s", d, of)
		}
		d.Endpoint.Sync(func() {})
	})
}
