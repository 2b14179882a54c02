package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// What a desk says must be true, also where it can't know:
//
//   - Once republish says that a name is revoked, no honest owner serves its phones.
//   - After a revocation that failed, that desk's status warns for as long as one may.
//   - After an order to wipe, it warns until each phone from before has been told, or the operator has said to keep it.
//   - No phone is wiped that was made after the last order to wipe its name.
//   - Once every record is lost, no desk takes itself for the last.
//   - No relay is given a roster that is not published, and nothing is done under one.

// owedKey marks a phone in a desk's ledger, so that the mark follows its backups and copies.
func owedKey(p *phone) string { return fmt.Sprintf("model/%x", p.Key[:]) }

func wipeKey(p *phone) string { return owedKey(p) + "/wipe" }

// kept follows the operator's word that a note is to be closed.
func (o *office) kept(d *Desk, name string) {
	for _, p := range o.phones {
		if p.name() == name {
			delete(d.Ledger, owedKey(p))
			delete(d.Ledger, wipeKey(p))
		}
	}
}

// ordered follows a revoke, however it ended.
func (o *office) ordered(t *task, d *Desk, wipe bool, outcome desk.Outcome) {
	for _, p := range o.phones {
		if p.name() != t.name {
			continue
		}
		p.wipeable = p.wipeable || wipe
		if outcome.Name != "" && p.pass != nil && p.passedAt <= t.began && !p.thiefs {
			d.Ledger[owedKey(p)] = []byte{1}
			if wipe {
				d.Ledger[wipeKey(p)] = []byte{1}
			}
		}
	}
}

// finished follows a republish.
func (o *office) finished(t *task, outcomes []desk.Outcome) {
	for _, outcome := range outcomes {
		for _, p := range o.phones {
			if outcome.Revoked && outcome.Err == nil && o.liar == nil && p.name() == outcome.Name && p.pass != nil && p.passedAt <= t.began && !p.thiefs {
				p.out.set(o.Elapsed())
			}
		}
	}
}

func (o *office) status(d *Desk) (warnings []string) {
	o.Finish(o.NewJob(roster.Key{1}, func(j *Job) {
		var err error
		warnings, err = desk.Outstanding(o.ctx, d, o.Bundle, j)
		o.Must(err)
	}))
	o.Logf("status at desk %s warns of %q", d, warnings)
	return warnings
}

// owes leaves out the warnings that are about help buttons, since those say nothing of revocations.
func (o *office) owes(d *Desk) bool {
	return slices.ContainsFunc(o.status(d), func(warning string) bool {
		return !strings.Contains(warning, "help") && !strings.Contains(warning, "duty addresses")
	})
}

func (o *office) checkStatus(d *Desk) {
	if !o.owes(d) && o.liar == nil {
		o.refuse(func(p *phone) bool { return d.Ledger[owedKey(p)] != nil && !p.silent })
		for _, p := range o.phones {
			if d.Ledger[wipeKey(p)] != nil && !p.silent && !o.toldToWipe(p) {
				o.Failf("desk %s has forgotten its order to wipe %s", d, p)
			}
		}
	}
}

func (o *office) toldToWipe(p *phone) bool {
	return slices.ContainsFunc(o.shown, func(record *card.Card) bool {
		return record.Terms().Wipe && slices.Contains(holder.Ends(record), p.Identity.KeyID())
	})
}

func (o *office) checkWipes() {
	for _, p := range o.phones {
		if o.toldToWipe(p) && !p.wipeable {
			o.Failf("%s is wiped, and nobody asked for that", p)
		}
	}
}

func (o *office) cutOffTheNextRelays() {
	old := slices.Clone(o.Relays)
	o.Logf("the next relays are cut from the others")
	o.apart = append(o.apart, o.Block(func(from, to *world.Node) bool {
		a, b := o.ByKey[from.Key], o.ByKey[to.Key]
		return a != nil && b != nil && slices.Contains(old, a) != slices.Contains(old, b)
	}))
}

// loseEveryRecord has the only cell lost, and the desks and their copies republish with no word that one is the last.
func (o *office) loseEveryRecord() {
	old := slices.Clone(o.Relays)
	o.cutOffTheNextRelays()
	o.burn(o.Seated()...)
	DestroyAll(old)
	for _, d := range o.activeDesks() {
		t := o.republish(d)
		t.Desk.Awaited = nil // they are written off
		if o.Finish(t.Job); !errors.Is(t.err, desk.ErrOtherDesks) {
			o.Failf("desk %s cannot know that it is the last, and its refill came to %v", d, t.err)
		}
		o.checkEnds()
	}
}

