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
	// LongestBooking is the same for a caller that could not wait, and found the line full.
	LongestBooking = 65*time.Second
)

// Appointments gives each caller that is put off a time of its own, so that they come back no faster
// than the relay can take them, and most are refused only once.
type Appointments struct{ last, lastUrgent time.Duration }

// Book returns a caller's wait. Backlog is the time that those in line need, and cost is one handshake's.
// Once the book is full, callers are spread over its later half by chance, which is from 0 to 1.
func (a *Appointments) Book(now, backlog, cost time.Duration, chance float64) time.Duration {
	// Part of the pace is left for those who cannot wait, and for mail.
	next := max(a.last, a.lastUrgent, now+backlog) + cost*3/2
	if next-now > LongestPutOff {
		return time.Duration(float64(LongestPutOff) * (1 + chance) / 2)
	}
	a.last = next
	return next - now
}

// BookUrgent is Book for a caller that could not wait. Those have a book of their own, at the whole pace. If that is
// full it reports false, since most callers are then visitors, who keep no appointments.
func (a *Appointments) BookUrgent(now, backlog, cost time.Duration) (wait time.Duration, ok bool) {
	next := max(a.lastUrgent, now+3*backlog) + cost
	if next-now > LongestBooking {
		return 0, false
	}
	a.lastUrgent = next
	return next - now, true
}

// TellBusy passes a relay's appointment to the hook that suits the dial.
func (r Route) TellBusy(wait time.Duration) {
	if r.PutOff != nil {
		r.PutOff(wait)
	} else if r.Booked != nil {
		r.Booked(wait)
	}
}
