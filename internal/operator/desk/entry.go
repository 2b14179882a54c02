package desk

import (
	"errors"
	"math"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// An entry is all that the ledger has of one name.
type entry struct {
	name    string
	records []*card.Card // every one that the desk has signed or been shown, void or not
	twins   []*card.Card // but for those that only seem to be a listed enroller's, which are just kept

	// What those meant when the desk last looked. This is what a backup vouches for.
	holder *card.Card
	ended  []wire.KeyID

	// The work that is left.
	trial       *trial
	note        *note
	unconfirmed bool      // an owner has yet to confirm the records
	inherited   *heritage // from a ledger of the first format

	replaced *replacement // the last that Enrol was asked for, until it has given a pass

	displayName string    // for each device that this desk gives the name to
	namedAt     time.Time // when the operator chose that, or the desk last signed it
	doubted     bool      // it may be out of date, so the desk signs none until the operator gives it again
}

// hasHadOtherKeys reports whether the name's holder can have come by a replacement.
func (e *entry) hasHadOtherKeys(holder wire.KeyID) bool {
	isAnothers := func(record *card.Card) bool { return record.Revoked || record.KeyID() != holder }
	return len(e.ended) > 0 || slices.ContainsFunc(e.records, isAnothers)
}

// A replacement tells a command that is run again from one that brings the old device's own keys.
type replacement struct {
	by wire.KeyID
	at time.Time
}

// A trial is a card or a revocation that this desk has signed, until two owners have shown that
// nothing else took its serial.
type trial struct {
	record  *card.Card
	invited bool          // an invitation asked for it
	made    holder.Moment // when that was made
}

func (e *entry) Code(c *wire.Coder) {
	wire.List(c, &e.records, math.MaxInt32, codeRecord)
	optional(c, &e.holder, (*card.Card).Code)
	codeKeys(c, &e.ended)
	optional(c, &e.trial, func(t *trial, c *wire.Coder) {
		codeRecord(&t.record, c)
		c.Flags(&t.invited)
		codeMoment(c, &t.made)
	})
	optional(c, &e.note, func(n *note, c *wire.Coder) {
		c.Time(&n.at)
		c.Flags(&n.wipe)
		c.Uint(&n.serial)
		codeKeys(c, &n.keys)
	})
	c.Flags(&e.unconfirmed)
	optional(c, &e.inherited, func(h *heritage, c *wire.Coder) {
		codeKeys(c, &h.ended)
		c.Flags(&h.withdrawn)
	})
	if e.note != nil && c.More() {
		c.Flags(&e.note.signed, &e.note.earlierWipe)
	}
	if c.More() {
		optional(c, &e.replaced, func(r *replacement, c *wire.Coder) { c.Fixed(r.by[:]); c.Time(&r.at) })
	}
	if c.More() {
		c.String(&e.displayName, team.MaxDisplayName)
		c.Time(&e.namedAt)
	}
	if c.More() {
		c.Flags(&e.doubted)
	}
}

func optional[T any](c *wire.Coder, v **T, code func(*T, *wire.Coder)) {
	there := *v != nil
	c.Flags(&there)
	if there && *v == nil {
		*v = new(T)
	}
	if there {
		code(*v, c)
	}
}

func codeRecord(record **card.Card, c *wire.Coder) {
	if *record == nil {
		*record = new(card.Card)
	}
	(*record).Code(c)
}

func codeKeys(c *wire.Coder, keys *[]wire.KeyID) {
	wire.List(c, keys, math.MaxInt32, func(id *wire.KeyID, c *wire.Coder) { c.Fixed(id[:]) })
}

func codeMoment(c *wire.Coder, m *holder.Moment) { c.Uint(&m.Serial); c.Uint(&m.Withdrawal) }

func (e *entry) open() bool {
	return e.trial != nil || e.note != nil || e.unconfirmed || e.inherited != nil
}

func (e *entry) read(r *roster.Roster) *holder.Name { return holder.Read(e.name, e.records, r) }

// add takes signed records, and passes over those that it has.
func (e *entry) add(records ...*card.Card) {
	for _, c := range records {
		if !slices.ContainsFunc(e.records, func(own *card.Card) bool { return own.Sig == c.Sig }) {
			e.records = append(e.records, c)
		}
	}
}

// without is the entry's records but one.
func (e *entry) without(record *card.Card) []*card.Card {
	return slices.DeleteFunc(slices.Clone(e.records), func(c *card.Card) bool { return c.Sig == record.Sig })
}

// untried is the card on trial, or nil.
func (e *entry) untried() *card.Card {
	if e.trial == nil || e.trial.record.Revoked {
		return nil
	}
	return e.trial.record
}

// tried leaves out a card on trial, which may yet be taken back.
func (e *entry) tried() []*card.Card {
	if c := e.untried(); c != nil {
		return e.without(c)
	}
	return e.records
}

// judge brings holder and ended up to date.
func (e *entry) judge(r *roster.Roster) {
	v := holder.Judge(e.tried(), r)
	e.holder, e.ended = v.Holder, slices.DeleteFunc(v.Keys(), func(id wire.KeyID) bool { return !v.Gone(id) })
	if e.inherited != nil {
		e.ended = append(e.ended, e.inherited.ended...)
	}
}

// entry returns an empty one for a name that the ledger lacks.
func (l *ledger) entry(name string) *entry {
	e := &entry{name: name}
	if !l.decode(entryPrefix+name, e) {
		return &entry{name: name}
	}
	e.records = slices.DeleteFunc(e.records, func(c *card.Card) bool {
		isTwin := slices.Contains(l.disputed, c.Enroller) && errors.Is(c.Verify(l.roster), card.ErrSignature)
		if isTwin {
			e.twins = append(e.twins, c)
		}
		return isTwin
	})
	return e
}

func (l *ledger) putEntry(e *entry) {
	var row, open, lapsed []byte
	if e.open() {
		open = []byte{1}
	}
	if e.lacksProfile(l.roster) {
		lapsed = []byte{1}
	}
	whole := *e
	whole.records = slices.Concat(e.records, e.twins)
	if e.open() || len(whole.records) > 0 || e.displayName != "" || e.doubted {
		row = wire.Marshal(nil, &whole)
	}
	l.set(entryPrefix+e.name, row)
	l.set(openPrefix+e.name, open)
	l.set(lapsedPrefix+e.name, lapsed)
	l.indexEnd(e.name, whole.records)
}
