package desk

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// An Invited is the ledger's record of an invitation. The secret is derived from the salt and the
// enroller's key, so a copy of the ledger lets nobody in.
type Invited struct {
	Name      string
	Expires   time.Time
	Used      time.Time // zero if it has not been
	Withdrawn bool
	Web       bool // it is for the web app

	further, duty bool // the role that it gives
	overtaken     bool // something has been signed for its name since, at some desk
	enrolled      bool // this ledger has given the name to a request since
	passOwed      bool // it is spent on a device that the desk could not yet answer
	maybeUsed     bool // its enroller's key has, with another ledger, which may have been for this invitation; not stored
	dated         bool // false for one that the first release made, which has only replaces
	made          holder.Moment
	salt          [16]byte
	replaces      wire.KeyID // the device that it may replace; zero for none
	usedBy        wire.KeyID
}

// Code lists the record's fields.
func (i *Invited) Code(c *wire.Coder) {
	c.Name(&i.Name)
	c.Time(&i.Expires)
	c.Time(&i.Used)
	c.Flags(&i.Withdrawn, &i.overtaken, &i.dated, &i.enrolled, &i.passOwed, &i.Web, &i.further, &i.duty)
	c.Fixed(i.salt[:])
	c.Fixed(i.replaces[:])
	c.Fixed(i.usedBy[:])
	if i.dated {
		codeMoment(c, &i.made)
	}
}

// State is unfinished, used, maybe used, withdrawn, expired or open, as far as this desk has heard.
func (i *Invited) State(now time.Time) string {
	switch {
	case i.unfinished():
		return "unfinished"
	case !i.Used.IsZero():
		return "used"
	case i.maybeUsed:
		return "maybe used"
	case i.Withdrawn || i.overtaken:
		return "withdrawn"
	case !now.Before(i.Expires):
		return "expired"
	}
	return "open"
}

func (i *Invited) role() card.Role {
	if i.further {
		return holder.Further(i.duty)
	}
	return card.Role{Duty: i.duty}
}

func (i *Invited) unfinished() bool { return i.passOwed && !i.Withdrawn && !i.enrolled }

// follow notes whether the name has moved on since the invitation was made.
func (i *Invited) follow(n *holder.Name) {
	if i.dated {
		i.overtaken = i.overtaken || !n.Admits(i.made)
	} else {
		i.overtaken = i.overtaken || !n.AdmitsUndated(i.replaces)
	}
}

// mayHaveEarned reports whether a copy of the desk may have signed a card for this invitation. No other enroller can redeem it.
func (i *Invited) mayHaveEarned(c *card.Card, enroller []byte) bool {
	isLater := c.Serial > i.made.Serial && c.KeyID() != i.replaces
	return i.overtaken && !i.enrolled && isLater && c.HasKey() && !c.Revoked && bytes.HasPrefix(enroller, c.Enroller[:])
}

// isToReplace reports whether a key had the name when the invitation was made. Granting it would end no copy of that key.
func (i *Invited) isToReplace(n *holder.Name, id wire.KeyID) bool {
	if !i.dated {
		return id == i.replaces
	}
	return n.Holds(id) && n.Holder.Serial <= i.made.Serial
}

func (l *ledger) invitation(name string) *Invited {
	record := new(Invited)
	if !l.decode(invitationPrefix+name, record) {
		return nil
	}
	return record
}

func (l *ledger) putInvitation(record *Invited) {
	l.set(invitationPrefix+record.Name, wire.Marshal(nil, record))
}

// withdrawInvitation reports whether the name has one.
func (l *ledger) withdrawInvitation(name string) bool {
	record := l.invitation(name)
	if record != nil {
		record.Withdrawn = true
		l.putInvitation(record)
	}
	return record != nil
}

// noteEnrolled follows a card that was signed for a request, and not for the name's invitation.
func (l *ledger) noteEnrolled(name string) {
	if record := l.invitation(name); record != nil {
		record.enrolled = true
		l.putInvitation(record)
	}
}

func idKey(id invite.ID) string { return idPrefix + string(id[:]) }

func (d *Desk) secret(record *Invited) invite.Secret {
	purpose := "driftwood invitation secret 1"
	if record.Web {
		purpose = "driftwood web invitation secret 1" // so 4.0.0, which would leave no mark, cannot redeem it
	}
	if record.further || record.duty {
		purpose += ", with a role" // nor one that it would give none
	}
	sum := d.derive(purpose, record.salt[:])
	return invite.Secret(sum[:])
}

