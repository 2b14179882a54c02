package check

import "tideline.example/driftwood/internal/lab/workload"

// Exchanges is about the times at which a device regained its link with mail waiting, in either direction.
type Exchanges struct {
	Count     int `json:"count"`
	Completed int `json:"completed"` // before the link was lost again
	// ByLink is the time until all of that mail had been received, for those that were completed.
	ByLink []LinkTimes `json:"by_link,omitempty"`
}

func (r *Run) exchanges() (e Exchanges) {
	waits := make(map[Link][]int64)
	for _, s := range r.steps {
		if s.Op != workload.Online {
			continue
		}
		for _, n := range s.DeviceList {
			d := r.devices[n]
			done := d.lastArrival(s.at)
			if done == s.at {
				continue
			}
			e.Count++
			if done != never && !overlaps(d.absences, s.at+1, done) {
				e.Completed++
				link := d.links.at(s.at)
				waits[link] = append(waits[link], done-s.at)
			}
		}
	}
	e.ByLink = summariseLinks(waits)
	return e
}

// lastArrival is when all the device's mail that was due before a time had been received, or that time if it already had.
func (d *device) lastArrival(t int64) int64 {
	last := t
	for _, mail := range [][]*message{d.addressed, d.sent} {
		for _, m := range mail {
			if m.due < t {
				last = max(last, m.received)
			}
		}
	}
	return last
}
