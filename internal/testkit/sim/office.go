package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/signer"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// An office is operators at work on a few names: at several desks and copies of them, together and
// apart, online and off, with every slip that the commands allow. What must hold is in
// office_model.go, office_owed.go and office_people.go, what goes wrong meanwhile in office_faults.go, and the way of a roster in office_signer.go.
type office struct {
	*Network
	ctx context.Context

	tastes map[string][]int
	names  []string
	desks  []*Desk // of every enroller that there has been
	safes  []*Desk // backups
	sender *Device // writes to the names throughout

	model
	people
	mishaps
	signers
}

// Office runs the sequence that a seed draws, and checks rule 23 after each step.
func Office(t *testing.T, config Config) *Network {
	config.Cells, config.Devices = 1+int(config.Seed%4/3), 1
	n := New(t, config)
	o := &office{Network: n, ctx: t.Context(), names: []string{"amina", "bilal"}[:1+n.IntN(2)], sender: n.Devices[0]}
	n.Lossy, o.sender.Unwatched, o.tastes = true, true, make(map[string][]int)
	o.model, o.mishaps = newModel(), mishaps{images: make(map[*Relay]*world.Disk)}
	o.desks = []*Desk{n.NewDesk("A", n.Enroller)}
	o.openSigner()
	o.desks[0].Do(func(j *Job) { // so that every backup has the sender
		_, err := j.Desk.Enrol(o.ctx, n.Bundle, []*card.Request{o.sender.Identity.Public()}, desk.Leave{})
		n.Must(err)
	})
	if n.OneIn(4) {
		o.inherit()
	}
	o.hire()
	o.backUp()
	o.addDesk()
	if n.OneIn(3) {
		o.corrupt()
	}
	for range 12 + n.IntN(20) {
		o.step()
		o.checkEnds()
		o.staffStep()
	}
	o.checkInTheEnd()
	if len(o.Bundle.Roster.Cells) == 1 && o.liar == nil && o.OneIn(4) {
		o.loseEveryRecord()
	}
	return n
}

func choose[T any](o *office, some ...T) T { return some[o.IntN(len(some))] }

// draw picks one of some options, by their usual weights. Each seed has tastes of its own, which
// leave some options out and favour others, so that rare combinations come often in a few seeds.
func (o *office) draw(kind string, usual ...int) int {
	if o.tastes[kind] == nil {
		for i, weight := range usual {
			if i > 0 {
				weight *= choose(o, 0, 1, 1, 4)
			}
			o.tastes[kind] = append(o.tastes[kind], slices.Repeat([]int{i}, weight)...)
		}
	}
	return choose(o, o.tastes[kind]...)
}

func (o *office) step() {
	switch name := choose(o, o.names...); o.draw("step", 44, 14, 8, 10, 3, 16, 10, 8, 5, 3, 3) {
	case 0:
		t := o.command(o.anyDesk(), name)
		for o.run(t); t.err != nil && o.OneIn(2); o.run(t) {
			o.checkEnds()
			t = t.again()
		}
	case 1:
		o.run(o.command(o.anyDesk(), name), o.command(o.anyDesk(), name))
	case 2:
		choose(o, o.backUp, o.backUp, o.putBack, o.putBack, o.copyDesk)()
	case 3:
		[]func(){o.addDesk, o.retire, o.carry, o.drop, o.disown}[o.draw("roster", 1, 2, 2, 2, 1)]()
	case 4:
		o.sender.Send(&Device{Identity: &card.Identity{Name: name}}, 100)
	case 5:
		o.fault()
	case 6:
		o.atTheSigner()
	case 7:
		o.checkStatus(choose(o, o.activeDesks()...))
	case 8:
		o.workAtANewCell(name)
	case 9:
		o.workUnderAThief(name)
	default:
		o.workUnderAnUnpublishedRoster(name)
	}
}

func (o *office) active(d *Desk) bool {
	return slices.Contains(o.Bundle.Roster.Enrollers, roster.KeyOf(d.Key))
}

