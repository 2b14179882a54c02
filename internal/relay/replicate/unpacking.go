package replicate

import (
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/keyring"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/mesh"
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

const mostEarlyChecks = 8

// TakeParcel checks a parcel, stores what is good, and says what the relay then holds.
func (r *Replicator) TakeParcel(c *mesh.Contact, f *wire.Parcel) {
	const itemSize = 512
	size := 0
	for i := range f.Letters {
		size += len(f.Letters[i].Letter.Seal) + itemSize
	}
	u := &unpacking{Parcel: f, from: c}
	r.mesh.Enqueue(c, size, func(done func()) {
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

func (r *Replicator) checkEarly() {
	for e := &r.early; len(e.line) > 0 && e.running < mostEarlyChecks; e.line = pace.Shift(e.line) {
		if u := e.line[0]; u.signers == nil && !u.from.Closed() {
			r.check(u)
		}
	}
}

func (r *Replicator) check(u *unpacking) {
	u.signers = keyring.New(r.cards, u.Cards)
	letters, befores := make([]*wire.Letter, len(u.Letters)), make([]*wire.Answer, len(u.Letters))
	for i := range u.Letters {
		l, before := &u.Letters[i].Letter, u.Letters[i].Before
		if !r.node.Owns(l.To) {
			continue
		}
		letters[i] = l
		if before != nil && before.Answer.Ends(&l.Route, l.After) {
			befores[i] = &before.Answer
			u.signers.AddSigner(&before.Answer)
		}
	}
	r.early.running++
	r.node.Host.Background(func() {
		u.refs = make([]wire.Ref, len(u.Letters))
		for i := range u.refs {
			u.refs[i] = letter.RefOf(&u.Letters[i].Letter)
		}
		u.letterSigned, u.beforeSigned = u.signers.LettersSigned(letters), u.signers.AnswersSigned(befores)
	}, func() {
		u.checked = true
		r.early.running--
		r.checkEarly()
		if u.store != nil {
			u.store()
		}
	})
}

func (r *Replicator) storeParcel(u *unpacking) {
	u.signers.Learn()
	items, allowed := make([]wire.LetterHolding, len(u.Letters)), mailbox.ForHandOffs(r.Leeway(u.from))
	for i := range items {
		items[i] = r.takeLetter(u, i, allowed)
	}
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
	outcome := r.mail.Add(l, u.refs[i], u.signers.Card(l.From, l.FromKey), allowed)
	r.noteBrought(u.from.Link().Peer(), l, outcome.Refused)
	return wire.LetterHolding{Held: outcome.Refused == wire.None && outcome.Answer == nil, Answer: outcome.Answer.Handed()}
}
