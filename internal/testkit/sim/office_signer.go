package sim

import (
	"os"
	"path/filepath"
	"slices"
	"time"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/signer"
	"tideline.example/driftwood/internal/platform/keyfile"
	"tideline.example/driftwood/roster"
)

// Every roster of an office comes from the real signer, in a real folder, and has to pass publish's
// comparison. The signer is backed up, put back, succeeded from old rosters, and given old plans
// and wrong clocks.
type signers struct {
	signerDir  string
	backups    []string      // of this root's folder
	clockError time.Duration // of the signer's machine
	newEpoch   bool          // the operator passes --new-clock-epoch
}

var signersPassphrase = keyfile.Passphrase{Text: "sim", WorkFactor: 1}

// mostSignings is enough for a signer that is behind to be refused, caught up, and tried again.
const mostSignings = 8

// openSigner makes the folder of the present root, which knows one roster: the first, or the one
// that a succession started from. The keys come from the seed, which the signer's own would not.
func (o *office) openSigner() {
	o.signerDir, o.backups = o.T.TempDir(), nil
	var records []byte
	for _, record := range o.Root.Records {
		records = append(records, record.Bytes()...)
	}
	o.Must(os.Mkdir(filepath.Join(o.signerDir, "log"), 0o700))
	o.Must(os.WriteFile(filepath.Join(o.signerDir, "records"), records, 0o600))
	o.Must(keyfile.Create(filepath.Join(o.signerDir, "root.key"), keyfile.Root, o.Root.Root, signersPassphrase))
	from := o.Bundles[max(len(o.Bundles)-1-o.IntN(2)*o.IntN(4), 0)]
	if from.Head().Generation+1 < o.Root.Head().Generation {
		from = o.Bundle // an older one would fork the chain of key records
	}
	o.withSigner(func(s *signer.Signer) { o.Must(os.WriteFile(s.LogPath(from.Roster.Version), from.Bytes(), 0o600)) })
	o.backUpSigner()
}

func (o *office) withSigner(work func(*signer.Signer)) {
	s, err := signer.Open(o.signerDir)
	o.Must(err)
	defer s.Close()
	o.Must(s.Unlock(signersPassphrase))
	work(s)
}

func (o *office) copyOf(dir string) string {
	copied := o.T.TempDir()
	o.Must(os.CopyFS(copied, os.DirFS(dir)))
	return copied
}

func (o *office) backUpSigner() { o.backups = append(o.backups, o.copyOf(o.signerDir)) }

// atTheSigner is a step of its own.
func (o *office) atTheSigner() {
	switch o.draw("signer", 3, 4, 2, 1, 3, 3) {
	case 0:
		o.backUpSigner()
	case 1:
		o.Logf("the signer is put back from a backup")
		o.signerDir = o.copyOf(choose(o, o.backups...))
		if o.OneIn(2) {
			o.signUntilAhead()
		} else {
			o.renewInVain()
		}
	case 2:
		o.signOldPlan()
	case 3:
		o.Logf("the root is succeeded")
		o.Root.Succeed()
		o.openSigner()
		o.mustChange("renew", func(*signer.Plan) {})
	case 4:
		o.signWithWrongClock()
	default:
		o.loseRecords(o.anyRelay())
	}
}

// signUntilAhead renews a signer that is behind until no version stands in its way, and publishes that.
func (o *office) signUntilAhead() {
	renew := func() *roster.Bundle { return o.signPlan("renew", func(*signer.Plan) {}) }
	next := renew()
	for next != nil && next.Rank() <= o.Bundle.Rank() && !o.OneIn(8) {
		next = renew()
	}
	if next != nil {
		o.publish(next)
	}
}

// renewInVain has a signer that may be behind sign a renewal hours after the live roster, and then catch up.
func (o *office) renewInVain() {
	o.Skip(2 * roster.ClockSlack)
	o.signPlan("renew", func(*signer.Plan) {})
	o.catchUp(false)
	o.mustChange("renew", func(*signer.Plan) {})
}

