package sim

import (
	"errors"
	"slices"
	"time"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
)

// The model says who may read whose mail. It goes only by what operators asked for and were told,
// and reads no serial and no end:
//
//   - Once a revocation or a replacement is done, no honest owner serves the phones before it, and
//     no desk gives them a pass. With no liar, stored is enough for desks, and for relays that are whole again.
//   - An invitation enrols one phone, and none after its name was revoked or it was withdrawn.
//   - A phone that has its pass, and that nobody has tried to revoke or replace, works in the end.
//   - A thief's phone is not served once the thief's enroller is disowned.
//   - No relay or enroller that has left the roster comes back, and none vanishes: see office_signer.go.
type model struct {
	phones      []*phone
	invitations []*invitation
	shown       []*card.Card // every record that has left a desk
	seen        map[wire.Signature]bool
	together    bool // two commands are under way
	// A command on a loose name has left a record behind without learning who won. That record may
	// turn up at any time, so nothing is promised of the name but that ends hold.
	loose      map[string]bool
	unfinished map[string]bool // a revocation or a replacement of these has failed
}

func newModel() model {
	return model{seen: make(map[wire.Signature]bool), loose: make(map[string]bool), unfinished: make(map[string]bool)}
}

// A mark is when something became true, or zero.
type mark time.Duration

func (m mark) by(t time.Duration) bool { return m != 0 && time.Duration(m) <= t }

func (m *mark) set(t time.Duration) {
	if *m == 0 {
		*m = mark(t)
	}
}

type phone struct {
	*Device
	pass      *card.Card // the first that it got
	passedAt  time.Duration
	targeted  bool // an operator has tried to take the name since this phone was made
	replacing bool // an operator has allowed it to take the name from another
	silent    bool // it shows its card to no relay before the end
	unseen    bool // its pass is from a desk that told no relay
	wipeable  bool // an operator has ordered a wipe of the name since this phone was made
	thiefs    bool
	stored    mark // its end
	out       mark // its end is done
}

func (p *phone) name() string { return p.Identity.Name }

type invitation struct {
	*invite.Invitation
	by       *Desk
	at       time.Duration
	replaces bool
	dead     mark
	usedBy   *phone
}

func (i *invitation) deadBy(t time.Duration) bool { return i.dead.by(t) }

func (o *office) newPhone(name string) *phone {
	p := &phone{Device: o.NewDevice(name, uint64(2+len(o.phones)))}
	p.Unwatched, o.phones = true, append(o.phones, p)
	return p
}

// anyPhone is one whose old request an operator may come across.
func (o *office) anyPhone(name string) *phone {
	known := slices.DeleteFunc(slices.Clone(o.phones), func(p *phone) bool { return p.name() != name || p.thiefs || p.unseen })
	if len(known) == 0 {
		return o.newPhone(name)
	}
	return choose(o, known...)
}

// show notes a record that has left a desk, and reports whether that is for the first time.
func (o *office) show(record *card.Card) bool {
	isNew := !o.seen[record.Sig]
	if isNew {
		o.seen[record.Sig], o.shown = true, append(o.shown, record)
	}
	return isNew
}

// binds reports whether a command's success holds at every desk from now on.
func (o *office) binds(done bool) bool { return done || o.liar == nil }

// ended follows every command, however it ended.
func (o *office) ended(t *task) {
	missedHonest := slices.ContainsFunc(t.Missed, func(r *Relay) bool { return r != o.liar })
	lost := errors.Is(t.err, desk.ErrLost)
	unsure := t.Crashed || missedHonest && (o.liar != nil || t.err != nil) || t.err != nil && !lost && !putToOperator(t.err)
	for _, name := range o.names {
		// Only a record with a serial can touch a key that it does not name.
		if unsure && slices.ContainsFunc(t.first, func(c *card.Card) bool { return c.Name == name && c.Serial > 0 }) {
			o.loose[name] = true
		}
	}
	for _, p := range o.phones {
		if t.deliberate && p.name() == t.name && p != t.beneficiary {
			p.targeted = true
		}
	}
	// A command may finish what an earlier one at its desk failed to do, and so race with another.
	if o.together && slices.ContainsFunc(t.first, func(c *card.Card) bool { return slices.Contains(o.names, c.Name) }) {
		for name := range o.unfinished {
			o.loose[name] = true
		}
	}
	if t.deliberate && t.err != nil {
		o.unfinished[t.name] = true
	}
}

func putToOperator(err error) bool {
	return errors.Is(err, desk.ErrNewDevice) || errors.Is(err, desk.ErrNotWiped)
}

func (o *office) anyLoose() bool { return len(o.loose) > 0 }

// refused reports whether a command must turn a phone's request down, and so may harm nobody.
func (o *office) refused(p *phone, t *task) bool {
	return p.out.by(t.began) || o.liar == nil && p.stored.by(t.began)
}

// passed follows a pass. If its card is new, every phone that had one before is replaced.
func (o *office) passed(t *task, p *phone, c *card.Card, done bool) {
	if o.refused(p, t) {
		o.Failf("%s gets a pass, and its end was confirmed before the command began", p)
	}
	if p.pass != nil {
		return
	}
	p.pass, p.passedAt = c, o.Elapsed()
	if len(t.first) > 0 && !o.loose[t.name] {
		o.revoked(t, p, done)
	}
}

