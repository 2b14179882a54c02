package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
)

func callFrom(at, caller *Device) report.HelpCall {
	calls := append(at.Endpoint.Duty().List(), report.HelpCall{Device: caller.Identity.Name})
	return calls[slices.IndexFunc(calls, func(c report.HelpCall) bool { return c.Device == caller.Identity.Name })]
}

// checkCalls has the rules that hold at every moment.
func (w *watches) checkCalls() {
	for _, d := range w.living() {
		if !d.Up() {
			continue
		}
		for _, c := range d.Endpoint.Duty().List() {
			w.checkOnlyPeopleAnswer(d, c)
		}
		if w.isSeat(d) {
			w.checkWhoHasHerWords(d)
		} else {
			w.checkCaller(d)
		}
	}
}

func (w *watches) checkOnlyPeopleAnswer(d *Device, c report.HelpCall) {
	isBy := func(t touch) bool {
		return t.seat.Identity.Name == c.By && t.call.Device == c.Device && t.closes == (c.State == report.HelpClosed) && (!t.closes || t.call.ID == c.ID)
	}
	if c.State >= report.HelpTaken && !slices.ContainsFunc(w.touches, isBy) {
		w.Failf("%s shows %+v, which no dispatcher has done", d, c)
	}
}

// checkWhoHasHerWords lets an address have them by her touch, or once each address of some touch of hers has lost its dispatchers.
func (w *watches) checkWhoHasHerWords(seat *Device) {
	for _, d := range w.callers {
		c, trusted := callFrom(seat, d), slices.Concat(w.touchedUnder[d]...)
		hasWords := c.Text != "" || c.Location != nil || slices.ContainsFunc(seat.Endpoint.Inbox(0, 1000), func(in report.Incoming) bool {
			return in.RollCall.ID == "" && w.writtenTo[string(in.Body)] != seat.Address() && in.From == d.Address() && (in.Device == d.Identity.Name || in.Device == "" && d.Identity.Name == in.From) && (string(in.Body) != "HELP" || in.Location != nil)
		})
		if c.ID != "" && hasWords && !slices.Contains(trusted, seat.Address()) && !w.mayBeAlone(d) {
			w.Failf("%s has her words, though %s has only trusted %v: %+v", seat, d, trusted, c)
		}
	}
}

// mayBeAlone reports whether each address of one of a caller's profiles, at which she has touched the button, has been without a dispatcher.
func (w *watches) mayBeAlone(d *Device) bool {
	return slices.ContainsFunc(w.touchedUnder[d], func(desks []string) bool {
		return !slices.ContainsFunc(desks, func(of string) bool { return !w.orphaned[of] })
	})
}

func (w *watches) checkCaller(d *Device) {
	hers, given := callFrom(d, d), d.Status().Duty
	if len(given) == 0 && len(hers.To) > 0 {
		w.Failf("%s has lost her help button", d)
	}
	if !isOpen(hers) {
		delete(w.firstDesks, d)
		hers.To = nil
	} else if w.firstDesks[d] == nil && w.latest[d] == hers.ID {
		w.firstDesks[d] = hers.To[:min(len(hers.To), 1)]
	}
	if slices.ContainsFunc(w.firstDesks[d], func(of string) bool { return !slices.Contains(hers.To, of) }) {
		w.Failf("the call of %s has left %v: %+v", d, w.firstDesks[d], hers)
	}
	if slices.ContainsFunc(slices.Concat(given, hers.To), d.Endpoint.Screen().IsBlocked) {
		w.Failf("%s blocks a duty address of hers: %v", d, d.Endpoint.Screen().Blocked())
	}
}

// awaitHeard allows each call one hourly repeat. Only that of a lost phone has two more, for which the seats wait before they speak for it.
func (w *watches) awaitHeard() {
	const patience, forLostPhone = 75 * time.Minute, 2 * time.Hour
	for healed := w.Elapsed(); ; w.Run(LookEvery) {
		w.Run(30 * time.Second)
		waited := w.Elapsed() - healed
		living, lost := w.unheard(false, w.unheardFromPhone), w.unheard(true, w.unheardFromLostPhone)
		switch {
		case living == nil && lost == nil:
			return
		case living != nil && waited > patience:
			w.Failf("%v\n%s", living, w.describe())
		case waited > patience+forLostPhone:
			w.Failf("%v\n%s", lost, w.describe())
		}
	}
}

// unheard says what is still wrong with some call of the lost phones, or of the others, once all faults have healed.
func (w *watches) unheard(lost bool, check func(*Device) error) error {
	for _, d := range w.callers {
		if d.Destroyed != lost {
			continue
		}
		if err := check(d); err != nil {
			return err
		}
	}
	return nil
}

func (w *watches) isByRevoked(c report.HelpCall) bool {
	return c.By != "" && !slices.ContainsFunc(w.touches, func(t touch) bool { return t.seat.Identity.Name == c.By && !t.seat.Revoked })
}