// derive makes a secret that only this enroller's key can make again.
func (d *Desk) derive(purpose string, from []byte) [sha256.Size]byte {
	mac := hmac.New(sha256.New, d.key.Seed())
	mac.Write(append([]byte(purpose+"\x00"), from...))
	return [sha256.Size]byte(mac.Sum(nil))
}

// Taken lists the names of a staff list that have or had a device, or were revoked.
type Taken struct {
	Working []string // an invitation would cut their devices off
	Revoked []string // an invitation would let them back in
	Barred  []string // they were revoked before they joined, and an invitation would let them in after all
	Left    []string // sync has seen them leave, so they get none in any case
	Joining []string // their invitations are unfinished, and still work for the devices that began
}

// Invite returns an invitation for each name. If some are taken, it asks replace whether to invite
// those too, and otherwise returns nil for them. An invitation that is still open or unfinished keeps its secret,
// so a list can be run twice.
func (d *Desk) Invite(ctx context.Context, b *roster.Bundle, names []string, life time.Duration, replace func(Taken) (bool, error)) ([]*invite.Invitation, error) {
	return d.InviteWith(ctx, b, names, Offer{Life: life}, replace)
}

// An Offer is what the invitations of one list have in common.
type Offer struct {
	Life   time.Duration
	Web    bool                      // each is a link to the roster's site
	Usable func(address string) bool // whether they may name a relay's address; nil for all

	role   card.Role
	bearer string // the dispatcher for whom a seat's invitation is
}

// InviteWith is Invite with more terms.
func (d *Desk) InviteWith(ctx context.Context, b *roster.Bundle, names []string, o Offer, replace func(Taken) (bool, error)) ([]*invite.Invitation, error) {
	if err := o.checkWeb(b.Roster); err != nil {
		return nil, err
	}
	c, err := d.read(ctx, b, names)
	if err != nil {
		return nil, err
	}
	if err := c.unread(); err != nil {
		return nil, fmt.Errorf("%w\nOnly the relays know who has a name, so try again when they answer", err)
	}
	// The operator is asked outside any transaction, and the invitations are for what she was shown.
	var taken Taken
	views, joining := make(map[string]*holder.Name), make(map[string]*Invited)
	isTaken, hasLeft := make(map[string]bool), make(map[string]bool)
	err = c.transact(func(l *ledger) error {
		for _, name := range names {
			n := c.entries[name].read(c.roster)
			views[name], isTaken[name], hasLeft[name] = n, n.Taken() || n.Serial > 0 && !n.MayBeInvited(), l.hasLeft(name)
			if record := l.invitation(name); hasLeft[name] {
				taken.Left = append(taken.Left, name)
			} else if record != nil && record.unfinished() && n.Holds(record.usedBy) {
				taken.Joining, joining[name] = append(taken.Joining, name), record
			} else if n.Holder != nil || !n.Given() && n.Void.Holder != nil {
				taken.Working = append(taken.Working, name)
			} else if n.Taken() {
				taken.Revoked = append(taken.Revoked, name)
			} else if isTaken[name] {
				taken.Barred = append(taken.Barred, name)
			}
		}
		return nil
	})
	replacing := false
	if err == nil && len(slices.Concat(taken.Working, taken.Revoked, taken.Barred, taken.Left, taken.Joining)) > 0 {
		replacing, err = replace(taken)
	}
	if err != nil {
		return nil, err
	}
	isInvited := func(name string) bool { return !hasLeft[name] && (replacing || !isTaken[name]) }
	err = c.transact(func(*ledger) error {
		var wrong problems
		var notices []*card.Card
		for _, name := range c.names {
			if !isInvited(name) {
				continue
			}
			if err := cmp.Or(checkRole(name, views[name], o.role), c.checkWiped(c.entries[name])); err != nil {
				wrong.add(name, err)
			} else if notice := views[name].NoticeAs(o.role); notice != nil {
				notices = append(notices, notice)
			}
			if o.Web && views[name].BridgesOnly() {
				wrong.add(name, ErrOnlyBridges)
			} else if o.Web {
				notices = append(notices, views[name].MarkWebInvitation()...)
			}
		}
		c.signAll(notices)
		return wrong.err()
	})
	if err != nil {
		return nil, err
	}
	// An invitation dies when its name's serial rises. A later revocation can outbid the serial
	// that was read here only if the owners have it.
	c.names = slices.DeleteFunc(c.names, func(name string) bool {
		e, cell := c.entries[name], c.roster.Home(name)
		return !e.unconfirmed && c.last.showing(cell, views[name].Records()) == allSeats || len(e.records) == 0
	})
	if err := c.finish(nil); err != nil {
		return nil, err
	}
	if err := Failures(c.outcomes(c.names)); err != nil {
		return nil, err
	}
	invitations, fingerprint := make([]*invite.Invitation, len(names)), b.Fingerprint()
	return invitations, transact(d.folder, b, func(l *ledger) error {
		for i, name := range names {
			record := joining[name]
			if isInvited(name) {
				record = d.invite(l, name, views[name], o)
			}
			if record != nil {
				invitations[i] = &invite.Invitation{Name: name, Secret: d.secret(record), Fingerprint: fingerprint,
					Expires: record.Expires, Addresses: someAddresses(b.Roster, name, o.Usable), Web: record.Web,
					BridgesOnly: !record.Web && views[name].BridgesOnly()}
				if record.Web {
					invitations[i].Site = b.Roster.Web.Site
				}
			}
		}
		return nil
	})
}

