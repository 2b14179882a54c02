package check

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// maxRows is how many faults, rosters or returns the text shows: the worst.
const maxRows = 8

type table struct{ *tabwriter.Writer }

func newTable(w io.Writer, heads ...any) table {
	t := table{tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)}
	t.row(heads...)
	return t
}

func (t table) row(cells ...any) {
	for i, cell := range cells {
		if i > 0 {
			fmt.Fprint(t, "\t")
		}
		fmt.Fprint(t, cell)
	}
	fmt.Fprintln(t)
}

// times adds a row unless it would be empty.
func (t table) times(label string, w Times) {
	if w.Count > 0 {
		t.row("  "+label, w.Count, w.P50, w.P99, w.Max)
	}
}

// plain makes a name from a history safe for a terminal.
func plain(s string) string {
	quoted := strconv.Quote(s)
	return quoted[1 : len(quoted)-1]
}

// worst returns the maxRows highest by a measure, in their own order.
func worst[T any](all []T, measure func(T) Millis) []T {
	if len(all) <= maxRows {
		return all
	}
	order := make([]int, len(all))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(measure(all[b]), measure(all[a])) })
	var shown []T
	for _, i := range slices.Sorted(slices.Values(order[:maxRows])) {
		shown = append(shown, all[i])
	}
	return shown
}

// String returns the verdict for people: the figures, and last the judgement.
func (v *Verdict) String() string {
	var b strings.Builder
	f, m := v.Figures, v.Figures.Messages
	if f.Workload != "" {
		fmt.Fprintf(&b, "%s: ", plain(f.Workload))
	}
	fmt.Fprintf(&b, "%d devices; %d messages sent, %d refused, %d saved, %d received.\n", f.Devices, m.Sent, m.Refused, m.Saved, m.Received)
	if f.Skew > 0 {
		fmt.Fprintf(&b, "The machines' clocks were up to %v apart.\n", f.Skew)
	}
	b.WriteString("\n")
	t := newTable(&b, "", "count", "p50", "p99", "longest")
	f.Start.write(t)
	f.writeWaits(t)
	f.writeFaults(t)
	f.writeRosters(t)
	f.writeReturns(t)
	t.Flush()
	if len(f.Faults) > maxRows || len(f.Rosters) > maxRows || len(f.Returns) > maxRows {
		fmt.Fprintf(&b, "Only the %d worst of each kind are shown; the JSON report has them all.\n", maxRows)
	}
	writeFloors(&b, "Texts with no bulk beside them", f.Floors)
	writeFloors(&b, "Attachments", f.Attachments)
	b.WriteString("\n")
	v.writeJudgement(&b)
	lines := strings.Split(b.String(), "\n")
	for i, line := range lines {
		lines[i] = strings.TrimRight(line, " ")
	}
	return strings.Join(lines, "\n")
}

func (t table) heading(format string, args ...any) {
	t.row(fmt.Sprintf(format, args...), "", "", "", "")
}

func (f Figures) writeWaits(t table) {
	t.heading("Waits, from when a send was due")
	t.times("until saved", f.ToSaved)
	t.times("until received", f.Waits)
	if len(f.ByLink) > 1 {
		for _, class := range f.ByLink {
			t.times("  "+class.Link.String(), class.Times)
		}
	}
	if f.AllWaits.Count != f.Waits.Count {
		t.times("with absent devices too", f.AllWaits)
	}
}

func writeFloors(w io.Writer, title string, floors []Floor) {
	if len(floors) == 0 {
		return
	}
	fmt.Fprintln(w)
	t := newTable(w, title, "count", "p99", "floor's p99", "wait over floor: p50", "p99")
	for _, class := range floors {
		t.row("  "+class.Link.String(), class.Waits.Count, class.Waits.P99, class.Floors.P99, class.OverP50, class.OverP99)
	}
	t.Flush()
}

func (f Figures) writeFaults(t table) {
	if slices.ContainsFunc(f.Faults, func(f Fault) bool { return f.Waits.Count > 0 }) {
		t.heading("Waits in the 10 s after")
	}
	for _, fault := range worst(f.Faults, func(f Fault) Millis { return f.Waits.P99 }) {
		label := string(fault.Op)
		if len(fault.Relays) == 1 {
			label += " " + plain(fault.Relays[0])
		} else if len(fault.Relays) > 1 {
			label += fmt.Sprintf(" of %d relays", len(fault.Relays))
		}
		t.times(fmt.Sprintf("%s at %.1f s", label, fault.At/1000), fault.Waits)
		if fault.Touched.Count > 0 && fault.Others.Count > 0 {
			t.times("  cells that it touched", fault.Touched)
			t.times("  other cells", fault.Others)
		}
	}
}

func (f Figures) writeRosters(t table) {
	for _, s := range worst(f.Rosters, func(s Spread) Millis { return max(s.Prompt.Max, s.Rejoined.Max) }) {
		t.heading("Roster %d, published at %.1f s", s.Version, s.At/1000)
		t.times("until a device held it", s.Prompt)
		if len(s.ByLink) > 1 {
			for _, class := range s.ByLink {
				t.times("  "+class.Link.String(), class.Times)
			}
		}
		t.times("after a path appeared", s.Rejoined)
		t.times("until a frozen device said so", s.Warned)
		if s.Without > 0 {
			t.row("  devices that never got it", s.Without, "", "", "")
		}
		if !s.Settled.Never() {
			t.row("  until safe to burn again", "", "", "", s.Settled)
		}
	}
}

func (f Figures) writeReturns(t table) {
	for _, r := range worst(f.Returns, func(r Return) Millis { return max(r.Connected.Max, r.Served.Max) }) {
		if r.Connected.Count+r.Served.Count > 0 {
			t.heading("Back online at %.1f s", r.At/1000)
			t.times("until connected", r.Connected)
			t.times("until waiting mail moved", r.Served)
			t.times("until all of it had", r.Drained)
		}
	}
	if e := f.Exchanges; len(e.ByLink) > 1 {
		t.heading("All waiting mail arrived in %d of %d returns", e.Completed, e.Count)
		for _, class := range e.ByLink {
			t.times(class.Link.String(), class.Times)
		}
	}
}

func (v *Verdict) writeJudgement(b *strings.Builder) {
	for _, excuse := range slices.Sorted(maps.Keys(v.Excused)) {
		fmt.Fprintf(b, "Excused, %d: %s.\n", v.Excused[excuse], excuse)
	}
	if n := v.Figures.WritesAfterRoster; n > 0 {
		fmt.Fprintf(b, "Note: %d writes to a removed relay came from devices that already knew.\n", n)
	}
	if v.OK() {
		b.WriteString("PASS: no promise was broken (P1 rosters only rise, P2 once and in order, P3 new roster in 60 s, P4 no send after expiry).\n")
		return
	}
	for _, found := range v.Violations {
		fmt.Fprintf(b, "FAIL: %s (%d)\n", found.Breach, found.Count)
		for _, example := range found.Examples {
			fmt.Fprintf(b, "  %s\n", example)
		}
	}
}
