package desk

import (
	"errors"
	"fmt"

	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/roster"
)

// The live roster may be a thief's. Its enrollers then change back when the root is replaced, and what a desk signs
// meanwhile stays. So that has to be right under both.

// ErrUnaccepted reports a roster whose enrollers the operator has not seen.
var ErrUnaccepted = errors.New("it may be a thief's, and his cards would then be signed again as yours")

// checkAccepted guards all that signs a retired enroller's records again.
func (d *Desk) checkAccepted(r *roster.Roster) error {
	if d.Accepted == nil || d.Accepted.SameEnrollers(r) {
		return nil
	}
	return fmt.Errorf("roster %d has other enrollers than your version %d, so %w. If your officers signed it, run driftwood-ops status --accept %[1]d",
		r.Version, d.Accepted.Version, ErrUnaccepted)
}

// restored is the command's roster with the enrollers that it has left out since the accepted one.
func (c *command) restored() *roster.Roster {
	if c.Accepted == nil {
		return c.roster
	}
	wide := *c.roster
	wide.RetiredEnrollers = append(c.history.DroppedSince(c.Accepted, c.roster), wide.RetiredEnrollers...)
	return &wide
}

// readToSign reads a name whose next serial or withdrawal also passes those enrollers' records.
func (c *command) readToSign(e *entry) *holder.Name {
	n := e.read(c.roster)
	n.Pass(e.records, c.restored())
	return n
}