// workAtANewCell runs commands while relays that are all new cannot reach the others.
func (o *office) workAtANewCell(name string) {
	if o.liar != nil || len(o.Relays) > 12 {
		return
	}
	o.mend()
	o.cutOffTheNextRelays()
	o.seatNewRelays()
	for range 1 + o.IntN(2) {
		o.run(o.command(o.anyDesk(), name))
		o.checkEnds()
	}
	o.mend()
}

// thiefsRelays confirm whatever they are given, and pass on nothing.
type thiefsRelays struct {
	version uint64
	records []*card.Card
}

func (r *thiefsRelays) Visit(_ context.Context, _ *roster.Bundle, relays []roster.Relay, talk func(int, desk.Ask) error) []error {
	errs := make([]error, len(relays))
	for i := range relays {
		errs[i] = talk(i, func(give []wire.Frame, request *wire.RecordsRequest) (*wire.Records, error) {
			r.records = append(r.records, RecordsIn(give...)...)
			asked := slices.DeleteFunc(slices.Clone(r.records), func(c *card.Card) bool { return !slices.Contains(request.Names, c.Name) })
			return &wire.Records{Version: r.version, Complete: true, Cards: CardsFrame(asked...).Cards}, nil
		})
	}
	return errs
}

func (*thiefsRelays) PublishCards(context.Context, *roster.Bundle, []*card.Card) error { return nil }

// workUnderAThief runs a command at a desk that finds a stolen root's roster live. The operator's own relays hear nothing of it.
func (o *office) workUnderAThief(name string) {
	wish := rostertest.Next(o.Bundle, o.Time().Truncate(time.Second))
	wish.Cells, _ = rostertest.Cells(o, 1)
	wish.Version, wish.Removed = (o.Root.Head().Generation+1)*roster.Window-1, nil
	d := choose(o, o.activeDesks()...)
	t := []func() *task{
		func() *task { return o.revoke(d, name) },
		func() *task { return o.withdraw(d, name) },
		func() *task { return o.republish(d) },
		func() *task { return o.enrol(d, o.newPhone(name), true) },
	}[o.draw("thief", 2, 1, 1, 1)]()
	o.Logf("desk %s finds a thief's roster", d)
	t.under, t.Desk = o.sign(wish), desk.New(t.Job, d.Key, &thiefsRelays{wish.Version, slices.Clone(o.shown)})
	t.Desk.Own, t.Desk.Now, t.Desk.Sleep = o.Bundle.Roster, o.Time, t.Sleep
	o.Finish(t.Job)
}

// workUnderAnUnpublishedRoster gives a desk a roster, with a new enroller, that is signed and never published. It runs one
// command under that, as if a liar had said that it holds it, and one under the live roster.
func (o *office) workUnderAnUnpublishedRoster(name string) {
	draft := rostertest.Next(o.Bundle, o.Time().Truncate(time.Second))
	draft.Version, draft.Enrollers = (o.Root.Head().Generation+1)*roster.Window-1, append(slices.Clone(draft.Enrollers), roster.KeyOf(rostertest.NewKey(o)))
	unpublished, d := o.sign(draft), choose(o, o.activeDesks()...)
	o.Logf("desk %s is given a roster that is not published", d)
	watch := o.Watch
	defer func() { o.Watch = watch }()
	o.Watch = func(from, to *world.Node, f wire.Frame) {
		watch(from, to, f)
		if past, ok := f.(*wire.PastRoster); ok && bytes.Equal(past.Data, unpublished.Bytes()) {
			o.Failf("%s is given a roster that is not published", to)
		}
	}
	scratch := d.Copy(d.Name)
	t := o.revoke(scratch, name)
	t.under = unpublished
	if o.Finish(t.Job); !errors.Is(t.err, desk.ErrNoted) {
		o.Failf("revoke under a roster that no relay holds gave %v", t.err)
	}
	for _, row := range scratch.Ledger {
		if bytes.Equal(row, unpublished.Bytes()) {
			o.Failf("the ledger keeps a roster that is not published")
		}
	}
	scratch.Do(func(j *Job) { o.Must(j.Desk.Remember(unpublished)) }) // as an earlier release did
	o.run(o.command(scratch, name))
	for _, r := range o.Seated() {
		if r.Up() && r.Status().Version > o.Bundle.Roster.Version {
			o.Failf("%s holds a roster that is not published", r)
		}
	}
}
