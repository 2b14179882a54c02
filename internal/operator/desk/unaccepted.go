package desk

import (
	"errors"
	"fmt"
	"slices"

	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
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

// vouchLess keeps a thief's roster from deciding what a backup of this folder vouches for. A key holds its
// name there only if it does so by the operator's enrollers too, and by all that were listed since.
func (c *command) vouchLess(e *entry, restored *roster.Roster) {
	if c.Accepted == nil || c.Accepted.SameEnrollers(restored) && c.Accepted.SameEnrollers(c.roster) {
		return
	}
	key, own := roster.KeyOf(c.key), *c.Accepted
	own.Enrollers = append(slices.Clip(own.Enrollers), key)
	byOwn, byAll := holder.Judge(e.tried(), &own), holder.Judge(e.tried(), restored)
	if e.holder != nil && !(byOwn.Holds(e.holder.KeyID()) && byAll.Holds(e.holder.KeyID())) {
		e.holder = nil
	}
	// Enrollers are disowned all at once. So those that were listed with this one are not, and their ends are true.
	if c.Accepted.HasEnroller(key) {
		e.ended = append(e.ended, slices.DeleteFunc(byOwn.EndedKeys(), func(id wire.KeyID) bool { return slices.Contains(e.ended, id) })...)
	}
}
