package desk

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A note is a revocation that the desk owes. It stays until two owners that have caught up show
// that no key can hold the name, and that none has escaped an order to wipe, or until the operator says that this is right.
type note struct {
	at     time.Time
	wipe   bool
	serial uint64       // the highest that the desk knew
	keys   []wire.KeyID // all that it knew, and so the only ones that it may end later
	signed bool         // the ledger has what ends those keys, and the name's invitations
	// An order to wipe was noted before this one, and may have been meant for a key that it did not name.
	earlierWipe bool
}

// wipes reports whether an order to wipe is open. The note may be nil.
func (n *note) wipes() bool { return n != nil && (n.wipe || n.earlierWipe) }

// setNote keeps open the order to wipe of the note that it replaces.
func (e *entry) setNote(n note) {
	n.earlierWipe = n.earlierWipe || e.note.wipes()
	e.note = &n
}

// unwiped lists the keys that an open order to wipe may have been meant for, and did not know. Only the
// operator can tell the lost phone from a later one, and a wipe cannot be undone.
func (e *entry) unwiped(r *roster.Roster) []wire.KeyID {
	if !e.note.wipes() {
		return nil
	}
	n := holder.Read(e.name, e.tried(), r)
	keys := n.Keys()
	for _, id := range n.Void.Keys() {
		if !slices.Contains(keys, id) {
			keys = append(keys, id)
		}
	}
	return slices.DeleteFunc(keys, func(id wire.KeyID) bool { return n.Wipes(id) || e.note.wipe && slices.Contains(e.note.keys, id) })
}

// note follows the operator's order to revoke a name, as the desk knows it now. An earlier note is signed first, so
// that its order to wipe is kept, and goes no further than its own keys.
func (c *command) note(e *entry, wipe bool) {
	c.endNotedKeys(e)
	n := e.read(c.roster)
	e.setNote(note{at: c.Now(), wipe: wipe, serial: n.Serial, keys: append(n.Keys(), n.Void.Keys()...)})
}

// owe notes what a revocation was to do.
func (e *entry) owe(revocation *card.Card, signed bool) {
	e.setNote(note{at: SignedAt(revocation), wipe: revocation.Terms().Wipe, serial: revocation.Serial, keys: holder.Ends(revocation), signed: signed})
}

// endNotedKeys signs what is safe at any time, however little the desk knows: it has no serial, and so
// can touch no other key.
func (c *command) endNotedKeys(e *entry) {
	if e.note == nil {
		return
	}
	n, noted := e.read(c.roster), e.note
	unsaid := slices.DeleteFunc(slices.Clone(noted.keys), func(id wire.KeyID) bool { return n.Ended(id) && (!noted.wipe || n.Wipes(id)) })
	c.sign(e, holder.End(e.name, card.Terms{Ends: unsaid, Wipe: noted.wipe, Signed: c.Now()})...)
}

// followNote kills a noted name's invitations, once its keys are ended and its owners have been read. A name that turns out to be nobody's
// keeps its note unsigned, for Republish to report. Nothing shows whether an invitation is older than the note, so all die.
func (c *command) followNote(l *ledger, e *entry) {
	if e.note == nil || e.note.signed || l.neverMet(e) {
		return
	}
	n := c.readToSign(e)
	// Ends alone would lose to a card of the first release that nobody has been shown.
	if holder.After(n.Serial) != n.Serial+1 && len(n.Live()) == 0 {
		drafts, _ := n.Revoke(false, c.Now()) // such a serial is not the last
		e.trial, e.note.signed = &trial{record: c.sign(e, drafts...)[0]}, true
	} else if withdrawal, err := n.Withdraw(c.Now()); err == nil {
		c.sign(e, withdrawal)
		e.note.signed = true
	}
	c.results[e.name].Withdrew = e.note.signed
}

func (l *ledger) neverMet(e *entry) bool {
	return len(e.records) == 0 && l.invitation(e.name) == nil && l.get(staffPrefix+e.name) == nil
}

// settle closes the trial and the note of an entry whose records two owners have stored.
func (c *command) settle(e *entry) {
	if e.trial != nil && !c.unshown(e.trial.record) {
		if e.untried() != nil && len(e.unwiped(c.roster)) == 0 {
			e.note = nil // this desk has given the name to a new device
		}
		if r := e.replaced; r != nil && r.by == e.trial.record.KeyID() && !e.trial.record.Revoked {
			r.at = c.Now()
		}
		e.trial = nil
	}
	result := c.results[e.name]
	result.Unwiped = c.checkWiped(e)
	if e.note != nil && e.note.signed && result.Unwiped == nil && c.isEnded(e) {
		e.note, result.Revoked = nil, true
	}
}

// isEnded reports whether no key can hold a name, also by what two owners have just shown. The ledger alone
// does not tell, since another program at this folder may have signed what it has yet to publish.
func (c *command) isEnded(e *entry) bool {
	n := e.read(c.roster)
	stored := slices.DeleteFunc(slices.Clone(e.records), func(record *card.Card) bool {
		return endsSomething(record) && record.Standing(c.roster) != card.Void && !c.shownAtHome(record).quorate()
	})
	return len(n.Live()) == 0 && len(holder.Read(e.name, stored, c.roster).Live()) == 0 && !slices.ContainsFunc(n.Records(), c.unshown)
}

// undecided is the error for a note that is left after settle. The device may be the lost one or its
// replacement, and only the operator can tell.
func (c *command) undecided(e *entry) error {
	live := e.read(c.roster).Live()
	if err := c.checkWiped(e); err != nil && len(live) == 0 {
		return err
	}
	keys := slices.DeleteFunc(e.unwiped(c.roster), func(id wire.KeyID) bool { return slices.Contains(live, id) })
	err := askOperator(ErrNewDevice, e, live)
	if len(keys) > 0 {
		err = errors.Join(err, fmt.Errorf("%w, with the key %s", ErrNotWiped, formatKeys(keys)))
	}
	return err
}

// checkWiped is an error while a device may be waiting for an order to wipe. The name is not given out
// meanwhile, since that order would then erase its new phone too.
func (c *command) checkWiped(e *entry) error {
	if keys := e.unwiped(c.roster); len(keys) > 0 {
		return askOperator(ErrNotWiped, e, keys)
	}
	return nil
}

func askOperator(problem error, e *entry, keys []wire.KeyID) error {
	command := "revoke"
	if e.note.wipes() {
		command += " --wipe"
	}
	return fmt.Errorf("%w, with the key %s. If that is the lost one, run %s again. If not, run driftwood-ops republish --keep %s",
		problem, formatKeys(keys), command, e.name)
}

func formatKeys(ids []wire.KeyID) string {
	var keys []string
	for _, id := range ids {
		keys = append(keys, card.FormatKeyID(id))
	}
	return strings.Join(keys, " or ")
}
