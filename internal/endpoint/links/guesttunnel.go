package links

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/roster"
)

// TunnelToGuest is DialGuest through one of the relays that the device reaches directly. Each try takes the next of those, since any may lie.
func (l *Set) TunnelToGuest(relay roster.Relay, try int) *Path {
	carriers := slices.DeleteFunc(slices.Clone(l.ranked), func(p *Path) bool { return !p.direct() })
	if len(carriers) == 0 || !l.makeWayForGuest(relay) {
		return nil
	}
	p := l.dial(relay, nil, carriers[try%len(carriers)], host.Route{})
	l.guests = append(l.guests, p)
	return p
}

// makeWayForGuest reports whether a relay may be dialled as one.
func (l *Set) makeWayForGuest(relay roster.Relay) bool {
	// A detour carries no proofs and no look-ups, and this relay may be the only one in reach.
	l.detours.closeTo(relay)
	// A tunnel's carrier may stall it, to keep the search for a roster from that relay.
	l.Close(lists.Find(l.guests, func(p *Path) bool { return p.relay.Key == relay.Key && !p.direct() && !p.Welcomed() }))
	_, _, seated := l.env.Roster().Find(relay.Key)
	return seated && !l.hasPathTo(relay)
}