func (o *office) activeDesks() []*Desk {
	return slices.DeleteFunc(slices.Clone(o.desks), func(d *Desk) bool { return !o.active(d) })
}

// anyDesk is mostly an active one.
func (o *office) anyDesk() *Desk {
	if o.OneIn(10) {
		return choose(o, o.desks...)
	}
	return choose(o, o.activeDesks()...)
}

// rosterAt is the newest roster that lists the desk, which a desk that is out of date goes by.
func (o *office) rosterAt(d *Desk) *roster.Bundle {
	for _, b := range slices.Backward(o.Bundles) {
		if slices.Contains(b.Roster.Enrollers, roster.KeyOf(d.Key)) {
			return b
		}
	}
	return o.Bundle
}

// A task is a command, and what the model must know of it.
type task struct {
	*Job
	name        string // empty for all of them
	began       time.Duration
	deliberate  bool // it may rightly take the name from a working phone
	err         error
	first       []*card.Card // the records that it was the first to show to a relay
	beneficiary *phone       // that it enrols
	under       *roster.Bundle
	overtakenBy map[string]bool // the people who were revoked while it ran
	again       func() *task    // the same command at the same desk
}

func (o *office) task(d *Desk, name, what string, work func(t *task, b *roster.Bundle) error) *task {
	t := &task{name: name, began: o.Elapsed(), under: o.rosterAt(d), overtakenBy: make(map[string]bool), again: func() *task { return o.task(d, name, what, work) }}
	t.Job = d.Job(func(*Job) {
		o.Logf("%s at desk %s: %s %s", t.Job.Node, d, what, name)
		t.err = work(t, t.under)
		o.Logf("%s ends: %v", t.Job.Node, t.err)
		o.ended(t)
	})
	t.Gave = func(record *card.Card) {
		if o.show(record) {
			t.first = append(t.first, record)
		}
	}
	t.Desk.Awaited = func(context.Context) []string { return o.Survey().StillAwaited() }
	o.lieTo(t.Job)
	return t
}

// unlessOnlyStopped holds a command to the promise of an exit of 0 if the owner in doubt was truly stopped, since that
// one copies a cellmate's records before it serves again.
func (t *task) unlessOnlyStopped(err error) error {
	if errors.Is(err, desk.ErrServed) && len(t.Missed) > 0 && !t.missedRunning {
		return nil
	}
	return err
}

// run is for commands that the network may let down.
func (o *office) run(tasks ...*task) {
	var jobs []*Job
	for _, t := range tasks {
		o.hamper(t.Job, len(tasks) > 1)
		jobs = append(jobs, t.Job)
	}
	o.together, o.running = len(tasks) > 1, tasks
	o.Finish(jobs...)
	o.together, o.running = false, nil
}

func Only(outcomes []desk.Outcome, err error) (desk.Outcome, error) {
	if err != nil {
		return desk.Outcome{}, err
	}
	return outcomes[0], outcomes[0].Err
}

func (o *office) command(d *Desk, name string) *task {
	invitations := slices.DeleteFunc(slices.Clone(o.invitations), func(i *invitation) bool { return i.Name != name })
	switch draw := o.draw("command", 12, 12, 12, 14, 8, 6, 10, 20); {
	case draw == 0:
		return o.enrol(d, o.newPhone(name), false)
	case draw == 1:
		return o.enrol(d, o.newPhone(name), true)
	case draw == 2:
		return o.enrol(d, o.anyPhone(name), !o.OneIn(4))
	case draw == 3:
		return o.revoke(d, name)
	case draw == 4:
		return o.withdraw(d, name)
	case draw == 5:
		return o.republish(d)
	case draw == 6 || len(invitations) == 0:
		return o.invite(d, name, !o.OneIn(3))
	}
	i := invitations[max(len(invitations)-1-o.IntN(3)/2, 0)]
	knowing := slices.DeleteFunc(slices.Clone(o.desks), func(d *Desk) bool { return !d.Key.Equal(i.by.Key) })
	if o.OneIn(5) {
		return o.redeem(choose(o, knowing...), i, o.anyPhone(name))
	}
	return o.redeem(choose(o, knowing...), i, o.newPhone(name))
}