// signWithWrongClock signs a few renewals, of which publish may take none that is misdated. The operator
// then sets the clock and signs again, with or without discarding them.
func (o *office) signWithWrongClock() {
	const day = 24 * time.Hour
	o.clockError, o.newEpoch = choose(o, -400*day, -20*day, -5*day, 3*time.Hour, 25*day, 31*day, 400*day), o.OneIn(2)
	o.Logf("the signer's clock is off by %v", o.clockError)
	for range 1 + o.IntN(3) {
		next := o.signPlan("renew", func(*signer.Plan) {})
		if next != nil && next.Roster.Expires.Sub(o.Time()) >= ops.ExpiryMargin {
			o.publish(next)
		}
	}
	o.clockError, o.newEpoch = 0, o.OneIn(2)
	o.mustChange("renew", func(*signer.Plan) {})
	o.newEpoch = false
}

// checkDates fails if a roster that is being published shows a signer's wrong clock.
func (o *office) checkDates(next *roster.Bundle) {
	if next.Roster.Issued.After(o.Time().Add(roster.ClockSlack)) {
		o.Failf("roster %d is dated in the future", next.Roster.Version)
	}
	for _, gone := range o.Bundle.Roster.Removed {
		at := slices.IndexFunc(next.Roster.Removed, func(kept roster.Removed) bool { return kept.Key == gone.Key })
		if at < 0 && o.Time().Sub(gone.At) < next.Head().MaxLife || at >= 0 && next.Roster.Removed[at].At.Before(gone.At) {
			o.Failf("roster %d cuts short the time for which %s is listed as removed", next.Roster.Version, gone.Name)
		}
	}
}

// signOldPlan gives the signer the plan of an earlier roster, which may have lost its based_on line.
// Such a plan may rightly remove what came since, so it is published only if it would bring something back.
func (o *office) signOldPlan() {
	old := choose(o, o.Bundles...)
	plan := signer.PlanOf(old.Roster)
	plan.BasedOn *= uint64(o.IntN(2))
	if o.returning(old.Roster) == "" {
		return
	}
	if next := o.signPlan("be an old one", func(p *signer.Plan) { *p = plan }); next != nil {
		o.publish(next)
		o.catchUp(true)
	}
}

// returning names a relay or an enroller that has lost the place which a roster gives it, if there is one.
func (o *office) returning(r *roster.Roster) string {
	for _, relay := range o.Relays {
		if _, _, seated := r.Find(relay.Key); seated && relay.born && !relay.Seated() {
			return "the relay " + relay.Name
		}
	}
	live := o.Bundle.Roster
	for _, key := range slices.Concat(r.Enrollers, r.RetiredEnrollers) {
		wasListed := slices.ContainsFunc(o.Bundles, func(b *roster.Bundle) bool { return b.Roster.HasEnroller(key) })
		if wasListed && !live.HasEnroller(key) || slices.Contains(live.RetiredEnrollers, key) && slices.Contains(r.Enrollers, key) {
			return "the enroller " + key.String()
		}
	}
	return ""
}

// signPlan edits the signer's last plan. It returns nil if the signer refuses the result.
func (o *office) signPlan(what string, edit func(*signer.Plan)) (next *roster.Bundle) {
	o.withSigner(func(s *signer.Signer) {
		plan := signer.PlanOf(s.Last().Roster)
		edit(&plan)
		draft, err := s.Plan(plan, signer.Terms{Now: o.Time().Add(o.clockError), NewClockEpoch: o.newEpoch})
		o.Logf("after version %d, a plan that would %s: %v", s.Last().Roster.Version, what, err)
		if err == nil {
			next, err = s.Sign(draft)
			o.Must(err)
		}
	})
	return next
}

// catchUp gives the signer the live roster, as publish advises. With discard, or if the signer is
// not behind, it also sets aside what it signed in vain.
func (o *office) catchUp(discard bool) {
	o.withSigner(func(s *signer.Signer) {
		if s.Last().Sum() == o.Bundle.Sum() {
			return
		}
		_, apply, err := s.CatchUp(o.Bundle, discard)
		if err != nil && !discard {
			_, apply, err = s.CatchUp(o.Bundle, true)
		}
		o.Logf("the signer catches up: %v", err)
		if err == nil {
			o.Must(apply())
		}
	})
}

// change signs and publishes, and reports whether that went through. After a refusal the operator
// may first just sign again, which is how a restored signer gets ahead of the live version.
func (o *office) change(what string, edit func(*signer.Plan)) (published bool) {
	for try := 1; try <= mostSignings; try++ {
		wasCurrent := o.signerIsCurrent()
		next := o.signPlan(what, edit)
		if next != nil && o.publish(next) {
			return true
		}
		for again := 0; next != nil && !wasCurrent && again < 3 && o.OneIn(2); again++ {
			next = o.signPlan("be the same again", func(*signer.Plan) {})
			if next != nil && o.publish(next) {
				return true
			}
		}
		o.catchUp(wasCurrent || try > 1)
		if wasCurrent {
			break
		}
	}
	return false
}

