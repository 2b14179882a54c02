package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/roster"
)

// Beside its names, an office has people with several devices, duty devices and open invitations. This model too goes
// only by what operators asked for and were told:
//
//   - Once a person is called revoked, no device of hers is served, and no invitation that she was given enrols one.
//   - Once her invitations are called withdrawn, none enrols a device.
//   - After a revocation that failed, that desk's status warns for as long as a device of hers may work.
//   - A device is revoked only with its own person.
//   - Once duty has succeeded, no desk tells a device older addresses.
type people struct {
	belongings   []*belonging
	accused      map[string]bool // someone has tried to revoke these people
	duty         [][]string      // the addresses that a device may have been told; nil while any may
	dutyAttempts []*task
	running      []*task
}

var (
	officeStaff = []string{"chen", "dara"}
	officeDuty  = []string{"security", "north"}
)

// A belonging is an invitation that a person was given, and the device that has come of it or of her request.
type belonging struct {
	owner, name string
	invitation  *invite.Invitation
	by          *Desk
	given       time.Duration
	device      *Device // once it has a pass
	ended       mark    // its person is revoked
	withdrawn   mark
	spared      bool // by the operator's word
}

func (b *belonging) String() string {
	return fmt.Sprintf("%s, which %s got at %v", b.name, b.owner, b.given)
}

// owedKey marks it in a desk's ledger, so that the mark follows its backups and copies.
func (b *belonging) owedKey() string { return fmt.Sprintf("model/%s/%d", b.name, b.given) }

// hire gives each person a device, and each duty address one that is nobody's, in most offices.
func (o *office) hire() {
	if o.OneIn(4) {
		return
	}
	o.accused = make(map[string]bool)
	d := o.desks[0]
	for _, person := range officeStaff {
		o.Finish(o.offerFirst(d, person).Job)
	}
	for _, of := range officeDuty {
		o.Finish(o.offerDevice(d, of, "").Job)
	}
	for _, b := range o.belongings {
		o.Finish(o.join(d, b).Job)
	}
}

func (o *office) staffStep() {
	if o.accused == nil {
		return
	}
	switch person := choose(o, officeStaff...); o.draw("staff step", 8, 2, 1, 1, 1) {
	case 0:
		o.run(o.staffCommand(o.anyDesk(), person))
	case 1:
		o.run(o.staffCommand(o.anyDesk(), person), o.staffCommand(o.anyDesk(), person))
	case 2:
		o.run(o.giveAnother(o.anyDesk(), person), o.revokePerson(o.anyDesk(), person))
		o.useInvitations(person)
	case 3:
		o.Finish(o.giveAnother(o.anyDesk(), person).Job)
		o.useInvitations(person)
		d := choose(o, o.activeDesks()...)
		o.run(o.revokePerson(d, person))
		o.run(o.republish(d))
		o.checkStaffStatus(d)
	default:
		o.checkStaffStatus(choose(o, o.activeDesks()...))
	}
	o.refuseBelongings(func(b *belonging) bool { return b.ended != 0 })
}

// useInvitations tries each of a person's that has enrolled nobody, at the desk that made it.
func (o *office) useInvitations(person string) {
	for _, b := range o.belongingsOf(person) {
		if b.invitation != nil && b.device == nil {
			o.Finish(o.join(b.by, b).Job)
		}
	}
}

func (o *office) staffCommand(d *Desk, person string) *task {
	open := slices.DeleteFunc(slices.Clone(o.belongings), func(b *belonging) bool { return b.invitation == nil || b.device != nil })
	switch draw := o.draw("staff command", 4, 10, 2, 5, 2, 2, 2, 10); {
	case draw == 0:
		return o.revokePerson(d, person)
	case draw == 1:
		return o.giveAnother(d, person)
	case draw == 2:
		return o.withdrawPerson(d, person)
	case draw == 3:
		return o.offerFirst(d, person)
	case draw == 4:
		return o.republish(d)
	case draw == 5:
		return o.setDuty(d, choose(o, officeDuty...))
	case draw == 6 || len(open) == 0:
		return o.rename(d, person)
	}
	b := open[max(len(open)-1-o.IntN(4)/2, 0)]
	return o.join(choose(o, slices.DeleteFunc(slices.Clone(o.desks), func(d *Desk) bool { return !d.Key.Equal(b.by.Key) })...), b)
}

func (o *office) giveAnother(d *Desk, person string) *task {
	switch o.IntN(5) {
	case 0:
		return o.enrolAnother(d, person)
	case 1, 2:
		return o.offerDevice(d, person, "")
	}
	return o.offerDevice(d, choose(o, officeDuty...), person)
}

