package live

import (
	"cmp"
	"os"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
)

// An Outlet is for the lab, where thousands of devices share a core. When relays fall silent each device visits them all, and
// the goroutines of visits that get nowhere would take that core. So the lab says beforehand which first packets are lost.
// It is given the size of a datagram, or zero for a dial. If the packet leaves, over must be called when the visit ends.
type Outlet func(address string, datagram int) (over func(), leaves bool)

// longestLostDial is as long as package egress lets a first packet be repeated.
const longestLostDial = 65 * time.Second

// isVisit reports whether a dial is to one address of a relay that the device does not call its own.
func isVisit(route host.Route) bool {
	return route.InnerDoor == 0 && route.Via == nil && route.Way == "" && len(route.Addresses) == 1
}

// dialThroughOutlet repeats a lost first packet as Linux does, after 1 s and then twice as long each time.
func (h *Host) dialThroughOutlet(l *link, route host.Route, waited time.Duration) {
	left := cmp.Or(route.Limit, longestLostDial) - waited
	if left <= 0 {
		l.fail(os.ErrDeadlineExceeded)
	} else if over, leaves := h.config.Outlet(route.Addresses[0], 0); leaves {
		route.Limit = left
		h.dial(l, route, over)
	} else {
		gap := min(waited+time.Second, left)
		l.cancelDial = h.After(gap, func() { h.dialThroughOutlet(l, route, waited+gap) }).Stop
	}
}

// lostProbe stands for a datagram that the outlet has lost.
type lostProbe struct{}

func (lostProbe) Stop() {}