func (o *office) signerIsCurrent() (current bool) {
	o.withSigner(func(s *signer.Signer) { current = s.Last().Sum() == o.Bundle.Sum() })
	return current
}

func (o *office) mustChange(what string, edit func(*signer.Plan)) {
	if !o.change(what, edit) {
		o.Failf("no roster that would %s can be published", what)
	}
}

// publish makes the command's checks from some desk's folder, and hands the roster out if it passes.
func (o *office) publish(next *roster.Bundle) (published bool) {
	d := choose(o, o.desks...)
	if usual := slices.IndexFunc(o.desks, func(d *Desk) bool { return d.Seen == o.Bundle }); usual >= 0 && o.OneIn(2) {
		d = o.desks[usual]
	}
	review, err := ops.Compare(next, d.Seen, o.rostersShown(next, d.Seen), o.Time())
	// An operator may pass --override in error. That brings back nothing that she removed herself.
	override := d.Seen == o.Bundle && o.returning(next.Roster) != "" && o.OneIn(2)
	if err == nil {
		err = review.Misdated(override)
	}
	if err != nil || review.Missed(override) != nil {
		o.Logf("desk %s refuses roster %d as stale: %v", d, next.Roster.Version, err)
		return false
	}
	// Nor does it let an enroller go unchecked, at any desk.
	if before := review.Before(override || o.OneIn(2)); before != nil {
		check := o.NewJob(roster.Key{1}, func(j *Job) { err = desk.CheckEnrollers(o.ctx, j, before, review.Live.Roster, next.Roster) })
		o.lieTo(check)
		o.Finish(check)
	}
	o.Logf("desk %s publishes roster %d: %v", d, next.Roster.Version, err)
	if err != nil {
		return false
	}
	if who := o.returning(next.Roster); who != "" {
		o.Failf("roster %d brings back %s", next.Roster.Version, who)
	}
	for _, key := range slices.Concat(o.Bundle.Roster.Enrollers, o.Bundle.Roster.RetiredEnrollers) {
		if !next.Roster.HasEnroller(key) && !slices.Contains(next.Roster.FormerEnrollers, key.Start()) {
			o.Failf("roster %d forgets the enroller %s", next.Roster.Version, key)
		}
	}
	o.checkDates(next)
	d.Seen = next
	o.release(next)
	o.Publish()
	return true
}

// rostersShown is what publish gets from those that answer. A liar, or a relay that was burned, shows the
// first roster. Something has to show the live one, if only the mirror: nothing else could stop a stale one.
func (o *office) rostersShown(next, own *roster.Bundle) (shown []*roster.Bundle) {
	for _, listed := range next.Roster.AllRelays() {
		switch r := o.ByKey[listed.Key]; {
		case !r.Up() || o.OneIn(3):
		case r == o.liar || !r.Seated():
			shown = append(shown, o.Bundles[0])
		default:
			shown = append(shown, r.Machine.Bundle())
		}
	}
	if own != o.Bundle && !slices.ContainsFunc(shown, func(b *roster.Bundle) bool { return b.Sum() == o.Bundle.Sum() }) {
		shown = append(shown, o.Bundle)
	}
	return shown
}

// burn gives some relays' seats to new ones, and returns the first of those.
func (o *office) burn(old ...*Relay) *Relay {
	fresh := make(map[roster.Key]*Relay)
	for _, r := range old {
		fresh[r.Key] = o.NewRelay(r.Cell)
	}
	o.mustChange("burn "+old[0].Name, func(p *signer.Plan) {
		for _, cell := range p.Cells {
			for seat, seated := range cell.Relays {
				if r := fresh[seated.Key]; r != nil {
					cell.Relays[seat] = r.Entry
				}
			}
		}
	})
	return fresh[old[0].Key]
}

func (o *office) addCell() {
	cell := o.NewCell(o.nextCellName())
	o.mustChange("add "+cell.Name, func(p *signer.Plan) {
		p.Cells = append(p.Cells, signer.PlanCell{Name: cell.Name, Relays: cell.Relays[:]})
	})
}