func (o *office) handOut(t *task, d *Desk, owner string, made *invite.Invitation) {
	for _, b := range o.belongings {
		if b.invitation == nil || b.invitation.Secret != made.Secret {
			continue
		}
		if b.owner != owner {
			o.Failf("%s is handed out again for %q", b, owner)
		}
		return
	}
	o.own(t, &belonging{owner: owner, name: made.Name, invitation: made, by: d})
}

// own also ends what a command hands out although its person was revoked while it ran, unless that is a new start for her.
func (o *office) own(t *task, b *belonging) {
	b.given, o.belongings = o.Elapsed(), append(o.belongings, b)
	if t.overtakenBy[b.owner] && b.name != b.owner {
		b.ended.set(o.Elapsed())
	}
}

func (o *office) offerFirst(d *Desk, person string) *task {
	return o.task(d, "", "invite "+person, func(t *task, b *roster.Bundle) error {
		made, err := t.Desk.Invite(o.ctx, b, []string{person}, time.Hour, func(taken desk.Taken) (bool, error) { return taken.Working == nil, nil })
		if err == nil && made[0] != nil {
			o.handOut(t, d, person, made[0])
		}
		return err
	})
}

// offerDevice takes a person, or a duty address and perhaps its dispatcher.
func (o *office) offerDevice(d *Desk, of, dispatcher string) *task {
	return o.task(d, "", fmt.Sprintf("add a device to %s for %q", of, dispatcher), func(t *task, b *roster.Bundle) error {
		made, err := t.AddDevice(o.ctx, b, of, slices.Contains(officeDuty, of), dispatcher)
		if slices.Contains(officeStaff, of) {
			dispatcher = of
		}
		if err == nil {
			o.handOut(t, d, dispatcher, made)
		}
		return err
	})
}

func (o *office) newStaffDevice(name string) *Device {
	device := o.NewDevice(name, 2)
	device.Unwatched = true
	return device
}

func (o *office) enrolAnother(d *Desk, person string) *task {
	device := o.newStaffDevice(address.Name(person, 2+o.IntN(2)))
	return o.task(d, "", "enrol "+device.Identity.Name, func(t *task, b *roster.Bundle) error {
		outcome, err := Only(t.Desk.EnrolInto(o.ctx, b, device.Identity.Public()))
		if err == nil {
			device.Card = outcome.Card
			o.own(t, &belonging{owner: person, name: outcome.Name, device: device})
		}
		return err
	})
}

func (o *office) join(d *Desk, b *belonging) *task {
	device := o.newStaffDevice(b.name)
	return o.task(d, "", fmt.Sprint("redeem ", b), func(t *task, bundle *roster.Bundle) error {
		all, _, err := t.Desk.Redeem(o.ctx, bundle, [][]byte{invite.NewCall(b.invitation.Secret, device.Identity.Request()).Bytes()})
		switch {
		case err != nil:
			return err
		case all[0] == nil || all[0].Card == nil || all[0].Err != nil:
			return errors.New("it gets no pass")
		case b.ended.by(t.began) || b.withdrawn.by(t.began):
			o.Failf("the dead invitation for %s enrols a device", b)
		}
		device.Card, b.device = all[0].Card, device
		return nil
	})
}

func (o *office) belongingsOf(person string) []*belonging {
	return slices.DeleteFunc(slices.Clone(o.belongings), func(b *belonging) bool { return b.owner != person })
}

// isSure reports whether a command's success holds at every desk and every honest relay from now on.
func (o *office) isSure(outcomes []desk.Outcome) bool {
	return o.binds(!slices.ContainsFunc(outcomes, func(out desk.Outcome) bool { return len(out.Missing) > 0 }))
}

func (o *office) revokePerson(d *Desk, person string) *task {
	return o.task(d, "", "revoke the person "+person, func(t *task, b *roster.Bundle) error {
		o.accused[person] = true
		outcomes, err := t.Desk.RevokePeople(o.ctx, b, []string{person}, o.OneIn(6))
		if err != nil {
			return err
		}
		isDone := outcomes[0].Err == nil && o.isSure(outcomes)
		for _, hers := range o.belongingsOf(person) {
			if hers.given <= t.began && hers.device != nil {
				d.Ledger[hers.owedKey()], hers.spared = []byte{1}, false
			}
			if isDone && (hers.given <= t.began || hers.name != person) {
				hers.ended.set(o.Elapsed())
			}
		}
		for _, other := range o.running {
			other.overtakenBy[person] = other.overtakenBy[person] || isDone
		}
		return desk.Failures(outcomes)
	})
}

