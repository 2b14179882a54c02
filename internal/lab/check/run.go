// Package check judges a run by its history alone. It shares no code with the
// system that it judges. docs/workloads.md says what it checks and excuses.
package check

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/lab/history"
	"tideline.example/driftwood/internal/lab/workload"
)

// Times are microseconds, as in a history.
const (
	millisecond int64 = 1000
	second            = 1000 * millisecond
	never       int64 = math.MaxInt64 / 2 // later than any time, with room to add to it
	latestTime  int64 = 1 << 56           // in the year 4253
)

// A Run gathers the events of one run, from any number of processes.
type Run struct {
	events               int
	header               workload.Header
	start, settling, end int64
	skewLow, skewHigh    int64

	messages map[int]*message
	sent     []*message // in the order of their first send events
	devices  []*device
	rosters  []*published
	settled  map[uint64]int64
	steps    []step
	machines map[string]*machine
	counted  map[string]*[]string // one copy of each list of relays in a saved event
	extended bool                 // devices report their starts, status and gaps

	prepared bool
	verdict  *Verdict
}

type message struct {
	id, from, to, size int
	sum                string
	attachment         int // its size, if that is known
	attachmentSum      string
	order              int // among all sends; comparable within one sender
	due                int64

	// When each first happened, or never.
	handed, accepted, refused, saved, delivered, received, attached int64

	why    string
	relays *[]string

	life      int  // how often the sender had been restored when it sent this
	forgotten bool // the sender's next restore goes back to before this
}

type published struct {
	version     uint64
	sum         string
	at, expires int64
	burned      []string
	cells       [][]string
	homes       []int
	via         []string // nil: handed to every relay and the mirror
}

type step struct {
	at int64
	workload.Step
	history.Resolved
}

// NewRun returns a run with no events.
func NewRun() *Run {
	return &Run{
		start: never, settling: never, end: never,
		messages: map[int]*message{}, settled: map[uint64]int64{}, counted: map[string]*[]string{}, machines: map[string]*machine{},
	}
}

// Files reads the history of one run from one or more files.
func Files(paths ...string) (*Run, error) {
	r := NewRun()
	for _, path := range paths {
		if err := history.ScanFile(path, r.Add); err != nil {
			return nil, err
		}
	}
	return r, nil
}

// History judges events that are already in memory.
func History(events []history.Event) *Verdict {
	r := NewRun()
	for i := range events {
		if err := r.Add(&events[i]); err != nil {
			v := new(Verdict)
			v.violate(BadRecord, "event %d: %v", i+1, err)
			return v
		}
	}
	return r.Verdict()
}

// Add takes the next event. The events of one device must come in their true
// order. It ignores a kind that it does not know.
func (r *Run) Add(e *history.Event) error {
	if r.prepared {
		return errors.New("the run has already been judged")
	}
	if e.At < 0 || max(e.At, e.Due, e.Expires) > latestTime {
		return errors.New("a time is out of range; a history gives times in Unix microseconds")
	}
	r.events++
	switch e.Kind {
	case history.Send, history.Accepted, history.Refused, history.Saved, history.Delivered:
		return r.addToMessage(e)
	case history.Received, history.Attachment, history.Roster, history.Wrote, history.Up, history.Destroyed, history.Status, history.Gap:
		return r.addToDevice(e)
	case history.Published:
		r.rosters = append(r.rosters, &published{
			version: e.Version, sum: e.Sum, at: e.At, expires: e.Expires, burned: e.Burned, cells: e.Cells, homes: e.Homes,
		})
	case history.Settled:
		if at, ok := r.settled[e.Version]; !ok || e.At < at {
			r.settled[e.Version] = e.At
		}
	case history.Step:
		return r.addStep(e)
	case history.Start:
		r.start = min(r.start, e.At)
		if e.Header != nil {
			r.header = *e.Header
			if e.Header.Devices > 0 {
				return r.know(append([]int{e.Header.Devices - 1}, e.Header.StartOffline...)...)
			}
		}
	case history.Settling:
		r.settling = latest(r.settling, e.At)
	case history.End:
		r.end = latest(r.end, e.At)
	case history.Machine, history.Used:
		r.addToMachine(e)
	case history.Skew:
		r.skewLow, r.skewHigh = min(r.skewLow, e.Offset), max(r.skewHigh, e.Offset)
	}
	return nil
}

