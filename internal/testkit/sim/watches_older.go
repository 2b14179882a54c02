package sim

import (
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
)

// An overtaken is a text that a seat lacked when it showed its writer's later call.
type overtaken struct {
	seat *Device
	body string
}

// writeAndPress has a caller on a slow link write a long report to a duty address, then a short text, and then call.
func (w *watches) writeAndPress() {
	d := w.pick(func(d *Device) bool { return d.Up() && !w.isSeat(d) && len(d.Status().Duty) > 0 })
	if d == nil {
		return
	}
	delay, radio, to, body := d.Delay, d.Radio, d.Status().Duty[0], fmt.Sprint("all is well at ", w.Elapsed())
	Radio(d, 64, 2*delay)
	long := make([]byte, 100_000)
	w.Read(long)
	for _, text := range [][]byte{long, []byte(body)} {
		w.writtenTo[string(text)] = to
		w.On(d, func() { d.Endpoint.SendWith(to, text, report.Terms{}, func(report.Outgoing, error) {}) })
	}
	w.pressAt(d)
	call, showing := callFrom(d, d).ID, make(map[*Device]int)
	for range 10 {
		w.Run(time.Second)
		for _, seat := range w.DevicesOf(to) {
			if _, has := textAt(seat, body); seat.Up() && !has && callFrom(seat, d).ID == call {
				if showing[seat]++; showing[seat] == 2 { // at the first look the text may only have lacked its sync
					w.overtaken = append(w.overtaken, overtaken{seat, body})
				}
			}
		}
	}
	d.Delay, d.Radio = delay, radio
}

func textAt(d *Device, body string) (m report.Incoming, has bool) {
	if !d.Up() {
		return m, false
	}
	inbox := d.Endpoint.Inbox(0, 1000)
	if at := slices.IndexFunc(inbox, func(m report.Incoming) bool { return string(m.Body) == body }); at >= 0 {
		return inbox[at], true
	}
	return m, false
}

// checkMarks requires that such a text is shown as older. A seat that is restored may have lost the call.
func (w *watches) checkMarks() {
	w.overtaken = slices.DeleteFunc(w.overtaken, func(o overtaken) bool {
		m, has := textAt(o.seat, o.body)
		if has && !m.BeforeCall && !w.forgetful[o.seat] {
			w.Failf("%s had her call before %q, and does not show that as older", o.seat, o.body)
		}
		return has
	})
}
