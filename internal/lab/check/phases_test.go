package check

import (
	"slices"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/lab/history"
	"tideline.example/driftwood/internal/lab/workload"
)

func TestAPhaseShowsItsTailItsLimitAndWhatTheMachinesDid(t *testing.T) {
	s := newScript()
	s.device(0, workload.Link, 3, workload.Args{RTTMS: 2000, Kbit: 2})
	s.device(5, workload.Offline, 4, workload.Args{})
	s.burn(10, nil, 3, 4)
	s.holds(30, 3, 2)
	s.add(-1, history.Event{Kind: history.Machine, Host: "m", Hardware: &history.Hardware{Roles: "relays", Cores: 2}})
	// The machine is idle before the burn and after it, which must not dilute what it did meanwhile.
	for at, usage := range []history.Usage{{}, {Idle: 20_000}, {User: 10_000, Kernel: 5000, Idle: 25_000}, {User: 20_000, Kernel: 10_000, Idle: 30_000, Packets: 400}, {User: 20_000, Kernel: 10_000, Idle: 50_000}} {
		s.add(10*float64(at)+0.01*float64(at/3), history.Event{Kind: history.Used, Host: "m", Usage: &usage})
	}
	r := NewRun()
	for i := range s.events {
		if err := r.Add(&s.events[i]); err != nil {
			t.Fatal(err)
		}
	}
	phases := r.Phases()
	p := phases[slices.IndexFunc(phases, func(p Phase) bool { return strings.HasPrefix(p.Name, "Roster 2") })]

	if p.Took.Count != 5 || p.Took.P50 != 500 || p.Took.Max != 20_000 {
		t.Errorf("the five devices that were online took %+v", p.Took)
	}
	if want := Millis(1000 + 8*(leastChange+headerBytes)/2); p.Limit.Max != want {
		t.Errorf("the thin link's limit is %v, not %v", p.Limit.Max, want)
	}
	if len(p.Work) != 1 || p.Work[0].User != 0.5 || p.Work[0].Kernel != 0.25 || p.Work[0].Idle != 0.25 {
		t.Errorf("the machine's work was %+v", p.Work)
	}
	if text := p.String(); !strings.Contains(text, "100% of the worst hundredth, and 20% of all: 2000 ms, 2 kbit/s") {
		t.Errorf("the thin link is not named as the cause:\n%s", text)
	}
}
