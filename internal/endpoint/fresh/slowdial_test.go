package fresh

import "testing"

// A proxy, a name server or a relay's first address can take any time, of which only the host knows.
func TestADialThatIsSlowToConnectIsLeftToTheHost(t *testing.T) {
	r := settled(t, 3, quick)
	silent := only(r.Roster().Cells[(r.Roster().Home(r.Identity.Name)+1)%3].Relays[0])
	r.absent, r.answers, r.accepts, r.proxied = silent, none, only(r.home()...), true
	began := r.Now()
	for len(r.guestDials(began)) == 0 {
		r.run(second)
	}
	r.run(20 * second)
	r.Expect(!r.guestDials(began)[0].Closed, "it was given up")
}
