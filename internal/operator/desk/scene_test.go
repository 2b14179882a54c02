package desk_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// A scene is a simulated cell, a name whose first phone is switched off, and two copies of the desk that enrolled it.
type scene struct {
	*sim.Network
	t           *testing.T
	name        string
	first       *sim.Device
	here, there *sim.Desk
}

func newScene(t *testing.T, cells int) *scene {
	n, _, first := sim.Script(t, sim.Config{Cells: cells})
	s := &scene{Network: n, t: t, name: first.Identity.Name, first: first, here: sim.OpenDesk(t, n)}
	s.there, s.Lossy, first.Revoked = s.here.Copy("there"), true, true
	first.Kill()
	return s
}

func offline(j *sim.Job) { j.Reaches = func(*sim.Relay) bool { return false } }

// dropping is a link that fails whenever a record is to leave.
func dropping(j *sim.Job) {
	j.Intercept = func(_ *sim.Relay, give []wire.Frame, _ *wire.RecordsRequest) *wire.Records {
		if len(give) > 0 {
			return new(wire.Records)
		}
		return nil
	}
}

func (s *scene) do(d *sim.Desk, line func(*sim.Job), command func(*desk.Desk) ([]desk.Outcome, error)) (outcomes []desk.Outcome, err error) {
	d.Do(func(j *sim.Job) {
		line(j)
		outcomes, err = command(j.Desk)
	})
	return outcomes, errors.Join(err, desk.Failures(outcomes))
}

func (s *scene) revoke(d *sim.Desk, line func(*sim.Job), wipe bool) error {
	_, err := s.do(d, line, func(d *desk.Desk) ([]desk.Outcome, error) {
		return d.Revoke(s.t.Context(), s.Bundle, []string{s.name}, wipe)
	})
	return err
}

func (s *scene) withdraw(d *sim.Desk) error {
	_, err := s.do(d, sim.Online, func(d *desk.Desk) ([]desk.Outcome, error) {
		return d.Withdraw(s.t.Context(), s.Bundle, []string{s.name})
	})
	return err
}

func (s *scene) republish(d *sim.Desk) error {
	_, err := s.do(d, sim.Online, func(d *desk.Desk) ([]desk.Outcome, error) { return d.Republish(s.t.Context(), s.Bundle) })
	return err
}

func (s *scene) newPhone() *sim.Device { return s.NewDevice(s.name, 2) }

func (s *scene) replace(d *sim.Desk, line func(*sim.Job), phone *sim.Device) error {
	outcomes, err := s.do(d, line, func(d *desk.Desk) ([]desk.Outcome, error) {
		return d.Enrol(s.t.Context(), s.Bundle, []*card.Request{phone.Identity.Public()}, desk.Leave{Replace: true})
	})
	if err == nil {
		phone.Card = outcomes[0].Card
	}
	return err
}

func (s *scene) replaced(d *sim.Desk) *sim.Device {
	phone := s.newPhone()
	s.Must(s.replace(d, sim.Online, phone))
	return phone
}

func (s *scene) invite(d *sim.Desk, life time.Duration) (made *invite.Invitation) {
	d.Do(func(j *sim.Job) {
		all, err := j.Desk.Invite(s.t.Context(), s.Bundle, []string{s.name}, life, func(desk.Taken) (bool, error) { return true, nil })
		s.Must(err)
		made = all[0]
	})
	return made
}

func (s *scene) redeem(d *sim.Desk, line func(*sim.Job), made *invite.Invitation, phone *sim.Device) (r *desk.Redemption) {
	d.Do(func(j *sim.Job) {
		line(j)
		all, _, err := j.Desk.Redeem(s.t.Context(), s.Bundle, [][]byte{invite.NewCall(made.Secret, phone.Identity.Request()).Bytes()})
		s.Must(err)
		r = all[0]
	})
	return r
}

// changeEnroller returns the new one's desk.
func (s *scene) changeEnroller(retire bool) *sim.Desk {
	s.ChangeEnroller(retire)
	s.Publish()
	s.Run(sim.Soon)
	return s.NewDesk("new", s.Enroller)
}

func (s *scene) adopt(d, from *sim.Desk) (conflicts []desk.Conflict, err error) {
	backup, err := desk.ReadBackup(from, s.Bundle)
	s.Must(err)
	_, err = s.do(d, sim.Online, func(d *desk.Desk) (outcomes []desk.Outcome, err error) {
		outcomes, conflicts, err = d.Adopt(s.t.Context(), s.Bundle, backup, holder.Trust{})
		return outcomes, err
	})
	return conflicts, err
}

func (s *scene) register(d *sim.Desk) (register *desk.Register) {
	d.Do(func(j *sim.Job) {
		var err error
		register, err = j.Desk.Register(s.t.Context(), s.Bundle)
		s.Must(err)
	})
	return register
}

// owes is what status would warn of.
func (s *scene) owes(d *sim.Desk) (warning string) {
	s.Finish(s.NewJob(s.first.Key, func(j *sim.Job) {
		warnings, err := desk.Outstanding(s.t.Context(), d, s.Bundle, j)
		s.Must(err)
		warning = strings.Join(warnings, "\n")
	}))
	return warning
}

func (s *scene) home() []*sim.Relay {
	return s.Cell(s.Bundle.Roster.Cells[s.Bundle.Roster.Home(s.name)].Name)
}

func (s *scene) wantServed(phone *sim.Device, want bool) {
	s.t.Helper()
	s.Run(sim.Soon)
	if s.Serves(s.home()[0], phone.Card) != want {
		s.t.Errorf("%s is served: %v", phone, !want)
	}
}

func (s *scene) want(err, want error) {
	s.t.Helper()
	if !errors.Is(err, want) {
		s.t.Fatalf("got %v, want %v", err, want)
	}
}

// moveApart gives the cell new relays, which cannot reach the old ones until the cut is healed.
func (s *scene) moveApart() *sim.Cut {
	old := s.Seated()
	s.ReplaceCell(old[0].Cell)
	cut := s.Block(func(from, to *world.Node) bool {
		a, b := s.ByKey[from.Key], s.ByKey[to.Key]
		return a != nil && b != nil && a.Seated() != b.Seated()
	})
	s.Publish()
	s.Run(sim.Soon)
	return cut
}

// firstRelease returns a desk whose ledger is of the first format, and has one record of the name.
func (s *scene) firstRelease(record *card.Card) *sim.Desk {
	d := s.NewDesk("old", s.Enroller)
	d.Ledger = sim.Ledger{"format": []byte("1"), "network": []byte(s.Bundle.Fingerprint()), "card/" + s.name: record.Bytes()}
	return d
}

// dated returns a phone with a card of the first release.
func (s *scene) dated(second uint64) *sim.Device { return s.NewDevice(s.name, 1_790_000_000+second) }
