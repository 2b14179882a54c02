package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tideline.example/driftwood/internal/operator/bridges"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/roster"
)

// A passDealer puts deals into passes, so that a new phone has its bridges and its mode from the start. A phone calls
// the relays as soon as it joins, so someone who may use only bridges gets no pass without a deal.
type passDealer struct {
	*enroller
	direct bool            // the operator says that these phones may call relays directly
	ledger *bridges.Ledger // kept from one check to the next, until there is a deal or a refusal

	gatesErr     error // as of gatesAskedAt
	gatesAskedAt time.Time
	caughtUp     bool // with the gates, at some time in this run
}

// checkGates asks them once for a whole list of names, since a silent one takes long.
func (d *passDealer) checkGates() error {
	const answerKeeps = 10 * time.Second
	if time.Since(d.gatesAskedAt) > answerKeeps {
		d.gatesErr = d.witnesses().Preview(context.Background(), d.ledger)
		if d.gatesErr == nil && !d.ledger.CanDeal() {
			d.gatesErr = errNoBridges
		}
		d.gatesAskedAt = time.Now()
	}
	return d.gatesErr
}

// read asks the gates the first time, since only they can show that the ledger lacks someone's deal.
func (d *passDealer) read() (*bridges.Ledger, error) {
	if d.caughtUp {
		return d.bridges.Read()
	}
	d.caughtUp = true
	return d.witnesses().Read(context.Background())
}

var errNoBridges = errors.New("this name was dealt with --only, and this desk has no bridges for its pass")

// check is for desk.Desk.CheckPass.
func (d *passDealer) check(b *roster.Bundle, name string, only bool) (err error) {
	if d.direct {
		return nil
	}
	if d.ledger == nil {
		d.ledger, err = d.bridges.Read()
	}
	switch {
	case err != nil:
		err = fmt.Errorf("it is not known whether this name may use only bridges: %w", err)
	case !only && !d.ledger.Only(name):
		return nil
	case d.ledger.CanDeal():
		return errors.Join(d.checkMayDeal(b), d.checkGates())
	default:
		err = errNoBridges
	}
	d.ledger = nil
	return fmt.Errorf("%w. Use the desk that deals, or run driftwood-ops bridges import. If the phone may call relays directly, use enrol --direct", err)
}

// deal returns, by name, a bridge link for each new phone whose owner has had a deal. A failure holds up only the passes that need one.
func (d *passDealer) deal(b *roster.Bundle, cards []*card.Card) map[string]desk.Postscript {
	d.ledger = nil
	var names []string
	for _, c := range cards {
		names = append(names, c.Name)
	}
	postscripts, known := make(map[string]desk.Postscript), orEmpty(d.read())
	only, unknown := d.BridgesOnly(b, names)
	var wishes []bridges.Wish
	for _, c := range cards {
		mode := !d.direct && (only[c.Name] || known.Only(c.Name))
		if unknown != nil {
			postscripts[c.Name] = desk.Postscript{Err: unknown}
		} else if mode || known.People[c.Name].Latest() != nil {
			wishes = append(wishes, bridges.Wish{Recipient: desk.Recipient{Name: c.Name, Card: c}, Only: &mode, Joining: true})
		} else if known.Gap.Open {
			cli.Remarkf("Warning: the new phone of %s has no bridges, and this desk's ledger may lack her deal. %s.", c.Name, closeGapAdvice)
		}
	}
	if wishes == nil {
		return postscripts
	}
	ledger, failure := d.witnesses().Update(context.Background(), func(l *bridges.Ledger) error {
		if err := d.checkMayDeal(b); err != nil {
			return err
		}
		_, err := l.Deal(wishes, roster.KeyOf(d.client.Key), time.Now())
		return err
	})
	for _, w := range wishes {
		p := desk.Postscript{Err: failure}
		if failure == nil {
			p.Text, p.Err = ledger.Link(b.Roster.Network, d.client.Key, w.Recipient)
		}
		if p.Err != nil && !*w.Only {
			cli.Remarkf("Warning: the new phone of %s has no bridges until you run driftwood-ops bridges deal: %v.", w.Name, p.Err)
			continue
		}
		postscripts[w.Name] = p
	}
	return postscripts
}
