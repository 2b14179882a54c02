package check

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/lab/history"
	"tideline.example/driftwood/internal/lab/workload"
)

// A script writes a history by hand. Times are seconds from the start. Its
// network has two cells, a and b; even devices live in a, and odd ones in b.
type script struct {
	events []history.Event
	cells  [][]string
	sends  []history.Event
}

const (
	scriptDevices = 6
	scriptLength  = 300 // seconds
	week          = 7 * 24 * 3600
)

func micros(seconds float64) int64 { return 1_800_000_000*second + int64(seconds*float64(second)+0.5) }

func newScript() *script {
	s := &script{cells: [][]string{{"a0", "a1", "a2"}, {"b0", "b1", "b2"}}}
	s.publish(-2, 1, week)
	for n := range scriptDevices {
		s.up(-1, n, 1)
	}
	s.add(0, history.Event{Kind: history.Start, Header: &workload.Header{Devices: scriptDevices, DurationMS: scriptLength * 1000}})
	s.add(scriptLength+1, history.Event{Kind: history.End})
	return s
}

func (s *script) add(at float64, e history.Event) {
	e.At = micros(at)
	s.events = append(s.events, e)
}

func (s *script) publish(at float64, version uint64, expires float64, burned ...string) {
	s.add(at, history.Event{
		Kind: history.Published, Version: version, Sum: fmt.Sprint("v", version), Expires: micros(expires), Burned: burned,
		Cells: [][]string{slices.Clone(s.cells[0]), slices.Clone(s.cells[1])}, Homes: []int{0, 1, 0, 1, 0, 1},
	})
}

// burn replaces a0 with a3 in version 2, which all devices but the given ones take at once.
func (s *script) burn(at float64, via []string, except ...int) {
	a := workload.Args{}
	if via != nil {
		a.Via = make([]workload.Relay, len(via))
	}
	s.step(at, workload.Burn, a, history.Resolved{RelayName: "a0", ViaNames: via})
	s.cells[0][0] = "a3"
	s.publish(at, 2, week, "a0")
	s.adopt(at+0.5, 2, except...)
}

// shortRoster gives every device version 2 at 1 s. It expires at 100 s.
func (s *script) shortRoster() {
	s.step(1, workload.Renew, workload.Args{}, history.Resolved{})
	s.publish(1, 2, 100)
	s.adopt(1.5, 2)
}

func (s *script) adopt(at float64, version uint64, except ...int) {
	for n := range scriptDevices {
		if !slices.Contains(except, n) {
			s.holds(at, n, version)
		}
	}
}

func (s *script) holds(at float64, device int, version uint64) {
	s.add(at, history.Event{Kind: history.Roster, Device: device, Version: version, Sum: fmt.Sprint("v", version)})
}

func (s *script) up(at float64, device int, version uint64) {
	s.add(at, history.Event{Kind: history.Up, Device: device})
	s.holds(at, device, version)
}

func (s *script) step(at float64, op workload.Op, a workload.Args, r history.Resolved) {
	s.add(at, history.Event{Kind: history.Step, Step: &history.Done{Step: workload.Step{T: at * 1000, Op: op, Args: &a}, Resolved: r}})
}

func (s *script) device(at float64, op workload.Op, device int, a workload.Args) {
	s.step(at, op, a, history.Resolved{DeviceList: []int{device}})
}

func (s *script) relay(at float64, op workload.Op, name string) {
	s.step(at, op, workload.Args{}, history.Resolved{RelayName: name})
}

func (s *script) reach(at float64, device int, mirror bool, relays []string, neighbours ...int) {
	s.step(at, workload.Reach, workload.Args{Mirror: &mirror}, history.Resolved{DeviceList: []int{device}, RelayNames: relays, NeighbourList: neighbours})
}

// confine leaves device 0 only a0, which lies.
func (s *script) confine(at float64) {
	s.relay(at, workload.Hostile, "a0")
	s.reach(at, 0, false, []string{"a0"})
}

func (s *script) restore(snapshot, at float64, device int, version uint64) {
	s.device(snapshot, workload.SnapshotDevice, device, workload.Args{})
	s.device(at, workload.RestoreDevice, device, workload.Args{})
	s.up(at+0.1, device, version)
}

func (s *script) hand(at float64, from, to int) (id int) {
	id = len(s.sends)
	s.sends = append(s.sends, history.Event{Kind: history.Send, ID: id, From: from, To: to, Due: micros(at), Size: 16, Sum: fmt.Sprint("m", id)})
	s.add(at, s.sends[id])
	return id
}

func (s *script) accept(at float64, from, to int) (id int) {
	id = s.hand(at, from, to)
	s.add(at+0.001, history.Event{Kind: history.Accepted, ID: id})
	return id
}

func (s *script) refuse(at float64, from, to int, why string) (id int) {
	id = s.hand(at, from, to)
	s.add(at+0.001, history.Event{Kind: history.Refused, ID: id, Why: why})
	return id
}

// save makes a message that is saved on the given relays, or on two of the right ones.
func (s *script) save(at float64, from, to int, relays ...string) (id int) {
	if relays == nil {
		relays = slices.Clone(s.cells[to%2][1:])
	}
	id = s.accept(at, from, to)
	s.add(at+0.005, history.Event{Kind: history.Saved, ID: id, Relays: relays})
	return id
}

func (s *script) read(at float64, id int, pos uint64) *history.Event {
	e := s.sends[id]
	e.Kind, e.Pos = history.Received, pos
	s.add(at, e)
	return &s.events[len(s.events)-1]
}

func (s *script) run(t *testing.T) *Run {
	t.Helper()
	slices.SortStableFunc(s.events, func(a, b history.Event) int { return int(a.At - b.At) })
	r := NewRun()
	for i := range s.events {
		if err := r.Add(&s.events[i]); err != nil {
			t.Fatal(err)
		}
	}
	return r
}

// A story is a history and all that the checker must say of it.
type story struct {
	name   string
	breach Breach
	excuse Excuse
	write  func(s *script)
}

func tell(t *testing.T, stories []story) {
	for _, st := range stories {
		t.Run(st.name, func(t *testing.T) {
			s := newScript()
			st.write(s)
			v := s.run(t).Verdict()
			var breaches []Breach
			for _, found := range v.Violations {
				breaches = append(breaches, found.Breach)
			}
			excuses := slices.Collect(maps.Keys(v.Excused))
			if !slices.Equal(breaches, only(st.breach)) || !slices.Equal(excuses, only(st.excuse)) {
				t.Errorf("want %q and %q, got:\n%v", st.breach, st.excuse, v)
			}
		})
	}
}

func only[S ~string](s S) []S {
	if s == "" {
		return nil
	}
	return []S{s}
}
