package holder

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A Backup is what a copy of a desk's ledger, which no thief has touched, says of one name.
type Backup struct {
	Holder    *card.Card   // as that desk last judged; nil for nobody
	Ended     []wire.KeyID // the keys that it knew to be out
	Wiped     []wire.KeyID // those of them that were to erase themselves
	Records   []*card.Card // all that it had seen, void or not, but for Untried
	Untried   *card.Card   // a card that it had signed, and did not know the fate of
	Owing     bool         // it had yet to finish revoking the name
	OwingWipe bool         // and that with an order to wipe
}

// Trust is the operator's word on keys that only void records speak of.
type Trust struct {
	Holders map[wire.KeyID]bool // each is to hold its name
	Senders map[wire.KeyID]bool // each was a true device once, whose saved mail may be delivered
}

// An Adoption is what a desk can do for a name after its enrollers have changed.
type Adoption struct {
	Drafts []*card.Card
	// Claim is the draft, if any, that gives the name to a key.
	Claim *card.Card
	// Doubts are the void records that the backup lacks, if they keep the name from being given.
	// Only the operator can tell a thief's from true ones.
	Doubts []*card.Card
	// Overruled says that the backup has ended the key to which the operator has given the name since.
	Overruled bool
	Err       error // why a key that the operator named cannot hold the name
}

// Adopt signs again what retired enrollers signed, and restores a name whose records are void. It
// takes nothing from a void record on that record's own word: a key gets the name only if the
// operator names it, or if the backup has it and no void record that the backup lacks says otherwise.
func (n *Name) Adopt(backup Backup, trust Trust, now time.Time) Adoption {
	a := Adoption{Drafts: n.Carry()}
	named := n.named(trust)
	var given []*card.Card
	switch doubts := n.doubts(backup); {
	case len(named) > 1:
		a.Err = ErrTwoNamed
	case len(named) == 1 && n.Holds(named[0].KeyID()):
	case len(named) == 1:
		given, a.Err = n.Enrol(requestOf(named[0]), Leave{Replace: true, Trust: true}, now)
		if a.Err == nil && !hasTerms(given[0]) {
			given[0].SetTerms(card.Terms{Signed: now, Role: given[0].Terms().Role}) // see onOperatorsWord
		}
	case n.Given():
	case len(doubts) > 0:
		a.Doubts = doubts
	case backup.Holder != nil && !n.Ended(backup.Holder.KeyID()) && !slices.Contains(backup.Ended, backup.Holder.KeyID()):
		given, a.Err = n.restore(backup.Holder)
	}
	if len(given) > 0 {
		a.Claim = given[0]
		if id := a.Claim.KeyID(); n.IsWebDevice(id) {
			given = append(given, n.MarkWebDevice(id)...)
		}
	}
	if n.onOperatorsWord() && slices.Contains(backup.Ended, n.holds) {
		a.Overruled, named = len(named) == 0, append(named, n.Holder)
	}
	a.Drafts = slices.Concat(a.Drafts, given, n.backupEnds(backup, named), n.mailProofs(backup, trust, a.Claim))
	return a
}

func requestOf(c *card.Card) *card.Request {
	return &card.Request{Name: c.Name, Key: c.Key, Suite: c.Suite, SealKey: c.SealKey}
}

// restore ends no key, so that it loses to an enrolment that the desk has not seen.
func (n *Name) restore(old *card.Card) ([]*card.Card, error) {
	if n.Serial+1 == 0 {
		return nil, ErrSerial
	}
	return []*card.Card{withRole(&card.Card{Name: n.name, Serial: n.Serial + 1, Key: old.Key, Suite: old.Suite, SealKey: old.SealKey}, old.Terms().Role)}, nil
}

// named finds a record of each key that the operator wants to hold the name.
func (n *Name) named(trust Trust) (records []*card.Card) {
	for _, e := range slices.Concat(n.records, n.Void.records) {
		if e.HasKey() && trust.Holders[e.id] && !slices.ContainsFunc(records, func(c *card.Card) bool { return c.KeyID() == e.id }) {
			records = append(records, e.Card)
		}
	}
	return records
}

// doubts leaves out the records that agree with the backup, and those about a key that is ended
// by now. A backup that has a card, and neither vouches for it nor ends it, could not decide.
func (n *Name) doubts(backup Backup) (records []*card.Card) {
	var held entry
	if backup.Holder != nil {
		held = entry{Card: backup.Holder, id: backup.Holder.KeyID()}
	}
	for _, e := range n.Void.records {
		known := slices.ContainsFunc(backup.Records, func(c *card.Card) bool { return c.Statement() == e.Statement() })
		out := n.Ended(e.id) || slices.Contains(backup.Ended, e.id)
		rival := e.claims() && e.id != held.id && (!out || held.Card != nil && e.Serial >= held.Serial)
		against := held.Card != nil && (slices.Contains(Ends(e.Card), held.id) || e.Revoked && e.Serial >= held.Serial)
		if (!known || held.Card == nil) && (rival || against) {
			records = append(records, e.Card)
		}
	}
	// The operator must not be shown a key without its revocation.
	for _, e := range n.Void.records {
		ended := func(c *card.Card) bool { return !c.Revoked && slices.Contains(Ends(e.Card), c.KeyID()) }
		if e.Revoked && !slices.Contains(records, e.Card) && slices.ContainsFunc(records, ended) {
			records = append(records, e.Card)
		}
	}
	return records
}

// onOperatorsWord reports whether the holder was given the name although void records end its key. A
// card that was only restored from some backup has no terms.
func (n *Name) onOperatorsWord() bool {
	return n.Holder != nil && hasTerms(n.Holder) && n.Void.Gone(n.holds)
}

// backupEnds makes the ends that the backup knew count again, but for the keys that the operator
// has named. They beat a card from another backup, so the order of the backups makes no difference.
func (n *Name) backupEnds(backup Backup, named []*card.Card) []*card.Card {
	var ends, wipes []wire.KeyID
	for _, id := range sortedSet(slices.Clone(backup.Ended)) {
		switch {
		case slices.ContainsFunc(named, func(c *card.Card) bool { return c.KeyID() == id }):
		case slices.Contains(backup.Wiped, id) && !n.Wipes(id):
			wipes = append(wipes, id)
		case !n.Ended(id):
			ends = append(ends, id)
		}
	}
	return append(End(n.name, card.Terms{Ends: ends}), End(n.name, card.Terms{Ends: wipes, Wipe: true})...)
}

// mailProofs are cards with serial 0, for true keys that get no other. Mail that such a key saved
// can then be checked and delivered, though the key holds nothing.
func (n *Name) mailProofs(backup Backup, trust Trust, claim *card.Card) (drafts []*card.Card) {
	for _, e := range n.Void.records {
		vouched := trust.Senders[e.id] || slices.Contains(backup.Ended, e.id) || backup.Holder != nil && backup.Holder.KeyID() == e.id
		drafted := claim != nil && claim.Key == e.Key || slices.ContainsFunc(drafts, func(d *card.Card) bool { return d.Key == e.Key })
		if e.HasKey() && vouched && !drafted && n.Proof(e.Key) == nil {
			drafts = append(drafts, withRole(&card.Card{Name: n.name, Key: e.Key, Suite: e.Suite, SealKey: e.SealKey}, agreedRole(n.Void.records, func(other entry) bool { return other.id == e.id })))
		}
	}
	return drafts
}
