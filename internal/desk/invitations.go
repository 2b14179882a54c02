package desk

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"tideline.example/driftwood/internal/card"
	"tideline.example/driftwood/internal/invite"
	"tideline.example/driftwood/internal/kv"
	"tideline.example/driftwood/internal/wire"
	"tideline.example/driftwood/roster"
)

// An Invited is the ledger's record of an invitation. The secret is derived from the salt and the
// enroller's key, so a copy of the ledger lets nobody in.
type Invited struct {
	Name      string
	Expires   time.Time
	Used      time.Time // zero if it has not been
	Withdrawn bool

	salt     [16]byte
	replaces wire.KeyID // the device that it may replace; zero for none
	usedBy   wire.KeyID
}

// Code lists the record's fields.
func (i *Invited) Code(c *wire.Coder) {
	c.Name(&i.Name)
	c.Time(&i.Expires)
	c.Time(&i.Used)
	c.Flags(&i.Withdrawn)
	c.Fixed(i.salt[:])
	c.Fixed(i.replaces[:])
	c.Fixed(i.usedBy[:])
}

// State is used, withdrawn, expired or open.
func (i *Invited) State(now time.Time) string {
	switch {
	case !i.Used.IsZero():
		return "used"
	case i.Withdrawn:
		return "withdrawn"
	case !now.Before(i.Expires):
		return "expired"
	}
	return "open"
}

func (l *ledger) invitation(name string) *Invited {
	data := l.get(invitationPrefix + name)
	if data == nil {
		return nil
	}
	record := new(Invited)
	if err := wire.Unmarshal(data, record); err != nil {
		l.failure = kv.Damaged(fmt.Errorf("the invitation of %q: %w", name, err))
		return nil
	}
	return record
}

func (l *ledger) putInvitation(record *Invited) {
	l.written[invitationPrefix+record.Name] = wire.Marshal(nil, record)
}

func idKey(id invite.ID) string { return idPrefix + string(id[:]) }

func (d *Desk) secret(record *Invited) invite.Secret {
	mac := hmac.New(sha256.New, d.key.Seed())
	mac.Write(append([]byte("driftwood invitation secret 1\x00"), record.salt[:]...))
	return invite.Secret(mac.Sum(nil))
}

// Invite returns an invitation for each name, or nil for one that has a device, unless replace
// is set. An invitation that is still open keeps its secret, so a list can be run twice.
func (d *Desk) Invite(b *roster.Bundle, names []string, life time.Duration, replace bool) ([]*invite.Invitation, error) {
	invitations, now, fingerprint := make([]*invite.Invitation, len(names)), d.Now(), b.Fingerprint()
	err := d.transact(b, func(l *ledger) error {
		for i, name := range names {
			var replaces wire.KeyID
			if old := l.card(name); old != nil && !replace {
				continue
			} else if old != nil {
				replaces = old.KeyID()
			}
			record := l.invitation(name)
			if record == nil || record.State(now) != "open" || record.replaces != replaces {
				record = &Invited{Name: name, replaces: replaces}
				rand.Read(record.salt[:])
			}
			record.Expires = now.Add(life).UTC().Truncate(time.Second)
			secret := d.secret(record)
			l.putInvitation(record)
			l.written[idKey(secret.ID())] = append(record.salt[:], name...)
			invitations[i] = &invite.Invitation{Name: name, Secret: secret, Fingerprint: fingerprint,
				Expires: record.Expires, Addresses: someAddresses(b.Roster, name)}
		}
		return nil
	})
	return invitations, err
}

// someAddresses picks relays of as many cells as it can, so that no burn or seized cell strands
// an invitation, and different ones for each name, so that a lost one reveals few.
func someAddresses(r *roster.Roster, name string) (addresses []string) {
	sum := sha256.Sum256([]byte(name))
	cells := len(r.Cells)
	start := int(binary.BigEndian.Uint32(sum[:]) % uint32(3*cells))
	for n := range min(invite.MaxAddresses, 3*cells) {
		i := (start + n) % (3 * cells)
		relay := r.Cells[i%cells].Relays[i/cells]
		addresses = append(addresses, relay.Addresses[n%len(relay.Addresses)])
	}
	return addresses
}

