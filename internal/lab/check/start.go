package check

import (
	"slices"

	"tideline.example/driftwood/internal/lab/workload"
)

// A Start is how the devices that were online at t = 0 first connected.
type Start struct {
	Span      Millis `json:"span_ms"`    // from the first device's start to the last one's
	FirstLink Times  `json:"first_link"` // from each device's own start
	AllLinks  Times  `json:"all_links"`  // until it had as many as a cell has relays
}

func (r *Run) startFigures() Start {
	var ups, first, all []int64
	for _, d := range r.devices {
		if len(d.ups) == 0 || overlaps(d.absences, r.start, r.start) {
			continue
		}
		ups = append(ups, d.ups[0])
		first, all = append(first, d.untilLinked(1)), append(all, d.untilLinked(workload.Seats))
	}
	if len(ups) == 0 {
		return Start{}
	}
	return Start{millis(slices.Max(ups) - slices.Min(ups)), summarise(first), summarise(all)}
}

func (s Start) write(t table) {
	if s.FirstLink.Count > 0 {
		t.heading("Starts, all within %v", s.Span)
		t.times("until one link", s.FirstLink)
		t.times("until three", s.AllLinks)
	}
}

func (d *device) untilLinked(links int) int64 {
	at := slices.IndexFunc(d.statuses, func(s timed[status]) bool { return s.value.connected >= links })
	if at < 0 {
		return never
	}
	return d.statuses[at].at - d.ups[0]
}