func (o *office) enrol(d *Desk, p *phone, replace bool) *task {
	return o.task(d, p.name(), fmt.Sprintf("enrol %s, replace=%v, as", p, replace), func(t *task, b *roster.Bundle) error {
		t.deliberate = replace && !o.refused(p, t)
		t.beneficiary, p.replacing = p, p.replacing || t.deliberate
		outcome, err := Only(t.Desk.Enrol(o.ctx, b, []*card.Request{p.Identity.Public()}, desk.Leave{Replace: replace}))
		if err = t.unlessOnlyStopped(err); err != nil && !errors.Is(err, desk.ErrServed) {
			return err
		}
		o.passed(t, p, outcome.Card, err == nil && (replace && o.liar == nil || len(outcome.Missing) == 0 && len(t.Missed) == 0))
		return nil
	})
}

func (o *office) revoke(d *Desk, name string) *task {
	return o.task(d, name, "revoke", func(t *task, b *roster.Bundle) error {
		t.deliberate = true
		wipe := o.OneIn(4)
		outcome, err := Only(t.Desk.Revoke(o.ctx, b, []string{name}, wipe))
		o.ordered(t, d, wipe, outcome)
		if err = t.unlessOnlyStopped(err); err == nil {
			o.revoked(t, nil, o.binds(len(outcome.Missing) == 0))
		}
		return err
	})
}

func (o *office) withdraw(d *Desk, name string) *task {
	return o.task(d, name, "withdraw", func(t *task, b *roster.Bundle) error {
		outcome, err := Only(t.Desk.Withdraw(o.ctx, b, []string{name}))
		if err == nil && o.binds(len(outcome.Missing) == 0) {
			o.killInvitations(t)
		}
		return err
	})
}

func (o *office) republish(d *Desk) *task {
	return o.task(d, "", "republish", func(t *task, b *roster.Bundle) error {
		outcomes, err := t.Desk.Republish(o.ctx, b)
		if i := slices.IndexFunc(outcomes, func(out desk.Outcome) bool { return putToOperator(out.Err) }); i >= 0 && o.OneIn(3) {
			o.kept(d, outcomes[i].Name)
			o.spared(d, outcomes[i].Name)
			_, _ = t.Desk.Republish(o.ctx, b, outcomes[i].Name)
		}
		o.finished(t, outcomes)
		o.finishedPeople(t, outcomes)
		return errors.Join(err, desk.Failures(outcomes))
	})
}

func (o *office) invite(d *Desk, name string, replace bool) *task {
	return o.task(d, name, fmt.Sprintf("invite, replace=%v,", replace), func(t *task, b *roster.Bundle) error {
		replacing := false
		made, err := t.Desk.Invite(o.ctx, b, []string{name}, time.Hour, func(desk.Taken) (bool, error) {
			replacing = replace
			return replace, nil
		})
		if err == nil && made[0] != nil {
			o.invited(made[0], d, replacing)
		}
		return err
	})
}

func (o *office) redeem(d *Desk, i *invitation, p *phone) *task {
	return o.task(d, i.Name, fmt.Sprintf("redeem for %s the invitation of %v for", p, i.at), func(t *task, b *roster.Bundle) error {
		t.deliberate, t.beneficiary = i.replaces && !i.deadBy(t.began) && !o.refused(p, t), p
		p.replacing = p.replacing || t.deliberate
		redemptions, _, err := t.Desk.Redeem(o.ctx, b, [][]byte{invite.NewCall(i.Secret, p.Identity.Request()).Bytes()})
		switch {
		case err != nil:
			return err
		case redemptions[0] == nil:
			return errors.New("this copy does not know the invitation")
		case redemptions[0].Err != nil:
			return redemptions[0].Err
		case redemptions[0].Card == nil:
			return errors.Join(redemptions[0].Refusal, desk.ErrLost)
		}
		o.redeemed(t, i, p, redemptions[0].Card)
		return nil
	})
}