func (d *Desk) invite(l *ledger, name string, n *holder.Name, o Offer) *Invited {
	record, now := l.invitation(name), d.Now()
	if record != nil {
		record.follow(n)
	}
	if record == nil || record.State(now) != "open" || record.Web != o.Web || record.role() != o.role {
		record = &Invited{Name: name, Web: o.Web, further: o.role.IsSlot(), duty: o.role.Duty}
		rand.Read(record.salt[:])
	}
	record.dated, record.made = true, n.Moment()
	if expires := now.Add(o.Life).UTC().Truncate(time.Second); expires.After(record.Expires) {
		record.Expires = expires
	}
	if o.bearer != "" {
		l.set(seatPrefix+name, append(record.salt[:], o.bearer...))
	}
	l.putInvitation(record)
	l.set(idKey(d.secret(record).ID()), append(record.salt[:], name...))
	return record
}

// someAddresses picks relays of as many cells as it can, so that no burn or seized cell strands
// an invitation, and different ones for each name, so that a lost one reveals few.
func someAddresses(r *roster.Roster, name string, usable func(address string) bool) (addresses []string) {
	sum := sha256.Sum256([]byte(name))
	cells := len(r.Cells)
	start := int(binary.BigEndian.Uint32(sum[:]) % uint32(3*cells))
	for n := 0; n < 3*cells && len(addresses) < invite.MaxAddresses; n++ {
		i := (start + n) % (3 * cells)
		own := slices.Clone(r.Cells[i%cells].Relays[i/cells].Addresses)
		if own = slices.DeleteFunc(own, func(address string) bool { return usable != nil && !usable(address) }); len(own) > 0 {
			addresses = append(addresses, own[n%len(own)])
		}
	}
	return addresses
}

// Invitations returns the latest invitation of each name in the desk's ledger.
func Invitations(folder Folder, b *roster.Bundle) (records []*Invited, err error) {
	err = inspect(folder, b, func(l *ledger) error {
		left, own := l.enrollerHasLeft(), l.get(enrollerKey)
		for _, name := range l.names(invitationPrefix) {
			if record := l.invitation(name); record != nil {
				e := l.entry(name)
				record.follow(e.read(b.Roster))
				record.maybeUsed = slices.ContainsFunc(e.records, func(c *card.Card) bool { return record.mayHaveEarned(c, own) })
				record.overtaken = record.overtaken || left
				records = append(records, record)
			}
		}
		return nil
	})
	return records, err
}

// enrollerHasLeft reports whether the desk is retired or dropped, and so can redeem nothing.
func (l *ledger) enrollerHasLeft() bool {
	var key roster.Key
	if copy(key[:], l.get(enrollerKey)) == 0 || slices.Contains(l.roster.Enrollers, key) {
		return false
	}
	return slices.Contains(l.roster.RetiredEnrollers, key) || slices.Contains(l.roster.FormerEnrollers, key.Start())
}

// Superseded says which of some invitations this desk made, and has since replaced with another for the same name.
func (d *Desk) Superseded(b *roster.Bundle, ids []invite.ID) (map[invite.ID]bool, error) {
	superseded := make(map[invite.ID]bool)
	return superseded, inspect(d.folder, b, func(l *ledger) error {
		for _, id := range ids {
			if issued := l.issued(id); issued != nil {
				latest := l.invitation(issued.Name)
				superseded[id] = latest != nil && latest.salt != issued.salt
			}
		}
		return nil
	})
}
