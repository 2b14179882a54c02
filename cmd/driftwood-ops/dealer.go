package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/operator/bridges"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/roster"
)

// dealerFlags is for the commands that send deals, or ask after them.
type dealerFlags struct {
	deskFlags
	Through string `placeholder:"DEVICE" help:"The folder of a device on this machine, which driftwood run keeps online. It sends the deals, and cannot read them."`
}

// A dealer is an open desk with its ledger of bridges.
type dealer struct {
	*enroller
	ledger *bridges.Ledger  // as it was last read or written
	device *localapi.Client // nil if none was given

	dealtToAll bool // the last round has logged a deal for each of its names that has a phone or an invitation
}

// openDealer moves into the device's folder, as package share needs. Other paths must be read or made absolute before.
func (f *dealerFlags) openDealer(ctx context.Context) (d *dealer, err error) {
	f.Dir, err = filepath.Abs(f.Dir)
	if err != nil {
		return nil, err
	}
	d = new(dealer)
	d.enroller, err = f.openToSign(ctx)
	if err != nil {
		return nil, err
	}
	d.Own = d.own
	d.ledger, err = d.bridges.Read()
	if err != nil || f.Through == "" {
		return d, err
	}
	if err := os.Chdir(f.Through); err != nil {
		return nil, cli.Usagef("--through takes a device's folder: %v", err)
	}
	d.device = share.Client()
	if online, _ := share.IsOnline(ctx, d.device); !online {
		return nil, fmt.Errorf("no device is running in %s: start it with driftwood run --dir %[1]s, and leave it running until the deals are delivered", f.Through)
	}
	return d, share.CheckRelease(ctx, d.device)
}

// A round is the deals of one command.
type round struct {
	recipients []desk.Recipient
	links      []string
	changed    int            // how many deals are new
	left       []desk.Outcome // the names that got none, with the reason
}

// checkMayDeal refuses what may be a thief's roster, which could give names to his own phones or void their revocations.
func (e *enroller) checkMayDeal(b *roster.Bundle) error {
	if !b.Roster.SameEnrollers(e.own) {
		return fmt.Errorf("roster %d has other enrollers than your own. If your officers signed it, run driftwood-ops status --accept %[1]d", b.Roster.Version)
	}
	return nil
}

// deal finds each name's phone, logs what it is to have, and only then seals that.
func (d *dealer) deal(ctx context.Context, names []string, wish func(*bridges.Wish)) (r *round, err error) {
	if err := d.checkMayDeal(d.bundle); err != nil {
		return nil, err
	}
	// Serials follow the clock, and one from the future would outbid other desks' deals.
	if err := d.client.CheckClock(ctx, d.bundle); err != nil {
		return nil, err
	}
	r = new(round)
	r.recipients, r.left, err = d.Recipients(ctx, d.bundle, names)
	if err != nil {
		return nil, err
	}
	wishes := make([]bridges.Wish, len(r.recipients))
	for i, recipient := range r.recipients {
		wishes[i].Recipient = recipient
		wish(&wishes[i])
	}
	if err := errors.Join(d.shareModes(ctx, wishes), d.keepRevokedToBridges(ctx, r.left, wish)); err != nil {
		return nil, err
	}
	ledger, err := d.witnesses().Update(ctx, func(l *bridges.Ledger) (err error) {
		l.FollowRoot(d.bundle.Head().Generation)
		r.changed, err = l.Deal(wishes, roster.KeyOf(d.client.Key), time.Now())
		return err
	})
	if err != nil {
		return nil, err
	}
	d.ledger = ledger
	remarkOpenInvitations(wishes)
	d.dealtToAll = !slices.ContainsFunc(r.left, func(o desk.Outcome) bool { return !hasNoPhone(o) })
	d.seal(r)
	return r, nil
}

// remarkOpenInvitations is for those that were written before their names were confined, and so would join without a link.
func remarkOpenInvitations(wishes []bridges.Wish) {
	var names []string
	for _, w := range wishes {
		if w.Card == nil && w.Only != nil && *w.Only {
			names = append(names, w.Name)
		}
	}
	if names != nil {
		cli.Remarkf("Warning: an invitation that was written before this calls the relays directly if its link is left out. Run invite again for %s, and hand out only the new one.", desk.Some(names))
	}
}

// devicesOf gives some people's other devices and invitations, each with its person. Unknown names the people who may have more.
func (d *dealer) devicesOf(ctx context.Context, names []string) (owners map[string]string, unknown, err error) {
	people, err := d.People(ctx, d.bundle, names)
	owners = make(map[string]string)
	var doubts []desk.Outcome
	for _, p := range people {
		for _, name := range p.InUse() {
			owners[name] = p.Name
		}
		if p.Err != nil {
			doubts = append(doubts, desk.Outcome{Name: p.Name, Err: fmt.Errorf("a further device of it may have NO deal, so run this again: %w", p.Err)})
		}
	}
	return owners, desk.Failures(doubts), err
}

func hasNoPhone(o desk.Outcome) bool {
	return errors.Is(o.Err, desk.ErrRevoked) || errors.Is(o.Err, desk.ErrNoDevice)
}

