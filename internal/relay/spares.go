package relay

import (
	"slices"

	"tideline.example/driftwood/internal/relay/mesh"
)

// spares are the links of servers that run as relays and have no seat. Anyone can run one, so their
// number is only for an operator to see that hers are up.
type spares []spare

type spare struct {
	*mesh.Contact
	release int
}

const mostSpares = 1024

func (s *spares) note(c *mesh.Contact, release int) {
	if c.Role() != mesh.Stranger {
		return
	}
	key := c.Link().Peer()
	*s = slices.DeleteFunc(*s, func(old spare) bool { return old.Closed() || old.Link().Peer() == key })
	if len(*s) < mostSpares {
		*s = append(*s, spare{c, release})
	}
}

// countSpares counts those that run a release up to one. It leaves out those that no signer would seat.
func (r *Relay) countSpares(newest int) (n int64) {
	for _, c := range r.spares {
		key, listed := c.Link().Peer(), r.node.Roster()
		givenUp := listed.Unseated(key) || slices.Contains(listed.FormerSpares, key.Start())
		if c.release <= newest && !c.Closed() && c.Role() == mesh.Stranger && !givenUp {
			n++
		}
	}
	return n
}
