package check

import (
	"bytes"
	"encoding/json"
	"math"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/lab/history"
	"tideline.example/driftwood/internal/lab/workload"
)

// traffic sends ten messages a second for 40 s within each cell. Cell a, on a
// 100 ms link, waits for stall from 20 to 21 s, and otherwise 10 ms like cell b.
func traffic(stall float64) *script {
	s := newScript()
	s.device(0, workload.Link, 0, args{RTTMS: 100})
	for i := range 400 {
		at, wait := float64(i)/10, 0.01
		s.read(at+wait, s.save(at, 1, 3), uint64(i+1))
		if at >= 20 && at < 21 {
			wait += stall
		}
		s.read(at+wait, s.save(at, 0, 2), uint64(i+1))
	}
	return s
}

func near(t *testing.T, what string, got, want Millis) {
	t.Helper()
	if !(math.Abs(float64(got-want)) < 0.01) {
		t.Errorf("%s is %v, want %v", what, got, want)
	}
}

func TestFigures(t *testing.T) {
	s := traffic(0.3)
	s.burn(20, nil, 5)
	s.add(23, history.Event{Kind: history.Settled, Version: 2})
	s.device(1, workload.Offline, 5, args{})
	s.device(30, workload.Online, 5, args{})
	s.holds(30.2, 5, 2)
	s.read(30.4, s.save(2, 1, 5), 1)
	s.read(30.9, s.save(3, 1, 5), 2)
	v := s.run(t).Verdict()
	if !v.OK() {
		t.Fatal(v)
	}
	f := v.Figures
	near(t, "the median", f.Waits.P50, 10)
	near(t, "the longest wait", f.Waits.Max, 310)
	near(t, "the absent device's wait", f.AllWaits.Max, 28400)
	near(t, "the wait to saved", f.ToSaved.Max, 5)
	near(t, "the fast link's longest", f.ByLink[0].Max, 10)
	near(t, "the p99 before the burn", f.Faults[0].Before.P99, 10)
	near(t, "the burned cell's p99", f.Faults[0].Touched.P99, 310)
	near(t, "the other cell's p99", f.Faults[0].Others.P99, 10)
	near(t, "the roster's spread", f.Rosters[0].Prompt.Max, 500)
	near(t, "the roster after coming back", f.Rosters[0].Rejoined.Max, 200)
	near(t, "the time to settled", f.Rosters[0].Settled, 3000)
	near(t, "the time to be served again", f.Returns[0].Served.Max, 400)
	near(t, "the time to drain", f.Returns[0].Drained.Max, 900)
	near(t, "the time until all had arrived", f.Exchanges.ByLink[0].Max, 900)
	if f.Faults[0].Waits.Count != 200 || f.Rosters[0].Prompt.Count != 5 || f.SustainedRate != 20 {
		t.Errorf("wrong counts: %+v", f)
	}
	if text := v.String(); !strings.Contains(text, "burn a0 at 20.0 s") || !strings.Contains(text, "\nPASS") {
		t.Errorf("the report is:\n%s", text)
	}
}

func TestUndeliveredCountsAsInfinite(t *testing.T) {
	s := traffic(0)
	for range 10 {
		s.accept(25, 4, 5)
	}
	v := s.run(t).Verdict()
	if w := v.Figures.Waits; w.Never != 10 || !w.P99.Never() || w.P90.Never() || !v.Broken("P2") || v.Broken("P1") || v.Count(Stranded) != 10 {
		t.Errorf("got %+v\n%v", w, v)
	}
	data, err := json.Marshal(v)
	var back Verdict
	if err != nil || json.Unmarshal(data, &back) != nil || !reflect.DeepEqual(back.Figures, v.Figures) {
		t.Errorf("the figures changed on their way through JSON (%v): %s", err, data)
	}
}