// revoked follows a command that has ended all phones but one, which may be nil.
func (o *office) revoked(t *task, but *phone, done bool) {
	for _, p := range o.phones {
		if p.name() != t.name || p == but || p.pass == nil || p.thiefs || p.passedAt > t.began {
			continue
		}
		if but != nil && !but.replacing && !p.targeted && o.binds(done) && o.liar == nil {
			o.Failf("%s gets a pass without --replace, though %s has the name", but, p)
		}
		if but == nil || o.liar == nil {
			p.stored.set(o.Elapsed())
		}
		if done && (but == nil || o.liar == nil) {
			p.out.set(o.Elapsed())
		}
	}
	if o.binds(done) {
		o.killInvitations(t)
	}
}

func (o *office) killInvitations(t *task) {
	for _, i := range o.invitations {
		if i.Name == t.name && i.at <= t.began {
			i.dead.set(o.Elapsed())
		}
	}
}

func (o *office) invited(made *invite.Invitation, by *Desk, replaces bool) {
	for _, i := range o.invitations {
		if i.Secret == made.Secret {
			if i.dead != 0 && !o.together {
				o.Failf("a dead invitation for %s is handed out again", made.Name)
			}
			return
		}
	}
	o.invitations = append(o.invitations, &invitation{Invitation: made, by: by, at: o.Elapsed(), replaces: replaces})
}

func (o *office) redeemed(t *task, i *invitation, p *phone, c *card.Card) {
	first := p.pass == nil && !o.hasCard(p, t)
	switch {
	case first && i.deadBy(t.began):
		o.Failf("a dead invitation enrols %s", p)
	case first && i.usedBy != nil && o.liar == nil:
		o.Failf("one invitation enrols %s and %s", i.usedBy, p)
	case first:
		i.usedBy = p
	}
	o.passed(t, p, c, false)
}

// hasCard reports whether another command than t gave a relay a card for the phone.
func (o *office) hasCard(p *phone, t *task) bool {
	return slices.ContainsFunc(o.shown, func(c *card.Card) bool { return c.Key == p.Key && !slices.Contains(t.first, c) })
}

// disowned follows a roster that replaces every enroller.
func (o *office) disowned() {
	for _, p := range o.phones {
		if p.thiefs {
			p.stored.set(o.Elapsed())
		}
	}
}

// rightful is the phone that must work, if there is one.
func (o *office) rightful(name string) *phone {
	var found *phone
	for _, p := range o.phones {
		if p.name() != name || p.pass == nil || p.targeted || p.thiefs || o.loose[name] {
			continue
		}
		if found != nil {
			o.Failf("%s and %s both have a pass, and nobody asked to replace either", found, p)
		}
		found = p
	}
	return found
}

func (o *office) owners(name string) []*Relay {
	r := o.Bundle.Roster
	return slices.DeleteFunc(o.Cell(r.Cells[r.Home(name)].Name), func(owner *Relay) bool { return owner == o.liar || !owner.Up() })
}

// refuse checks that no honest owner serves some phones.
func (o *office) refuse(which func(*phone) bool) {
	var checks []*Job
	for _, p := range o.phones {
		for _, r := range o.owners(p.name()) {
			if p.pass != nil && which(p) {
				checks = append(checks, o.servingCheck(r, p.pass, func() { o.Failf("%s serves %s, whose end was confirmed", r, p) }))
			}
		}
	}
	o.Finish(checks...)
}

func (o *office) checkEnds() { o.refuse(func(p *phone) bool { return p.out != 0 && !p.silent }) }

// checkInTheEnd mends the network, has each desk finish its work, and switches every phone on.
func (o *office) checkInTheEnd() {
	o.mend()
	for _, d := range o.activeDesks() {
		o.Finish(o.republish(d).Job)
	}
	o.Finish(o.adopt(choose(o, o.activeDesks()...), nil, holder.Trust{}, new([]desk.Conflict)).Job)
	o.checkWipes()
	o.checkPeople()
	o.replay(o.Seated()...)
	o.Run(time.Second)
	shutOut := func(p *phone) bool { return p.out != 0 || p.stored != 0 && (o.liar == nil || p.thiefs) }
	o.refuse(shutOut)
	for _, name := range o.names {
		for _, r := range o.owners(name) {
			if p := o.rightful(name); p != nil && !o.Serves(r, p.pass) {
				o.Failf("%s does not serve %s, which nobody has touched", r, p)
			}
		}
	}

	// Only now, since a phone's own link would displace the one that asks in its name.
	for _, p := range o.phones {
		if p.pass != nil && (shutOut(p) || p == o.rightful(p.name())) {
			p.Card = p.pass
			p.Start()
		}
	}
	for _, name := range o.names {
		p := o.rightful(name)
		if p == nil {
			continue
		}
		o.sender.Send(p.Device, 100)
		o.Await(p.String()+" to have all its name's mail", 3*time.Minute, func() bool {
			sent := slices.DeleteFunc(slices.Clone(o.Messages), func(m *Message) bool { return m.To != name })
			return len(p.Endpoint.Inbox(0, len(sent)+1)) == len(sent)
		})
	}
	o.Run(time.Second)
	for _, p := range o.phones {
		if p.Up() && shutOut(p) && len(p.Endpoint.Inbox(0, 1)) > 0 {
			o.Failf("%s has read mail after its end", p)
		}
	}
}
