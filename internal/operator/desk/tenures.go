package desk

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A tenure says that a duty address's device is some dispatcher's. It is a mark on her own name, so whichever desk
// revokes her finds it.
type tenure struct {
	seat string
	key  wire.KeyID    // the device's, or zero for whichever uses the invitation
	made holder.Moment // that invitation's
}

var tenureKind = wire.KeyID([]byte("on-duty."))

func (t *tenure) Code(c *wire.Coder) { c.Name(&t.seat); c.Fixed(t.key[:]); codeMoment(c, &t.made) }

// tenuresIn lists those among a person's records.
func tenuresIn(records []*card.Card) (tenures []tenure) {
	for _, record := range records {
		if t := (tenure{}); readMark(record, tenureKind, &t) && !slices.Contains(tenures, t) {
			tenures = append(tenures, t)
		}
	}
	return tenures
}

// device is the key that the tenure is about, if the seat's records show one.
func (t tenure) device(seat *holder.View) (id wire.KeyID, found bool) {
	if t.key != (wire.KeyID{}) {
		return t.key, true
	}
	var next *card.Card
	for _, record := range seat.Records() {
		terms := record.Terms()
		if terms.Invites == holder.After(t.made.Serial) && terms.Withdrawal > t.made.Withdrawal {
			return id, false // the invitation was withdrawn, and another was made
		}
		if record.Serial > t.made.Serial && (next == nil || record.Serial < next.Serial || record.Serial == next.Serial && seat.Holds(record.KeyID())) {
			next = record
		}
	}
	if next == nil || !next.HasKey() {
		return id, false
	}
	return next.KeyID(), true
}

// lasts reports whether the seat's present device, or its open invitation, is the one that the tenure is about.
func (t tenure) lasts(seat *holder.Name) bool {
	if id, found := t.device(&seat.View); found {
		return slices.Contains(seat.Live(), id)
	}
	return seat.Admits(t.made) && seat.MayBeInvited()
}

// isLast reports whether the seat has had no other device or invitation since.
func (t tenure) isLast(seat *holder.Name) bool {
	id, found := t.device(&seat.View)
	records := seat.Records()
	last := slices.IndexFunc(records, (*card.Card).HasKey)
	return t.lasts(seat) || found && last >= 0 && records[last].KeyID() == id && !seat.MayBeInvited()
}

// awaitsAdoption returns a void tenure as it will be if the seat's device is adopted. Once a seat has a device, only a tenure
// that counts says whose that is.
func (t tenure) awaitsAdoption(seat *holder.Name) (tied tenure, awaits bool) {
	id, found := t.device(&seat.Void)
	return tenure{seat: t.seat, key: id}, found && seat.Holder == nil
}

// invitedFor is the dispatcher for whom a seat's invitation was made, or "".
func (l *ledger) invitedFor(record *Invited) string {
	if person, isLatest := bytes.CutPrefix(l.get(seatPrefix+record.Name), record.salt[:]); isLatest {
		return string(person)
	}
	return ""
}

// unmarkedTenures returns, by person, those of this desk's invitations that the relays may lack. Release 5.0.0 marked none.
func (l *ledger) unmarkedTenures() map[string][]tenure {
	tenures := make(map[string][]tenure)
	for _, seat := range l.names(seatPrefix) {
		record := l.invitation(seat)
		if record == nil || l.invitedFor(record) == "" {
			continue
		}
		e := l.entry(l.invitedFor(record))
		isIt := func(t tenure) bool { return t.seat == seat && t.made == record.made }
		if e.unconfirmed || !slices.ContainsFunc(tenuresIn(e.read(l.roster).Records()), isIt) {
			tenures[e.name] = append(tenures[e.name], tenure{seat, record.usedBy, record.made})
		}
	}
	return tenures
}

// markTenures leaves those that some people's names lack with their owners.
func (d *Desk) markTenures(ctx context.Context, b *roster.Bundle, tenures map[string][]tenure) error {
	return d.signFor(ctx, b, slices.Collect(maps.Keys(tenures)), func(c *command, _ *ledger, e *entry) (drafts []*card.Card) {
		marked := tenuresIn(e.read(c.roster).Records())
		for _, t := range tenures[e.name] {
			if !slices.Contains(marked, t) {
				drafts = append(drafts, draftMark(e.name, tenureKind, &t))
			}
		}
		return drafts
	})
}

// ShareSeats tells every other desk whose the duty devices are that this one has invited, for some people or else for all.
// Once that is done it asks no relay.
func (d *Desk) ShareSeats(ctx context.Context, b *roster.Bundle, people ...string) error {
	var tenures map[string][]tenure
	err := inspect(d.folder, b, func(l *ledger) error {
		tenures = l.unmarkedTenures()
		return nil
	})
	if err != nil {
		return err
	}
	maps.DeleteFunc(tenures, func(person string, _ []tenure) bool { return people != nil && !slices.Contains(people, person) })
	return d.markTenures(ctx, b, tenures)
}

// lastingTenures ties some to their devices' keys, since a name's serials start again after a disowning. It leaves out
// those that are over, and those that the relays still have.
func (l *ledger) lastingTenures(theirs map[string][]tenure) map[string][]tenure {
	lasting := make(map[string][]tenure)
	for person, tenures := range theirs {
		marked := tenuresIn(l.entry(person).read(l.roster).Records())
		for _, t := range tenures {
			seat := l.entry(t.seat).read(l.roster)
			then := &seat.View
			if seat.Void.Known() {
				then = &seat.Void
			}
			id, found := t.device(then)
			tied := tenure{seat: t.seat, key: id}
			if found && !seat.Gone(id) && !slices.Contains(marked, t) && !slices.Contains(marked, tied) && !slices.Contains(lasting[person], tied) {
				lasting[person] = append(lasting[person], tied)
			}
		}
	}
	return lasting
}

// unclaimed keeps those of a disowned enroller's tenures whose devices are nobody else's. One that is a thief's can at worst
// have such a device revoked with the wrong person, and without the true ones a leaver would keep hers.
func (l *ledger) unclaimed(void, counting map[string][]tenure) map[string][]tenure {
	claimed := make(map[string]bool)
	for _, t := range slices.Concat(slices.Collect(maps.Values(counting))...) {
		claimed[t.seat] = claimed[t.seat] || t.lasts(l.entry(t.seat).read(l.roster))
	}
	for person, tenures := range void {
		if void[person] = slices.DeleteFunc(tenures, func(t tenure) bool { return claimed[t.seat] }); len(void[person]) == 0 {
			delete(void, person)
		}
	}
	return void
}