func (w *watches) seatsOf(desks ...string) []*Device {
	return slices.DeleteFunc(w.living(), func(d *Device) bool { return !slices.Contains(desks, d.Address()) })
}

func (w *watches) unheardFromPhone(d *Device) error {
	hers, given := callFrom(d, d), d.Status().Duty
	if len(w.seatsOf(w.desksOf[hers.Device]...)) > 0 && isOpen(hers) && !slices.Equal(given, w.desksOf[hers.Device]) || (len(given) == 0) != (len(w.desksOf[hers.Device]) == 0) {
		return fmt.Errorf("%s has the duty addresses %v", d, given)
	}
	if hers.ID == "" && w.latest[d] != "" || w.isByRevoked(hers) {
		return fmt.Errorf("%s shows %+v", d, hers)
	}
	if !isOpen(hers) {
		return nil
	}
	seats, rings := w.seatsOf(slices.Concat(hers.To, given)...), false
	if isAlone := len(seats) == 0; isAlone != (hers.Hindrance == report.HelpNoDispatcher) || isAlone && hers.State != report.HelpNotSent {
		return fmt.Errorf("with %d dispatchers left, %s shows %+v", len(seats), d, hers)
	} else if isAlone {
		return nil
	}
	if len(w.seatsOf(slices.DeleteFunc(slices.Clone(hers.To), func(of string) bool { return slices.Contains(hers.Withheld, of) })...)) == 0 {
		if len(w.seatsOf(given...)) > 0 {
			return fmt.Errorf("no dispatcher may have her words: %s shows %+v", d, hers)
		}
		hers.State = max(hers.State, report.HelpDelivered) // only an address that has ceased to be hers rings, and it has no words to acknowledge
	}
	for _, seat := range seats {
		c := callFrom(seat, d)
		if rings = rings || c.Ringing; c.ID != hers.ID || w.isByRevoked(c) || (c.By == "" && !c.Ringing) || w.differs(d, hers, seat, c) {
			return fmt.Errorf("%s shows %+v, and %s shows %+v", d, hers, seat, c)
		}
	}
	if hers.State != report.HelpTaken && (!rings || hers.State != report.HelpDelivered) {
		return fmt.Errorf("%s shows %+v, and some seat rings: %v", d, hers, rings)
	}
	return nil
}

// differs reports whether a seat has another story of a call than its caller. Only a restore gives them different words to go by.
func (w *watches) differs(d *Device, hers report.HelpCall, seat *Device, c report.HelpCall) bool {
	isWithheld := slices.Contains(hers.Withheld, seat.Address())
	shown, said := strings.Split(c.Text, "\n"), strings.Split(hers.Text, "\n")
	lacks := func(text string) bool { return text != "" && !slices.Contains(shown, text) }
	isAnothers := func(text string) bool { return text != "" && w.wrote[text].by != d }
	// A backup may have this very call as closed, by a seat that has been revoked since. She then gets it back without her words.
	isOfThisCall := func(text string) bool {
		return w.Time().Add(w.wrote[text].at - w.Elapsed()).After(hers.Since.Add(-time.Second))
	}
	isExtra := func(text string) bool {
		return text != "" && !slices.Contains(said, text) && !w.wrote[text].forgotten && !(w.wrote[text].closed && isOfThisCall(text))
	}
	switch {
	case c.From != d.Address() || slices.ContainsFunc(shown, isAnothers):
		return true
	case !isWithheld && (slices.ContainsFunc(said, lacks) || slices.ContainsFunc(shown, isExtra) || hers.Location != nil && c.Location == nil || c.Withheld != nil):
		return true
	case !w.forgetful[d] && (!isWithheld && c.Text != hers.Text || c.Since.Sub(hers.Since).Abs() > 5*time.Second):
		return true
	}
	return c.By != hers.By && hers.Hindrance == ""
}

// unheardFromLostPhone has only the seats to go by. A call that is open at one must be at all that it names, with her words where they belong.
func (w *watches) unheardFromLostPhone(d *Device) error {
	for _, seat := range w.living() {
		open := callFrom(seat, d)
		if !w.isSeat(seat) || !isOpen(open) {
			continue
		}
		if w.isByRevoked(open) || open.By == "" && !open.Ringing {
			return fmt.Errorf("%s shows %+v", seat, open)
		}
		for _, other := range w.seatsOf(open.To...) {
			c := callFrom(other, d)
			if c.Since.After(open.Updated) && !slices.Contains(c.To, seat.Address()) {
				continue // she has made a later call, which has other addresses
			}
			if c.ID == "" || !w.forgetful[d] && (c.ID != open.ID || other.Address() == seat.Address() && c.Text != open.Text) {
				return fmt.Errorf("her phone is lost: %s shows %+v, and %s shows %+v", seat, open, other, c)
			}
		}
	}
	return nil
}