func (o *office) backUp() {
	d := choose(o, o.activeDesks()...)
	o.Logf("desk %s is backed up", d)
	o.safes = append(o.safes, d.Copy(d.Name))
}

func (o *office) putBack() {
	backup := choose(o, o.safes...)
	o.Logf("desk %s is put back from a backup", backup)
	*o.desks[slices.IndexFunc(o.desks, func(d *Desk) bool { return d.Name == backup.Name })] = *backup.Copy(backup.Name)
}

func (o *office) copyDesk() {
	d := choose(o, o.activeDesks()...)
	o.desks = append(o.desks, d.Copy(fmt.Sprint(d, len(o.desks))))
}

func (o *office) newDesk() *Desk {
	d := o.NewDesk(string(rune('A'+len(o.desks))), rostertest.NewKey(o))
	o.desks = append(o.desks, d)
	return d
}

func without(keys []roster.Key, key roster.Key) []roster.Key {
	return slices.DeleteFunc(slices.Clone(keys), func(other roster.Key) bool { return other == key })
}

func (o *office) addDesk() {
	if len(o.Bundle.Roster.Enrollers) < 3 {
		key := roster.KeyOf(o.newDesk().Key)
		o.mustChange("add an enroller", func(r *signer.Plan) { r.Enrollers = append(r.Enrollers, key) })
	}
}

func (o *office) retire() {
	if len(o.Bundle.Roster.Enrollers) < 2 {
		o.addDesk()
	}
	key := choose(o, o.Bundle.Roster.Enrollers...)
	o.change("retire an enroller", func(r *signer.Plan) {
		r.Enrollers, r.RetiredEnrollers = without(r.Enrollers, key), append(r.RetiredEnrollers, key)
	})
}

func (o *office) adopt(d *Desk, from *Desk, trust holder.Trust, conflicts *[]desk.Conflict) *task {
	var backup map[string]holder.Backup
	var papers *desk.Papers
	if from != nil {
		var err, other error
		backup, err = desk.ReadBackup(from, o.Bundle)
		papers, other = desk.ReadPapers(from, o.Bundle)
		o.Must(errors.Join(err, other))
	}
	return o.task(d, "", fmt.Sprintf("adopt, trusting %d keys", len(trust.Holders)), func(t *task, b *roster.Bundle) error {
		outcomes, found, err := t.Desk.Adopt(o.ctx, b, backup, trust)
		*conflicts = found
		// The backup's own unfinished revocation may rightly be put to the operator.
		outcomes = slices.DeleteFunc(outcomes, func(out desk.Outcome) bool { return backup[out.Name].Owing && putToOperator(out.Err) })
		if err == nil {
			_, err = t.Desk.Inherit(o.ctx, b, papers)
		}
		return errors.Join(err, desk.Failures(outcomes))
	})
}

func (o *office) carry() { o.run(o.adopt(o.anyDesk(), nil, holder.Trust{}, new([]desk.Conflict))) }

// drop leaves an enroller out of the plan, whether or not that is safe.
func (o *office) drop() {
	r := o.Bundle.Roster
	if candidates := slices.Concat(r.RetiredEnrollers, r.RetiredEnrollers, r.Enrollers[1:]); len(candidates) > 0 {
		key := choose(o, candidates...)
		o.change("drop an enroller", func(r *signer.Plan) {
			r.Enrollers, r.RetiredEnrollers = without(r.Enrollers, key), without(r.RetiredEnrollers, key)
		})
	}
}

