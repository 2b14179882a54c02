package desk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A person is revoked, or her invitations are withdrawn, only once a read after the last write finds nothing of hers left.
// A desk that adds a device writes first too, and then reads her again. So of two that race, one sees the other.

// ErrOthersLeft reports a person whose own name is dealt with, and not all her others.
var ErrOthersLeft = errors.New("that name is dealt with, but another device or invitation of its person may STILL WORK")

// RevokePeople is Revoke for every name of some people. It looks for their other names only afterwards, so that no other cell
// delays the first. Each name that it revokes has an outcome, and a person's has an error while anything of hers may be left.
func (d *Desk) RevokePeople(ctx context.Context, b *roster.Bundle, names []string, wipe bool) ([]Outcome, error) {
	outcomes, err := d.revoke(ctx, b, names, wipe, func(l *ledger) {
		for _, name := range names {
			l.putOrder(name, order{at: d.Now(), wipe: wipe})
		}
	})
	if err != nil {
		return nil, err
	}
	isOwed := func(device Device) bool { return device.unsettled || wipe && device.isUnwiped() }
	isOpen := func(device Device) bool { return device.Works || device.Invited }
	outcomes = d.sweep(ctx, b, outcomes, isOpen, isOwed, func(left []string) ([]Outcome, error) { return d.Revoke(ctx, b, left, wipe) })
	// An order that stays by a failed write only makes republish look again.
	_ = transact(d.folder, b, func(l *ledger) error {
		for _, o := range outcomes {
			if o.swept {
				l.closeOrder(o.Name, wipe)
			}
		}
		return nil
	})
	return outcomes, nil
}

// WithdrawPeople is Withdraw for every name of some people.
func (d *Desk) WithdrawPeople(ctx context.Context, b *roster.Bundle, names []string) ([]Outcome, error) {
	outcomes, err := d.Withdraw(ctx, b, names)
	if err != nil {
		return nil, err
	}
	isOpen := func(device Device) bool { return device.Invited && device.silence == nil }
	isOwed := func(device Device) bool { return device.unsettled && !device.Works && device.silence == nil }
	return d.sweep(ctx, b, outcomes, isOpen, isOwed, func(left []string) ([]Outcome, error) { return d.Withdraw(ctx, b, left) }), nil
}

// sweep takes the outcomes of ending some people's own names. It ends each name of theirs that is open, again if need be,
// and once each that is owed.
func (d *Desk) sweep(ctx context.Context, b *roster.Bundle, outcomes []Outcome, isOpen, isOwed func(Device) bool, end func([]string) ([]Outcome, error)) []Outcome {
	var pending []string
	places := make(map[string]int)
	for i, o := range outcomes {
		pending, places[o.Name] = append(pending, o.Name), i
	}
	failure := errOutrun
	for round := 0; round < mostRounds && len(pending) > 0; round++ {
		people, err := d.People(ctx, b, pending)
		if err != nil {
			failure = err
			break
		}
		var left []string
		pending = nil
		for _, p := range people {
			hers := namesOf(p.Devices, func(device Device) bool {
				at, isTried := places[device.Name]
				return isOpen(device) && (!isTried || outcomes[at].Err == nil) || isOwed(device) && !isTried
			})
			if hers != nil {
				left, pending = append(left, hers...), append(pending, p.Name)
				continue
			}
			doubt := p.Err
			for _, device := range p.Devices[1:] {
				if at, isTried := places[device.Name]; isTried && outcomes[at].Err != nil {
					doubt = cmp.Or(doubt, fmt.Errorf("see %s", device.Name))
				}
			}
			own := &outcomes[places[p.Name]]
			own.swept, own.Beside = doubt == nil && (own.Err == nil || errors.Is(own.Err, ErrServed)), p.Working()
			own.doubtOthers(doubt)
		}
		if left == nil {
			break
		}
		ended, err := end(left)
		if err != nil {
			failure = err
			break
		}
		for _, o := range ended {
			if at, isTried := places[o.Name]; isTried {
				outcomes[at] = o
			} else {
				outcomes, places[o.Name] = append(outcomes, o), len(outcomes)
			}
		}
	}
	for _, name := range pending {
		outcomes[places[name]].doubtOthers(failure)
	}
	return outcomes
}

