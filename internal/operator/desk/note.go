package desk

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A note is a revocation that the desk owes. It stays until two owners that have caught up show
// that no key can hold the name, or until the operator says that the one which does is right.
type note struct {
	at     time.Time
	wipe   bool
	serial uint64       // the highest that the desk knew
	keys   []wire.KeyID // all that it knew, and so the only ones that it may end later
	signed bool         // the ledger has what ends those keys, and the name's invitations
}

// note follows the operator's order to revoke a name, as the desk knows it now.
func (c *command) note(e *entry, wipe bool) {
	n := e.read(c.roster)
	e.addNote(note{at: c.Now(), wipe: wipe, serial: n.Serial, keys: append(n.Keys(), n.Void.Keys()...)})
}

// owe notes what a revocation was to do.
func (e *entry) owe(revocation *card.Card, signed bool) {
	e.addNote(note{at: SignedAt(revocation), wipe: revocation.Terms().Wipe, serial: revocation.Serial, keys: holder.Ends(revocation), signed: signed})
}

func (e *entry) addNote(next note) {
	if old := e.note; old != nil {
		next.wipe = next.wipe || old.wipe
		next.keys = append(slices.DeleteFunc(next.keys, func(id wire.KeyID) bool { return slices.Contains(old.keys, id) }), old.keys...)
	}
	e.note = &next
}

// endNotedKeys signs what is safe at any time, however little the desk knows: it has no serial, and so
// can touch no other key.
func (c *command) endNotedKeys(e *entry) []*card.Card {
	n, noted := e.read(c.roster), e.note
	unsaid := slices.DeleteFunc(slices.Clone(noted.keys), func(id wire.KeyID) bool { return n.Ended(id) && (!noted.wipe || n.Wipes(id)) })
	return c.sign(e, holder.End(e.name, card.Terms{Ends: unsaid, Wipe: noted.wipe, Signed: c.Now()})...)
}

// followNote signs for a note once the owners have been read. A name that turns out to be nobody's keeps its note
// unsigned, for Republish to report.
func (c *command) followNote(l *ledger, e *entry) {
	if e.note == nil || l.neverMet(e) {
		return
	}
	c.endNotedKeys(e)
	if !e.note.signed {
		if withdrawal, err := e.read(c.roster).Withdraw(c.Now()); err == nil {
			c.sign(e, withdrawal)
			e.note.signed = true
		}
	}
}

func (l *ledger) neverMet(e *entry) bool { return len(e.records) == 0 && l.invitation(e.name) == nil }

// settle closes the trial and the note of an entry whose records two owners have stored.
func (c *command) settle(e *entry) {
	if e.trial != nil && !c.unshown(e.trial.record) {
		if e.untried() != nil {
			e.note = nil // this desk has given the name to a new device
		}
		if r := e.replaced; r != nil && r.by == e.trial.record.KeyID() && !e.trial.record.Revoked {
			r.at = c.Now()
		}
		e.trial = nil
	}
	if e.note != nil && e.note.signed && len(e.read(c.roster).Live()) == 0 {
		e.note, c.results[e.name].Revoked = nil, true
	}
}

// newDevice is the error for a note that is left after settle. The device may be the lost one or its
// replacement, and only the operator can tell.
func (c *command) newDevice(e *entry) error {
	var keys []string
	for _, id := range e.read(c.roster).Live() {
		keys = append(keys, card.FormatKeyID(id))
	}
	return fmt.Errorf("%w, with the key %s. If that is the lost one, run revoke again. If it is the right one, run driftwood-ops republish --keep %s",
		ErrNewDevice, strings.Join(keys, " or "), e.name)
}