// disown has a desk stolen and misused. The operator then does as the manual says, with any backup
// from before the theft, and names only keys that she knows to be true.
func (o *office) disown() {
	backup := choose(o, o.safes...)
	stolen := choose(o, o.activeDesks()...)
	for range o.IntN(3) {
		o.misuse(stolen.Copy("thief"), choose(o, o.names...))
	}
	next := o.newDesk()
	o.mustChange("disown every enroller", func(r *signer.Plan) {
		r.Enrollers, r.RetiredEnrollers = []roster.Key{roster.KeyOf(next.Key)}, nil
	})
	o.disowned()
	o.mayCall(nil)
	for range o.IntN(3) {
		o.fault()
		o.run(o.enrol(next, o.anyPhone(choose(o, o.names...)), true))
		o.checkEnds()
	}
	var conflicts []desk.Conflict
	o.run(o.adopt(next, backup, holder.Trust{}, &conflicts))
	o.checkEnds()

	o.mend()
	trust := holder.Trust{Holders: make(map[wire.KeyID]bool)}
	for range 2 {
		t := o.adopt(next, backup, trust, &conflicts)
		o.Finish(t.Job)
		if t.err != nil && !o.anyLoose() {
			o.Failf("adopt failed with every relay up: %v", t.err)
		}
		trust = holder.Trust{Holders: make(map[wire.KeyID]bool)}
		for _, conflict := range conflicts {
			if p := o.rightful(conflict.Name); p != nil {
				trust.Holders[p.Identity.KeyID()] = true
			} else if conflict.Name == o.sender.Identity.Name {
				trust.Holders[o.sender.Identity.KeyID()] = true
			}
		}
	}
	o.safes = []*Desk{next.Copy(next.Name)}
}

// misuse is a thief's command. The model knows nothing of it but the thief's phone.
func (o *office) misuse(thief *Desk, name string) {
	j := thief.Job(func(j *Job) {
		if o.OneIn(2) {
			_, err := Only(j.Desk.Revoke(o.ctx, o.Bundle, []string{name}, false))
			o.Logf("a thief revokes %s: %v", name, err)
			return
		}
		p := o.newPhone(name)
		outcome, err := Only(j.Desk.Enrol(o.ctx, o.Bundle, []*card.Request{p.Identity.Public()}, desk.Leave{Replace: true}))
		o.Logf("a thief enrols %s: %v", p, err)
		p.thiefs, p.pass = true, outcome.Card
	})
	j.Gave = func(record *card.Card) { o.show(record) }
	o.Finish(j)
}

// inherit starts as the first release left things: a phone was replaced, and only the first desk's
// ledger says that its key is out.
func (o *office) inherit() {
	d, name := o.desks[0], o.names[0]
	old, next := o.newPhone(name), o.newPhone(name)
	old.pass = card.Issue(NetworkName, d.Key, old.Identity.Public(), 1_790_000_000)
	next.pass = card.Issue(NetworkName, d.Key, next.Identity.Public(), 1_790_000_100)
	id := old.Identity.KeyID()
	d.Ledger = Ledger{
		"format": []byte("1"), "network": []byte(o.Bundle.Fingerprint()), "ended/" + string(id[:]): []byte(name),
		"card/" + name: next.pass.Bytes(), "card/" + o.sender.Identity.Name: o.sender.Card.Bytes(),
	}
	o.PublishCards(next.pass)
	o.Run(time.Second)
	d.Do(func(j *Job) {
		_, err := Only(j.Desk.Upgrade(o.ctx, o.Bundle))
		o.Must(err)
	})
	old.targeted, old.silent, old.out, next.passedAt = true, true, mark(o.Elapsed()), o.Elapsed()
	if o.OneIn(2) {
		o.inheritUnpublished(next)
	}
}

// inheritUnpublished adds a desk that the first release left with a later record, which it signed with no link.
func (o *office) inheritUnpublished(current *phone) {
	d := o.desks[0].Copy("late")
	record := card.Revoke(NetworkName, d.Key, current.pass, current.pass.Serial+100)
	if o.OneIn(2) {
		p := o.newPhone(current.name())
		record = card.Issue(NetworkName, d.Key, p.Identity.Public(), record.Serial)
		p.pass, p.passedAt, p.targeted, p.silent, p.unseen = record, o.Elapsed(), true, true, true
	}
	d.Ledger = Ledger{
		"format": []byte("1"), "network": []byte(o.Bundle.Fingerprint()),
		"card/" + current.name(): record.Bytes(), "card/" + o.sender.Identity.Name: o.sender.Card.Bytes(),
	}
	current.targeted, o.desks = true, append(o.desks, d)
}