func TestCompare(t *testing.T) {
	faulty := traffic(0.3)
	faulty.relay(20, workload.Crash, "a0")
	faulty.accept(30, 4, 5)
	c := Compare(faulty.run(t), traffic(0).run(t))
	near(t, "the fast link's cost", c.Classes[0].ExtraP99, 0)
	near(t, "the slow link's cost", c.Classes[1].ExtraP99, 300)
	if c.Unmatched != 1 || c.Classes[1].Faulty.Count != 200 || !strings.Contains(c.String(), "3.00 round trips") {
		t.Errorf("got\n%v", c)
	}
}

func TestOrderBetweenProcessesDoesNotMatter(t *testing.T) {
	s := traffic(0.3)
	s.burn(20, nil)
	want := s.run(t).Verdict()
	var recipients, others []history.Event
	for _, e := range s.events {
		if e.Kind == history.Received || e.Kind == history.End {
			recipients = append(recipients, e)
		} else {
			others = append(others, e)
		}
	}
	if got := History(append(recipients, others...)); !reflect.DeepEqual(got, want) {
		t.Errorf("got\n%v\nwant\n%v", got, want)
	}
}

func TestNamesCannotSteerTheTerminal(t *testing.T) {
	s := traffic(0)
	s.relay(20, workload.Crash, "\x1b[2J")
	s.save(1, 4, 5, "\x1b[2J")
	if text := s.run(t).Verdict().String(); strings.Contains(text, "\x1b") {
		t.Errorf("got %q", text)
	}
}

func FuzzHistory(f *testing.F) {
	s := newScript()
	s.confine(5)
	s.burn(10, []string{"a1"}, 0)
	s.read(7, s.save(6, 0, 1), 1)
	s.restore(5, 10, 1, 1)
	var seed []byte
	for i := range s.events {
		seed = history.Append(seed, &s.events[i])
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		r := NewRun()
		if history.Scan(bytes.NewReader(data), r.Add) != nil || len(r.devices) > 1000 {
			return
		}
		if _, err := json.Marshal(r.Verdict()); err != nil || r.Verdict().String() == "" {
			t.Fatalf("no verdict: %v", err)
		}
		r.Timeline(10)
	})
}

// BenchmarkFleet reads and judges ten million events: 40,000 devices, two million messages and 60 rosters.
func BenchmarkFleet(b *testing.B) {
	const devices, messages, rosters = 40_000, 2_000_000, 60
	var text []byte
	add := func(at float64, e history.Event) {
		e.At = micros(at)
		text = history.Append(text, &e)
	}
	add(0, history.Event{Kind: history.Start})
	for v := range uint64(rosters) {
		add(float64(v), history.Event{Kind: history.Published, Version: v + 1, Expires: micros(week)})
		for n := range devices {
			add(float64(v)+0.1, history.Event{Kind: history.Roster, Device: n, Version: v + 1})
		}
	}
	for id := range messages {
		at := 1 + float64(id)/25000
		e := history.Event{ID: id, From: id * 7919 % 39989, To: id % devices, Due: micros(at), Sum: "0123456789abcdef", Pos: uint64(id), Relays: []string{"a", "b"}}
		for _, e.Kind = range []history.Kind{history.Send, history.Accepted, history.Saved, history.Received} {
			add(at+0.001, e)
		}
	}
	add(100, history.Event{Kind: history.End})
	for b.Loop() {
		r := NewRun()
		if err := history.Scan(bytes.NewReader(text), r.Add); err != nil || !r.Verdict().OK() {
			b.Fatal(err, r.Verdict())
		}
	}
}

func TestCheckerImportsNoneOfTheProduct(t *testing.T) {
	out, err := exec.Command("go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	for path := range strings.FieldsSeq(string(out)) {
		name, ours := strings.CutPrefix(path, "tideline.example/driftwood/")
		if ours && !slices.Contains([]string{"check", "history", "jsonl", "workload"}, strings.TrimPrefix(name, "internal/lab/")) {
			t.Errorf("the checker imports %s, and could share its mistakes", path)
		}
	}
}
