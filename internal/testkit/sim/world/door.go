package world

import (
	"time"

	"tideline.example/driftwood/internal/protocol/host"
)

// A door is a process's queue for handshakes. Like the real one it refuses what it could not get
// to, puts off a patient caller, spends nothing on a caller that has hung up, and does not slow the links that are open.
type door struct {
	calls []call
	work  time.Duration // in calls
	owed  time.Duration // for refusals, since the last handshake began
	busy  bool
	book  host.Appointments
}

// A busyError puts a caller off for so long.
type busyError time.Duration

func (busyError) Error() string { return "the relay is busy" }

type call struct {
	dialler *link
	cost    time.Duration
	at      time.Duration
	answer  func(queued time.Duration, err error)
}

// queue answers a caller when its turn comes.
func (p *Process) queue(dialler *link, patient bool, answer func(queued time.Duration, err error)) {
	w, d := p.world, &p.door
	if p.node.Stalls {
		return
	}
	if patient && p.node.PutsOff > 0 {
		answer(0, busyError(p.node.PutsOff))
		return
	}
	if w.Handshake == nil {
		answer(0, nil)
		return
	}
	c := call{dialler, w.Handshake(dialler.process.node), w.now, answer}
	switch {
	case dialler.closed:
		answer(0, errRefused)
	case patient && d.work > host.PatientQueue:
		d.refuse(w, c, busyError(d.book.Book(w.now, d.work, 0, c.cost, w.Float64())))
	case d.work > host.LongestLine, d.work > host.LongestQueue && !w.Admits(dialler.process.node, p.node):
		d.refuse(w, c, errRefused)
	default:
		d.calls, d.work = append(d.calls, c), d.work+c.cost
		if !d.busy {
			d.serve(w)
		}
	}
}

// refuse holds up the line by what the refusal costs.
func (d *door) refuse(w *World, c call, err error) {
	d.owed += time.Duration(w.Refusal * float64(c.cost))
	c.answer(0, err)
}

func (d *door) serve(w *World) {
	for d.busy = false; !d.busy && len(d.calls) > 0; {
		c := d.calls[0]
		d.calls, d.work, d.busy = d.calls[1:], d.work-c.cost, !c.dialler.closed
		if !d.busy {
			c.answer(0, errRefused)
			continue
		}
		c.answer(w.now-c.at, nil)
		w.After(c.cost+d.owed, func() { d.serve(w) })
		d.owed = 0
	}
}
