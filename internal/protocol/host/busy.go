package host

import "time"

// How a relay shares out its handshakes. The real host and the simulated one both keep these rules.
const (
	// LongestQueue is how long a caller may stand in line.
	LongestQueue = 4 * time.Second
	// PatientQueue is the same for a caller that can wait. So one that cannot finds few of those ahead.
	PatientQueue = 100 * time.Millisecond
	// LongestPutOff is the latest that a relay tells a caller to come back.
	LongestPutOff = 30 * time.Second
)

// Appointments gives each caller that is put off a time of its own, so that they come back no faster
// than the relay can take them, and most are refused only once.
type Appointments struct{ last time.Duration }

// Book returns a caller's wait. Backlog is the time that those in line need, and cost is one handshake's.
// Once the book is full, callers are spread over its later half by chance, which is from 0 to 1.
func (a *Appointments) Book(now, backlog, cost time.Duration, chance float64) time.Duration {
	// Part of the pace is left for those who cannot wait, and for mail.
	next := max(a.last, now+backlog) + cost*3/2
	if next-now > LongestPutOff {
		return time.Duration(float64(LongestPutOff) * (1 + chance) / 2)
	}
	a.last = next
	return next - now
}
