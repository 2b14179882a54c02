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
)

// Watches is a storm of calls for help, among seats that are added, revoked, restored and switched off, with a liar and a burn.
// No call may look attended to unless a dispatcher has touched it, and every open one must reach every seat.
func Watches(t *testing.T, config Config) *Network {
	w := newWatches(t, config)
	w.storm(func() {})
	return w.Network
}

func newWatches(t *testing.T, config Config) *watches {
	config.Cells, config.Devices, config.Life = 3, 3, 30*24*time.Hour
	w := &watches{households: &households{Network: New(t, config), backups: make(map[*Device]keptBackup)}, desks: []string{"security", "hq"}}
	w.callers, w.latest, w.wrote = slices.Clone(w.Devices), make(map[*Device]string), make(map[string]*helpText)
	w.desksOf = make(map[string][]string)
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
		w.checkOnlyPeopleAnswer()
		check()
	}
	w.Heal()
	if !w.Within(75*time.Minute, func() bool { w.Run(30 * time.Second); return w.unheard() == nil }) {
		w.Failf("%v\n%s", w.unheard(), w.describe())
	}
	w.checkOnlyPeopleAnswer()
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
}

// A helpText is what the storm knows of one text of a call.
type helpText struct {
	by        *Device
	at        time.Duration
	forgotten bool // her device has been restored from before it
}

// isKept reports whether a seat may show one text while her device shows another: she wrote it later, and a restore has taken it from her.
func (w *watches) isKept(d *Device, shown, hers string) bool {
	kept, own := w.wrote[shown], w.wrote[hers]
	return kept != nil && kept.by == d && kept.forgotten && (own == nil || kept.at > own.at)
}

// A touch is a dispatcher's.
type touch struct {
	seat   *Device
	call   report.HelpCall
	closes bool
}

func (w *watches) isSeat(d *Device) bool { return !slices.Contains(w.callers, d) }

func (w *watches) press() {
	d, text := w.pick(func(d *Device) bool { return d.Up() && !w.isSeat(d) && d.Status().Duty != nil }), ""
	if d == nil {
		return
	}
	if w.OneIn(2) {
		text = fmt.Sprint("at ", w.Elapsed())
		w.wrote[text] = &helpText{by: d, at: w.Elapsed()}
	}
	w.On(d, func() {
		call, err := d.Endpoint.Duty().Call(text, nil)
		w.Must(err)
		w.Logf("%s calls for help: %s %q", d, call.ID, text)
		d.Endpoint.Sync(func() { w.latest[d] = call.ID })
		w.noteSaid(d, true, true)
	})
}

func (w *watches) answer() {
	seat, closes := w.pick(func(d *Device) bool { return d.Up() && w.isSeat(d) && len(d.Endpoint.Duty().List()) > 0 }), w.OneIn(2)
	if seat == nil {
		return
	}
	w.On(seat, func() {
		calls := seat.Endpoint.Duty().List()
		call := calls[w.IntN(len(calls))]
		w.Logf("%s answers %s, closes=%v", seat, call.ID, closes)
		w.touches = append(w.touches, touch{seat, call, closes})
		if _, err := seat.Endpoint.Duty().Answer(call.ID, closes, ""); !errors.Is(err, duty.ErrChanged) {
			w.Must(err)
		}
		seat.Endpoint.Sync(func() {})
	})
}

func (w *watches) addSeat() {
	if of := w.desks[w.IntN(2)]; len(w.DevicesOf(of)) < address.Slots && len(w.Devices) < 12 {
		w.Run(time.Second)
		d := w.AddDevice(of)
		w.Run(3 * time.Second)
		d.Start()
	}
}

func (w *watches) revokeSeat() {
	if d := w.pick(func(d *Device) bool { return w.isSeat(d) && len(w.DevicesOf(d.Address())) > 1 }); d != nil {
		w.PublishCards(d.Revoke())
		d.Destroy()
	}
}

func (w *watches) restoreSeat() {
	if d := w.pick(func(d *Device) bool { return w.isSeat(d) && w.backups[d].Disk != nil }); d != nil {
		d.Restore(w.backups[d].Backup)
		delete(w.backups, d)
	}
}

func (w *watches) checkOnlyPeopleAnswer() {
	for _, d := range w.living() {
		if !d.Up() {
			continue
		}
		for _, c := range d.Endpoint.Duty().List() {
			isBy := func(t touch) bool {
				return t.seat.Identity.Name == c.By && t.call.Device == c.Device && t.closes == (c.State == report.HelpClosed) && (!t.closes || t.call.ID == c.ID)
			}
			if c.State >= report.HelpTaken && !slices.ContainsFunc(w.touches, isBy) {
				w.Failf("%s shows %+v, which no dispatcher has done", d, c)
			}
		}
	}
}

func callFrom(at, caller *Device) report.HelpCall {
	calls := append(at.Endpoint.Duty().List(), report.HelpCall{Device: caller.Identity.Name})
	return calls[slices.IndexFunc(calls, func(c report.HelpCall) bool { return c.Device == caller.Identity.Name })]
}

// unheard says what is still wrong with some call.
func (w *watches) unheard() error {
	isRevoked := func(c report.HelpCall) bool {
		return c.By != "" && !slices.ContainsFunc(w.touches, func(t touch) bool { return t.seat.Identity.Name == c.By && !t.seat.Revoked })
	}
	for _, d := range slices.DeleteFunc(slices.Clone(w.callers), func(d *Device) bool { return d.Destroyed }) {
		hers, rings := callFrom(d, d), false
		if hers.ID == "" && w.latest[d] != "" || isRevoked(hers) {
			return fmt.Errorf("%s shows %+v", d, hers)
		}
		if hers.ID == "" || hers.State == report.HelpClosed {
			continue
		}
		for _, seat := range slices.DeleteFunc(w.living(), func(d *Device) bool { return !slices.Contains(w.desksOf[hers.Device], d.Address()) }) {
			c := callFrom(seat, d)
			hasText := c.Text == hers.Text || w.isKept(d, c.Text, hers.Text)
			if rings = rings || c.Ringing; c.ID != hers.ID || !hasText || isRevoked(c) || (c.By == "" && !c.Ringing) {
				return fmt.Errorf("%s shows %+v, and %s shows %+v", d, hers, seat, c)
			}
		}
		if hers.State != report.HelpTaken && (!rings || hers.State != report.HelpDelivered) {
			return fmt.Errorf("%s shows %+v, and some seat rings: %v", d, hers, rings)
		}
	}
	return nil
}
