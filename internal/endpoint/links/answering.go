package links

import "time"

// Answering lists the connected relays that have answered a question which left at or after some time. It sends the
// others a check, and reports whether there are any. A link that has just gone silent still counts as connected for a while.
func (l *Set) Answering(since time.Duration) (relays []string, awaits bool) {
	for _, p := range l.ranked {
		switch {
		case !p.Welcomed():
		case p.passedAt >= since:
			relays = append(relays, p.relay.Name)
		default:
			p.ask()
			awaits = true
		}
	}
	return relays, awaits
}
