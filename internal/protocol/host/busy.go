package host

import "time"

// How a relay shares out its handshakes. The real host and the simulated one both keep these rules.
const (
	// LongestQueue is how long a caller may stand in line.
	LongestQueue = 4 * time.Second
	// LongestLine is the same for one that the relay admits. Each refusal costs a quarter of a handshake, and brings another call.
	LongestLine = 20 * time.Second
	// PatientQueue is the same for a caller that can wait. So one that cannot finds few of those ahead.
	PatientQueue = 100 * time.Millisecond
	// LongestBook is how far ahead a relay makes appointments, and LongestPutOff the latest that it tells a caller to come back.
	LongestBook, LongestPutOff = 30 * time.Second, 65 * time.Second
)

// Appointments gives each caller that is put off a time of its own, so that they come back no faster
// than the relay can take them, and most are refused only once.
type Appointments struct{ last time.Duration }

// Book returns a caller's wait. Backlog is the time that those in line need, lag is how far the open links are behind, and cost is one handshake's.
// Once the book is full, callers are spread over its later half by chance, which is from 0 to 1.
func (a *Appointments) Book(now, backlog, lag, cost time.Duration, chance float64) time.Duration {
	// Part of the pace is left for those who cannot wait, and for mail.
	wait := max(a.last-now, backlog+lag) + cost*3/2
	if wait > LongestBook {
		wait = time.Duration(float64(LongestBook) * (1 + chance) / 2)
	} else {
		a.last = now + wait
	}
	// While the line is long more first links are coming, and each early return would cost them a refusal.
	return min(wait+2*backlog, LongestPutOff)
}