func (o *Outcome) doubtOthers(cause error) {
	if cause != nil && o.Err == nil {
		o.Err, o.Revoked = fmt.Errorf("%w: %w", ErrOthersLeft, cause), false
	}
}

// An order is the revocation of a whole person that the desk owes. Her names have notes of their own once they are known.
type order struct {
	at     time.Time
	wipe   bool
	spared []string // by the operator's word
}

func (o *order) Code(c *wire.Coder) {
	c.Time(&o.at)
	c.Flags(&o.wipe)
	wire.List(c, &o.spared, math.MaxInt32, func(name *string, c *wire.Coder) { c.Name(name) })
}

func (l *ledger) order(name string) (o order, found bool) {
	found = l.decode(orderPrefix+name, &o)
	return o, found
}

// putOrder keeps open the order to wipe of the one that it replaces.
func (l *ledger) putOrder(name string, o order) {
	earlier, _ := l.order(name)
	o.wipe = o.wipe || earlier.wipe
	l.set(orderPrefix+name, wire.Marshal(nil, &o))
}

func (l *ledger) closeOrder(name string, wiped bool) {
	if o, _ := l.order(name); wiped || !o.wipe {
		l.set(orderPrefix+name, nil)
	}
}

// followOrders reads the people whom the desk owes a revocation. It gives a note to each name of theirs that needs one, and reports
// whether it did. Otherwise it closes the orders that are done, and says by person why the others are not.
func (d *Desk) followOrders(ctx context.Context, b *roster.Bundle, keep []string) (open map[string]error, noted bool, err error) {
	var names []string
	err = inspect(d.folder, b, func(l *ledger) error {
		names = l.names(orderPrefix)
		return nil
	})
	if err != nil || len(names) == 0 {
		return nil, false, err
	}
	people, err := d.People(ctx, b, names)
	if err != nil {
		return nil, false, err
	}
	open = make(map[string]error)
	err = transact(d.folder, b, func(l *ledger) error {
		for _, p := range people {
			o, found := l.order(p.Name)
			if !found {
				continue
			}
			o.spared = slices.Concat(o.spared, namesOf(p.Devices, func(device Device) bool { return slices.Contains(keep, device.Name) }))
			doubt := p.Err
			for i, device := range p.Devices {
				e := l.entry(device.Name)
				isLeft := device.Works || device.Invited || o.wipe && device.isUnwiped()
				if i > 0 && isLeft && e.note == nil && !slices.Contains(o.spared, device.Name) {
					e.setNote(o.noteFor(device))
					l.putEntry(e)
					noted = true
				}
				if e.note != nil {
					doubt = cmp.Or(doubt, fmt.Errorf("see %s", device.Name))
				}
			}
			if l.putOrder(p.Name, o); doubt == nil {
				l.closeOrder(p.Name, true)
			} else {
				open[p.Name] = doubt
			}
		}
		return nil
	})
	return open, noted, err
}

// noteFor covers a device only if it joined before the order. A later one may be the replacement, and only the operator can
// tell. She also has to confirm a wipe, which cannot be undone, since another desk's clock has dated the card.
func (o order) noteFor(device Device) note {
	n := note{at: o.at, serial: device.view.Serial, earlierWipe: o.wipe}
	for _, record := range slices.Concat(device.view.Records(), device.view.Void.Records()) {
		if role := record.Terms().Role; record.HasKey() && role.IsSlot() && role.JoinedMs/1000 <= o.at.Unix() && !slices.Contains(n.keys, record.KeyID()) {
			n.keys = append(n.keys, record.KeyID())
		}
	}
	return n
}