func (o *office) withdrawPerson(d *Desk, person string) *task {
	return o.task(d, "", "withdraw the invitations of "+person, func(t *task, b *roster.Bundle) error {
		outcomes, err := t.Desk.WithdrawPeople(o.ctx, b, []string{person})
		for _, hers := range o.belongingsOf(person) {
			if err == nil && outcomes[0].Err == nil && o.isSure(outcomes) && hers.given <= t.began {
				hers.withdrawn.set(o.Elapsed())
			}
		}
		return errors.Join(err, desk.Failures(outcomes))
	})
}

// spared follows the operator's word that a name's device is to stay.
func (o *office) spared(d *Desk, name string) {
	for _, b := range o.belongings {
		if b.name == name {
			b.spared = true
			delete(d.Ledger, b.owedKey())
		}
	}
}

// finishedPeople follows a republish.
func (o *office) finishedPeople(t *task, outcomes []desk.Outcome) {
	for _, outcome := range outcomes {
		for _, b := range o.belongingsOf(outcome.Name) {
			if outcome.Revoked && outcome.Err == nil && o.liar == nil && t.folder.Ledger[b.owedKey()] != nil && !b.spared {
				b.ended.set(o.Elapsed())
			}
		}
	}
}

func (o *office) checkStaffStatus(d *Desk) {
	if !o.owes(d) && o.liar == nil {
		o.refuseBelongings(func(b *belonging) bool { return d.Ledger[b.owedKey()] != nil && !b.spared })
	}
}

func (o *office) refuseBelongings(which func(*belonging) bool) {
	var checks []*Job
	for _, b := range o.belongings {
		for _, r := range o.owners(b.name) {
			if b.device != nil && which(b) {
				checks = append(checks, o.servingCheck(r, b.device.Card, func() { o.Failf("%s serves %s, though she is revoked", r, b) }))
			}
		}
	}
	o.Finish(checks...)
}

func (o *office) rename(d *Desk, person string) *task {
	return o.task(d, "", "rename "+person, func(t *task, b *roster.Bundle) error {
		outcomes, err := t.Desk.SetDisplayNames(o.ctx, b, map[string]string{person: fmt.Sprint(person, " ", t.began)})
		return errors.Join(err, desk.Failures(outcomes))
	})
}

// mayCall follows an attempt to give everyone some duty addresses. After a disowning, which is nil, they may be any.
func (o *office) mayCall(duty []string) {
	if duty == nil {
		o.duty = nil
	} else if o.duty != nil {
		o.duty = append(o.duty, duty)
	}
}

func (o *office) setDuty(d *Desk, of string) *task {
	return o.task(d, "", "send calls to "+of, func(t *task, b *roster.Bundle) error {
		register, err := t.Desk.PartialRegister(o.ctx, b)
		if err != nil {
			return err
		}
		o.mayCall([]string{of})
		o.dutyAttempts = append(o.dutyAttempts, t)
		outcomes, err := t.Desk.SetDuty(o.ctx, b, []string{of}, []string{desk.Everyone}, register)
		// A change that another command has left in some ledger may still turn up.
		isAlone := !slices.ContainsFunc(o.dutyAttempts, func(other *task) bool {
			return other != t && (!other.done || other.err != nil || other.began >= t.began)
		})
		if err = errors.Join(err, desk.Failures(outcomes)); err == nil && isAlone && o.liar == nil {
			o.duty = [][]string{{of}}
		}
		return err
	})
}

// checkPeople comes when the network is whole, and every desk has finished its work.
func (o *office) checkPeople() {
	o.replay(o.Seated()...)
	o.Run(time.Second)
	o.refuseBelongings(func(b *belonging) bool { return b.ended != 0 })
	for _, b := range o.belongings {
		if b.device == nil {
			continue
		}
		if !o.accused[b.owner] && o.isEndedWithAPerson(b.device.Card) {
			o.Failf("%s is revoked, and nobody asked for that", b)
		}
		if o.duty == nil || b.device.Card.Terms().Role.Duty || !o.Serves(o.owners(b.name)[0], b.device.Card) {
			continue
		}
		if told := o.Told(b.device.Identity).Profile.Duty; !slices.ContainsFunc(o.duty, func(duty []string) bool { return slices.Equal(duty, told) }) {
			o.Failf("%s calls %q, and not one of %q", b, told, o.duty)
		}
	}
}

// isEndedWithAPerson reports whether some revocation was signed while a card held its name.
func (o *office) isEndedWithAPerson(c *card.Card) bool {
	return slices.ContainsFunc(o.shown, func(record *card.Card) bool { return record.Revoked && record.Key == c.Key })
}
