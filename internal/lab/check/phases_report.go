package check

import (
	"fmt"
	"strings"
)

// String returns the phase's tables, for people.
func (p Phase) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s (from %v)\n", p.Name, p.At)
	t := newTable(&b, "", "count", "half", "90%", "99%", "last", "limit: half", "last")
	row := func(label any, took, limit Times) {
		t.row(fmt.Sprint("  ", label), took.Count, took.P50, took.P90, took.P99, took.Max, limit.P50, limit.Max)
	}
	row("all", p.Took, p.Limit)
	if len(p.ByLink) > 1 {
		for _, part := range p.ByLink {
			row(part.Link, part.Took, part.Limit)
		}
	}
	t.row("  over its own limit", "", p.Over.P50, p.Over.P90, p.Over.P99, p.Over.Max)
	t.Flush()

	if len(p.Work) > 0 {
		t = newTable(&b, "  Until 90%", "user", "kernel", "disk wait", "stolen", "idle", "disk busy", "packets/s", "Mbit/s", "least idle")
		for _, w := range p.Work {
			t.row(fmt.Sprintf("  %d × %s", w.Machines, plain(w.Roles)),
				percent(w.User), percent(w.Kernel), percent(w.DiskWait), percent(w.Stolen), percent(w.Idle), percent(w.DiskBusy),
				fmt.Sprintf("%.0f", w.Packets), fmt.Sprintf("%.1f", 8*w.Bytes/1e6), plain(w.Busiest)+", "+percent(w.BusiestIdle))
		}
		t.Flush()
	}
	for _, trait := range p.Last {
		fmt.Fprintf(&b, "  %s of the worst hundredth, and %s of all: %s\n", percent(trait.OfLast), percent(trait.OfAll), trait.Name)
	}
	return b.String()
}

func percent(share float64) string { return fmt.Sprintf("%.0f%%", 100*share) }