// latest is the later of two times, the first of which may not have happened.
func latest(old, at int64) int64 {
	if old == never {
		return at
	}
	return max(old, at)
}

// know makes room for devices.
func (r *Run) know(numbers ...int) error {
	for _, n := range numbers {
		if n < 0 || n >= workload.MaxDevices {
			return fmt.Errorf("a device's number is missing, or is not from 0 to %d", workload.MaxDevices-1)
		}
		for len(r.devices) <= n {
			r.devices = append(r.devices, &device{number: len(r.devices), destroyed: never})
		}
	}
	return nil
}

func (r *Run) addToMessage(e *history.Event) error {
	if e.ID < 0 {
		return fmt.Errorf(`%s needs an "id"`, e.Kind)
	}
	m := r.messages[e.ID]
	if m == nil {
		m = &message{id: e.ID, handed: never, accepted: never, refused: never, saved: never, delivered: never, received: never, attached: never}
		r.messages[e.ID] = m
	}
	// Only the first of each kind counts: after a crash the program may repeat itself.
	switch {
	case e.Kind == history.Send && m.handed == never:
		if err := r.know(e.From, e.To); err != nil {
			return err
		}
		m.from, m.to, m.size, m.sum, m.due, m.handed, m.order = e.From, e.To, e.Size, e.Sum, e.Due, e.At, len(r.sent)
		m.attachment, m.attachmentSum = e.Attachment, e.AttachmentSum
		r.sent = append(r.sent, m)
	case e.Kind == history.Accepted && m.accepted == never:
		m.accepted = e.At
	case e.Kind == history.Refused && m.refused == never:
		m.refused, m.why = e.At, e.Why
	case e.Kind == history.Delivered && m.delivered == never:
		m.delivered = e.At
	case e.Kind == history.Saved && m.saved == never:
		key := strings.Join(e.Relays, "\n")
		if r.counted[key] == nil {
			r.counted[key] = new(slices.Clone(e.Relays))
		}
		m.saved, m.relays = e.At, r.counted[key]
	}
	return nil
}

func (r *Run) addToDevice(e *history.Event) error {
	n := e.Device
	if e.Kind == history.Received || e.Kind == history.Attachment {
		n = e.To
	}
	if err := r.know(n); err != nil {
		return err
	}
	switch d := r.devices[n]; e.Kind {
	case history.Received:
		d.reads = append(d.reads, read{at: e.At, id: e.ID, from: e.From, pos: e.Pos, sum: e.Sum})
	case history.Attachment:
		d.arrivals = append(d.arrivals, arrival{e.At, e.ID, e.Sum})
	case history.Roster:
		d.reports.add(e.At, report{e.Version, e.Sum})
	case history.Wrote:
		d.writes.add(e.At, e.Relay)
	case history.Up:
		d.ups, r.extended = append(d.ups, e.At), true
	case history.Destroyed:
		d.destroyed = min(d.destroyed, e.At)
	case history.Status:
		d.statuses.add(e.At, status{e.CutOff, e.Connected})
	case history.Gap:
		d.gaps.add(e.At, e.From)
	}
	return nil
}

func (r *Run) addStep(e *history.Event) error {
	if e.Step == nil || e.Step.Step.Args == nil {
		return errors.New("a step event must hold a step other than send")
	}
	s := step{e.At, e.Step.Step, e.Step.Resolved}
	if s.DeviceList == nil {
		s.DeviceList = s.Devices.List
	}
	if s.NeighbourList == nil {
		s.NeighbourList = s.Neighbours.List
	}
	r.steps = append(r.steps, s)
	return errors.Join(r.know(s.DeviceList...), r.know(s.NeighbourList...))
}

// skew is how far apart the clocks of two machines may be.
func (r *Run) skew() int64 { return r.skewHigh - r.skewLow }