// shareModes makes the relays' records and the wishes agree on who may use only bridges. Unless the operator states a mode,
// the word of either the records or the ledger is enough, since this folder may be a backup, or another desk may have dealt.
func (d *dealer) shareModes(ctx context.Context, wishes []bridges.Wish) error {
	var names, only, direct []string
	for _, w := range wishes {
		names = append(names, w.Name)
	}
	recorded, err := d.BridgesOnly(d.bundle, names)
	if err != nil {
		return err
	}
	for i := range wishes {
		w := &wishes[i]
		if w.Only == nil && recorded[w.Name] && !d.ledger.Only(w.Name) {
			w.Only = new(true)
		}
		switch {
		case w.Only == nil && d.ledger.Only(w.Name), w.Only != nil && *w.Only:
			only = append(only, w.Name)
		case recorded[w.Name]:
			direct = append(direct, w.Name)
		}
	}
	return errors.Join(d.SetBridgesOnly(ctx, d.bundle, only, true), d.SetBridgesOnly(ctx, d.bundle, direct, false))
}

// keepRevokedToBridges notes an --only for names that are between two phones, so that the next one's pass has it.
// As in shareModes, the ledger's word is enough.
func (d *dealer) keepRevokedToBridges(ctx context.Context, left []desk.Outcome, wish func(*bridges.Wish)) error {
	var names []string
	for _, o := range left {
		if (errors.Is(o.Err, desk.ErrRevoked) && asksForOnly(wish)) || (hasNoPhone(o) && d.ledger.Only(o.Name)) {
			names = append(names, o.Name)
		}
	}
	return d.SetBridgesOnly(ctx, d.bundle, names, true)
}

func asksForOnly(wish func(*bridges.Wish)) bool {
	var w bridges.Wish
	wish(&w)
	return w.Only != nil && *w.Only
}

func (d *dealer) update(change func(*bridges.Ledger) error) error {
	ledger, err := d.bridges.Update(change)
	if err == nil {
		d.ledger = ledger
	}
	return err
}

// seal leaves out a phone to whose key nothing can be sealed, so that it holds up nobody else.
func (d *dealer) seal(r *round) {
	all := r.recipients
	links, errs := make([]string, len(all)), make([]error, len(all))
	forEach("Sealing deals", len(all), func(i int) error {
		links[i], errs[i] = d.ledger.Link(d.bundle.Roster.Network, d.client.Key, all[i])
		return nil
	})
	r.recipients = nil
	for i, recipient := range all {
		if errs[i] != nil {
			r.left = append(r.left, desk.Outcome{Name: recipient.Name, Err: errs[i]})
		} else {
			r.recipients, r.links = append(r.recipients, recipient), append(r.links, links[i])
		}
	}
}

// send gives the device each deal that is not known to be delivered, and notes how far it has come. The
// device takes a deal once, so a command that was cut off can be run again. It returns the names that still wait.
func (d *dealer) send(ctx context.Context, r *round) (waiting []string, err error) {
	var deals []device.Deal
	cards := make(map[string]*card.Card)
	for i, to := range r.recipients {
		if to.Card != nil && d.ledger.People[to.Name].Latest().State != bridges.Delivered {
			deals, cards[to.Name] = append(deals, device.Deal{To: to.Name, Link: r.links[i]}), to.Card
		}
	}
	moved := make(map[string]*bridges.Dealt)
	var refused []desk.Outcome
	report, done := progress("Handing deals to the device"), 0
	for batch := range slices.Chunk(deals, localapi.MaxDeals) {
		results, err := d.device.SendDeals(ctx, batch)
		if err != nil {
			return nil, fmt.Errorf("the deals are logged, but the device did not take them all, so run driftwood-ops bridges deal again: %w", err)
		}
		for i, result := range results {
			name := batch[i].To
			if result.Refused != "" {
				refused = append(refused, desk.Outcome{Name: name, Err: errors.New(result.Refused)})
				continue
			}
			state := d.stateOf(result, cards[name])
			if state == bridges.Sent {
				waiting = append(waiting, name)
			}
			if dealt := d.ledger.People[name].Latest(); dealt.State != state {
				dealt.State, moved[name] = state, dealt
			}
		}
		done += len(batch)
		report(done, len(deals))
	}
	if len(moved) > 0 {
		// d.ledger stays the one that the links were sealed from, whatever other commands have dealt since.
		_, err = d.bridges.Update(func(l *bridges.Ledger) error { l.NoteStates(moved); return nil })
	}
	return waiting, errors.Join(err, desk.Failures(refused))
}

// stateOf calls a change of mode delivered only on the device's own word that it holds. A device of release 5.0.0 obeys and says
// nothing, so silence will do from one that has never replied, if this very enroller admitted it. That is certain unless one has left.
func (d *dealer) stateOf(result localapi.DealResult, to *card.Card) bridges.State {
	r := d.bundle.Roster
	admitted := to.Enroller == roster.KeyOf(d.client.Key).Start() && len(r.RetiredEnrollers)+len(r.FormerEnrollers) == 0
	p := d.ledger.People[to.Name]
	switch last := p.Latest(); {
	case result.Reply == device.Unheeded:
		return bridges.Unheeded
	case result.Reply == device.Heeded:
		return bridges.Delivered
	case result.State != device.Delivered.String(),
		result.Reply == device.ReplyDue && (last.Only || last.Direct),
		p.ChangesMode() && !admitted:
		return bridges.Sent
	}
	return bridges.Delivered
}

// refresh asks the device after the deals that it was given, and deals nothing.
func (d *dealer) refresh(ctx context.Context) error {
	signer := roster.KeyOf(d.client.Key).Start().String()
	sent := d.ledger.Names(func(last *bridges.Dealt) bool { return last.State == bridges.Sent && last.Signer == signer })
	found, _, err := d.Recipients(ctx, d.bundle, sent)
	if err != nil {
		return err
	}
	r := &round{recipients: slices.DeleteFunc(found, func(to desk.Recipient) bool { return to.Key() != d.ledger.People[to.Name].Latest().Key })}
	d.seal(r)
	_, err = d.send(ctx, r)
	return err
}
