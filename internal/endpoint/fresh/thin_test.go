package fresh

import "testing"

// P3: the datagrams take the whole link, so a dial among them builds a queue that loses answers.
func TestAThinLinkDialsNoGuestUntilItHasAskedEveryRelay(t *testing.T) {
	r, began := hidden(t, 20, thin)
	r.answers = none
	for asked := len(r.Datagrams); len(r.Datagrams) < asked+57; {
		r.run(10 * milli)
	}
	for _, dial := range r.guestDials(began) {
		r.Expect(dial.At >= r.Datagrams[len(r.Datagrams)-1].At, "it dialled at %v", dial.At-began)
	}
}
