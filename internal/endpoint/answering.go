package endpoint

import "time"

// Answering lists the connected relays that have answered since some time, asks the others, and reports whether there are any.
func (e *Endpoint) Answering(since time.Duration) (relays []string, awaits bool) {
	return e.links.Answering(since)
}
