package replicate

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/keyring"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/timers"
)

// A parcel is checked off the loop, and stored in its turn among its link's chores. A relay that serves mail checks one at a time.
// One that is catching up serves none, and its cell can bear no fault meanwhile, so it checks those that wait on all its cores.

// An unpacking is a parcel on its way through the checks.
type unpacking struct {
	*wire.Parcel
	from    *mesh.Contact
	signers *keyring.Ring // set when the checks begin
	checked bool
	store   func() // set when its turn has come

	// These are filled off the loop.
	refs                       []wire.Ref
	letterSigned, beforeSigned []bool
}

// earlyChecks are those of parcels whose turn has not come.
type earlyChecks struct {
	line    []*unpacking
	running int
}

const (
	mostEarlyChecks     = 2 // each takes most of the cores
	falseSignatureReads = 8 // what one is billed as; it is checked singly, but off the loop
	mostFollowers       = parcelsInFlight/2 - 1
)

// TakeParcel checks a parcel, stores what is good, and says what the relay then holds.
func (r *Replicator) TakeParcel(c *mesh.Contact, f *wire.Parcel) {
	u := &unpacking{Parcel: f, from: c}
	r.mesh.Enqueue(c, 0, func(done func()) {
		if !c.MayHandIn() {
			r.answerHoldings(c, nil)
			done()
			return
		}
		u.store = func() { r.storeParcel(u); done() }
		switch {
		case u.checked:
			r.node.Host.After(0, u.store) // a turn stores one parcel, however many are ready
		case u.signers == nil:
			r.check(u)
		}
	})
	if r.phase == catchingUp && r.isMate(c) {
		r.early.line = append(r.early.line, u)
		r.checkEarly()
	}
}

// checkEarly starts with the parcel that has waited longest, and takes others of its link along. A signature costs
// less in a larger batch, but a false one has the whole batch checked singly, so links do not share one.
func (r *Replicator) checkEarly() {
	for e := &r.early; e.running < mostEarlyChecks; {
		e.line = slices.DeleteFunc(e.line, func(u *unpacking) bool { return u.signers != nil || u.from.Closed() })
		if len(e.line) == 0 {
			return
		}
		r.check(e.line[0])
	}
}

// followers are the parcels that wait for an early check behind one, on its link.
func (e *earlyChecks) followers(first *unpacking) (batch []*unpacking) {
	for _, u := range e.line {
		if u != first && u.from == first.from && u.signers == nil && len(batch) < mostFollowers {
			batch = append(batch, u)
		}
	}
	return batch
}

func (r *Replicator) check(first *unpacking) {
	batch, signers := append([]*unpacking{first}, r.early.followers(first)...), keyring.New(r.cards, nil)
	for _, u := range batch {
		u.signers = signers
		signers.Show(u.Cards)
	}
	var owned []bool
	var befores []*wire.Answer
	for _, u := range batch {
		for i := range u.Letters {
			l, before := &u.Letters[i].Letter, u.Letters[i].Before
			owns := r.node.Owns(l.To)
			owned, befores = append(owned, owns), append(befores, nil)
			if owns && before != nil && before.Answer.Ends(&l.Route, l.After) {
				befores[len(befores)-1] = &before.Answer
				signers.AddSigner(&before.Answer)
			}
		}
	}
	r.early.running++
	r.node.Host.Background(func() { checkSignatures(batch, owned, befores) }, func() {
		r.early.running--
		r.checkEarly()
		for _, u := range batch {
			u.checked = true
		}
		if at := slices.IndexFunc(batch, func(u *unpacking) bool { return u.store != nil }); at >= 0 {
			batch[at].store()
		}
	})
}

// checkSignatures runs off the loop. Owned and befores have an item for each letter of the batch.
func checkSignatures(batch []*unpacking, owned []bool, befores []*wire.Answer) {
	letters := make([]*letter.Hashed, 0, len(owned))
	for _, u := range batch {
		u.refs = make([]wire.Ref, len(u.Letters))
		for i := range u.Letters {
			l := letter.Hash(&u.Letters[i].Letter)
			if u.refs[i] = l.Ref(); !owned[len(letters)] {
				l = nil
			}
			letters = append(letters, l)
		}
	}
	letterSigned, beforeSigned := batch[0].signers.LettersSigned(letters), batch[0].signers.AnswersSigned(befores)
	for _, u := range batch {
		n := len(u.Letters)
		u.letterSigned, letterSigned = letterSigned[:n], letterSigned[n:]
		u.beforeSigned, beforeSigned = beforeSigned[:n], beforeSigned[n:]
	}
}

func (r *Replicator) storeParcel(u *unpacking) {
	u.signers.Learn()
	items, allowed := make([]wire.LetterHolding, len(u.Letters)), mailbox.ForHandOffs(r.Leeway(u.from))
	reads := r.mail.Searches()
	for i := range items {
		if items[i] = r.takeLetter(u, i, allowed); !u.letterSigned[i] && !r.isMate(u.from) {
			u.from.Charge(timers.RowRead * falseSignatureReads)
		}
	}
	r.chargeReads(u.from, reads)
	r.answerHoldings(u.from, items)
}

func (r *Replicator) takeLetter(u *unpacking, i int, allowed mailbox.Allowance) wire.LetterHolding {
	l, before := &u.Letters[i].Letter, u.Letters[i].Before
	place := mailbox.PlaceOf(&l.Route, u.refs[i])
	// The other cellmate may just have brought it. If it has been refused here, it must stay so.
	if !u.letterSigned[i] || !r.node.Owns(l.To) || r.mail.Holds(place) {
		return r.mail.Holding(place)
	}
	if u.beforeSigned[i] {
		came := mailbox.HandedBy(before, u.from.Link().Peer())
		came.Date, came.Named = l.After.Date, true
		r.mail.TakeAnswer(&before.Answer, came)
	}
	// A true answer may have been too weak to replace another of its key's.
	if u.Letters[i].Orphan || u.beforeSigned[i] {
		allowed = allowed.AsOrphan()
	}
	outcome := r.mail.Add(l, u.refs[i], u.signers.Card(l.From, l.FromKey), allowed)
	r.noteBrought(u.from.Link().Peer(), l, outcome.Refused)
	return wire.LetterHolding{Held: outcome.Refused == wire.None && outcome.Answer == nil, Answer: outcome.Answer.Handed()}
}
