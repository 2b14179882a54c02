package endpoint

// RefreshKeys asks the relays who holds each of some names, a few at a time so that mail can pass. It calls done once two
// have answered for all, or have been given up on. It asks about no more once they are not wanted.
func (e *Endpoint) RefreshKeys(names []string, wanted func() bool, done func()) {
	const atOnce = 8
	some := names[:min(len(names), atOnce)]
	open := len(some)
	if open == 0 || !wanted() {
		done()
		return
	}
	for _, name := range some {
		e.cards.Refresh(name, func(bool) {
			open--
			if open == 0 {
				e.RefreshKeys(names[len(some):], wanted, done)
			}
		})
	}
}
