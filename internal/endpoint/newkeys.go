package endpoint

import "slices"

// HasHadDevice reports whether this device has ever seen a record of a name.
func (e *Endpoint) HasHadDevice(name string) bool { return e.cards.Known(name) }

// RefreshKeys asks the relays who holds each of some names, a few at a time so that mail can pass, while they are wanted.
// It tells done whether two relays have answered for all. A name that has had no device has no key to change, and no relay would answer.
func (e *Endpoint) RefreshKeys(names []string, wanted func() bool, done func(fresh bool)) {
	const atOnce = 8
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !e.HasHadDevice(name) })
	some := names[:min(len(names), atOnce)]
	open, allFresh := len(some), true
	if open == 0 || !wanted() {
		done(open == 0)
		return
	}
	for _, name := range some {
		e.cards.Refresh(name, func(fresh bool) {
			open, allFresh = open-1, allFresh && fresh
			if open == 0 {
				e.RefreshKeys(names[len(some):], wanted, func(rest bool) { done(allFresh && rest) })
			}
		})
	}
}