// Invitations returns the latest invitation of each name in the desk's ledger.
func Invitations(dir string, b *roster.Bundle) (records []*Invited, err error) {
	err = transact(dir, b, func(l *ledger) error {
		for _, name := range l.names(invitationPrefix) {
			records = append(records, l.invitation(name))
		}
		return nil
	})
	return records, err
}

// A Redemption is what became of a call from someone who knew an invitation's secret.
type Redemption struct {
	Name    string
	Refusal invite.Refusal // Granted if Card is set
	Card    *card.Card
	Again   bool   // the same device had redeemed it before
	Answer  []byte // sealed, for the device
}

// Redeem answers calls, with one write of the ledger. A call that is not about one of this desk's
// invitations, or does not prove its secret, gets nil: it may be another desk's.
func (d *Desk) Redeem(b *roster.Bundle, payloads [][]byte) ([]*Redemption, error) {
	redemptions, seal := make([]*Redemption, len(payloads)), make([]func(invite.Answer) []byte, len(payloads))
	err := d.transact(b, func(l *ledger) error {
		for i, payload := range payloads {
			call, err := invite.ParseCall(payload)
			if err != nil {
				continue
			}
			issued := l.issued(call.ID)
			if issued == nil {
				continue
			}
			secret := d.secret(issued)
			if request, err := call.Open(secret); err == nil {
				redemptions[i] = d.redeem(l, issued, request)
				seal[i] = func(a invite.Answer) []byte { return call.Answer(secret, a) }
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	inParallel(len(redemptions), func(i int) {
		if r := redemptions[i]; r != nil {
			answer := invite.Answer{Refusal: r.Refusal}
			if r.Card != nil {
				answer.Pass = card.Pass{Card: r.Card, Bundle: b}.Bytes()
			}
			r.Answer = seal[i](answer)
		}
	})
	return redemptions, nil
}

// issued finds an invitation by its id. One that a later one has overtaken counts as withdrawn.
func (l *ledger) issued(id invite.ID) *Invited {
	overtaken := Invited{Withdrawn: true}
	entry := l.get(idKey(id))
	if len(entry) <= len(overtaken.salt) {
		return nil
	}
	overtaken.Name = string(entry[copy(overtaken.salt[:], entry):])
	if latest := l.invitation(overtaken.Name); latest != nil && latest.salt == overtaken.salt {
		return latest
	}
	return &overtaken
}

func (d *Desk) redeem(l *ledger, record *Invited, text []byte) *Redemption {
	refuse := func(why invite.Refusal) *Redemption { return &Redemption{Name: record.Name, Refusal: why} }
	request, err := card.ParseRequest(text)
	if err != nil || request.Name != record.Name {
		return refuse(invite.BadRequest)
	}
	now, again := d.Now(), !record.Used.IsZero()
	switch {
	case again && request.KeyID() != record.usedBy:
		return refuse(invite.Used)
	case record.Withdrawn:
		return refuse(invite.Withdrawn)
	case !again && !now.Before(record.Expires):
		return refuse(invite.Expired)
	}
	old := l.card(record.Name)
	c, unsigned, err := d.draft(l, request, !again && old != nil && old.KeyID() == record.replaces)
	if errors.Is(err, ErrOldKeys) {
		return refuse(invite.OldKeys)
	} else if err != nil {
		return refuse(invite.Withdrawn)
	}
	if unsigned {
		d.sign(l, c)
	}
	if !again {
		record.Used, record.usedBy = now, c.KeyID()
		l.putInvitation(record)
	}
	return &Redemption{Name: record.Name, Card: c, Again: again}
}

// Clerk is Redeem in the form that ops.Client.ServeDesk takes. It reports each redemption.
func (d *Desk) Clerk(report func(*Redemption)) func(*roster.Bundle, [][]byte) ([][]byte, []*card.Card, error) {
	return func(b *roster.Bundle, calls [][]byte) (answers [][]byte, cards []*card.Card, err error) {
		redemptions, err := d.Redeem(b, calls)
		answers = make([][]byte, len(redemptions))
		for i, r := range redemptions {
			if r != nil {
				report(r)
				if answers[i] = r.Answer; r.Card != nil {
					cards = append(cards, r.Card)
				}
			}
		}
		return answers, cards, err
	}
}
