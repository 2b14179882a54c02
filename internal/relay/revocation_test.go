package relay_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

func offline(j *sim.Job) { j.Reaches = func(*sim.Relay) bool { return false } }

func adoptAt(t *testing.T, n *sim.Network, backup *sim.Desk) {
	vouched, err := desk.ReadBackup(backup, n.Bundle)
	n.Must(err)
	n.NewDesk("new desk", n.Enroller).Do(func(j *sim.Job) {
		outcomes, _, err := j.Desk.Adopt(t.Context(), n.Bundle, vouched, holder.Trust{})
		n.Must(errors.Join(err, desk.Failures(outcomes)))
	})
}

func revokeBesideAStoppedOwner(t *testing.T, d *sim.Desk, lost *sim.Device) {
	t.Helper()
	if err := sim.RevokeAt(t, d, lost, sim.Online).Err; !errors.Is(err, desk.ErrServed) {
		t.Fatalf("revoke came to %v", err)
	}
}

// slowCards holds up the comparison of cards, as a large network's would.
func slowCards(n *sim.Network, to *sim.Relay) {
	var cut *sim.Cut
	sim.Tally(n, func(_, dest *world.Node, f wire.Frame) int {
		if compare, ok := f.(*wire.Compare); ok && compare.Table == wire.CardTable && dest == to.Node && cut == nil {
			cut = n.Block(func(from, dest *world.Node) bool { return from == to.Node && n.ByKey[dest.Key] != nil })
			n.After(8*second, cut.Heal)
		}
		return 0
	})
}

func TestARelayThatMissedARevocationDeliversNothingToTheStolenPhone(t *testing.T) {
	for _, rewound := range []bool{false, true} {
		n, from, stolen := sim.Script(t, sim.Config{Cells: 1})
		d, late := sim.OpenDesk(t, n), stolen.Home()[0]
		stolen.Kill()
		waiting := sim.SaveAndVanish(n, from, stolen, 5)
		n.Run(second)
		image := late.Disk.Clone()
		if !rewound {
			late.Kill()
		}
		outcome := sim.RevokeAt(t, d, stolen, sim.Online)
		if rewound && outcome.Err != nil || errors.Is(outcome.Err, desk.ErrServed) == rewound || slices.Equal(outcome.Missing, []string{late.Name}) == rewound {
			t.Fatalf("revoke came to %+v", outcome)
		}
		late.Restore(image)
		n.Confine(stolen, late)
		slowCards(n, late)
		late.Start()
		stolen.Start()
		n.Never("the stolen phone read mail", minute, func() bool { return waiting[0].Received })
	}
}

func TestStatusNamesTheRelayThatLacksARevocationUntilItHasIt(t *testing.T) {
	n, _, stolen := sim.Script(t, sim.Config{Cells: 2})
	d, late := sim.OpenDesk(t, n), stolen.Home()[1]
	outstanding := func() (warnings []string) {
		n.Finish(n.NewJob(stolen.Key, func(j *sim.Job) {
			var err error
			warnings, err = desk.Outstanding(t.Context(), d, n.Bundle, j)
			n.Must(err)
		}))
		return warnings
	}
	late.Kill()
	revokeBesideAStoppedOwner(t, d, stolen)
	if warnings := outstanding(); len(warnings) != 1 || warnings[0][:len(late.Name)] != late.Name {
		t.Errorf("while it is down: %q", warnings)
	}
	late.Start()
	n.Run(sim.Soon)
	first := outstanding()
	late.Kill()
	if first != nil || outstanding() != nil {
		t.Errorf("once it has caught up: %q", first)
	}
}

// The liar hides the revocation, and the honest cellmate is slow to reach the replacement.
func TestAReplacementDeliversOnlyWithBothCellmatesRecordsAndSavesMailMeanwhile(t *testing.T) {
	n, from, stolen := sim.Script(t, sim.Config{Cells: 1})
	old, liar, honest := n.Relays[0], n.Relays[1], n.Relays[2]
	stolen.Kill()
	waiting := sim.SaveAndVanish(n, from, stolen, 3)
	sim.Tally(n, func(source, to *world.Node, f wire.Frame) int {
		if cards, ok := f.(*wire.Cards); ok && source == liar.Node {
			cards.Cards = nil
		}
		if deliver, ok := f.(*wire.Deliver); ok && source == liar.Node && to == stolen.Node {
			deliver.Letter.Seal = nil // nothing stops a liar from passing it on, so that is left out here
		}
		return 0
	})
	// To the liar's own code the phone is not revoked, so it hands the phone's mail on.
	liar.Kill()
	image := liar.Disk.Clone()
	revokeBesideAStoppedOwner(t, sim.OpenDesk(t, n), stolen)
	honest.Kill()
	liar.Restore(image)
	liar.Start()
	fresh := n.Burn(old)
	n.Lossy = true
	old.Destroy()
	n.Publish()
	n.Confine(stolen, fresh)
	stolen.Start()
	stolen.Import(n.Bundle)

	others := slices.DeleteFunc(slices.Clone(n.Devices), func(d *sim.Device) bool { return d == from || d == stolen })
	n.AwaitReceived(2*minute, others[0].Send(others[1], 100))
	n.Never("the stolen phone read mail", minute, func() bool { return waiting[0].Received })
}

func TestARevocationIsDoneOnlyWhenEveryOwnerShowsItAgain(t *testing.T) {
	n, _, stolen := sim.Script(t, sim.Config{Cells: 1})
	d := sim.OpenDesk(t, n)
	images := make(map[*sim.Relay]*world.Disk)
	for _, r := range n.Relays {
		images[r] = r.Disk.Clone()
	}
	n.Block(func(from, to *world.Node) bool { return n.ByKey[from.Key] != nil && n.ByKey[to.Key] != nil })
	var written []*sim.Relay
	outcome := sim.RevokeAt(t, d, stolen, func(j *sim.Job) {
		j.Intercept = func(r *sim.Relay, give []wire.Frame, _ *wire.RecordsRequest) *wire.Records {
			if len(give) > 0 && !slices.Contains(written, r) {
				written = append(written, r)
				if len(written) == 2 {
					written[0].Restore(images[written[0]])
					written[0].Start()
				}
			}
			return nil
		}
	})
	if outcome.Err != nil || !slices.Equal(outcome.Missing, []string{written[0].Name}) {
		t.Errorf("%s went back after it had confirmed, and revoke came to %+v", written[0], outcome)
	}
}

func TestARevocationAtAStaleDeskThatIsOfflineTakesEffectOrFails(t *testing.T) {
	for _, replacedSince := range []bool{false, true} {
		n, _, lost := sim.Script(t, sim.Config{Cells: 1})
		d := sim.OpenDesk(t, n)
		stale, holding := d.Copy("stale copy"), lost.Card
		if replacedSince {
			next := n.NewDevice(lost.Identity.Name, 2)
			d.Do(func(j *sim.Job) {
				outcome, err := sim.Only(j.Desk.Enrol(t.Context(), n.Bundle, []*card.Request{next.Identity.Public()}, desk.Leave{Replace: true}))
				n.Must(err)
				holding = outcome.Card
			})
		}
		lost.Kill()
		if err := sim.RevokeAt(t, stale, lost, offline).Err; !errors.Is(err, desk.ErrNoted) {
			t.Fatalf("offline, revoke gave %v", err)
		}
		stale.Do(func(j *sim.Job) {
			outcomes, err := j.Desk.Republish(t.Context(), n.Bundle)
			if err = errors.Join(err, desk.Failures(outcomes)); errors.Is(err, desk.ErrNewDevice) != replacedSince || err != nil && !replacedSince {
				t.Errorf("replaced since: %v, and republish gave %v", replacedSince, err)
			}
		})
		if n.Serves(n.Relays[0], holding) != replacedSince {
			t.Errorf("replaced since: %v, and the name's phone is served or cut off wrongly", replacedSince)
		}
	}
}

func TestARevocationThatReachedNobodyDoesNotCutOffALaterReplacement(t *testing.T) {
	n, _, lost := sim.Script(t, sim.Config{Cells: 1})
	first := sim.OpenDesk(t, n)
	other, next := first.Copy("other"), n.NewDevice(lost.Identity.Name, 2)
	lost.Kill()
	err := sim.RevokeAt(t, first, lost, func(j *sim.Job) {
		j.Intercept = func(_ *sim.Relay, give []wire.Frame, _ *wire.RecordsRequest) *wire.Records {
			if len(give) > 0 {
				return new(wire.Records)
			}
			return nil
		}
	}).Err
	if !errors.Is(err, desk.ErrNotStored) {
		t.Fatalf("revoke gave %v", err)
	}
	other.Do(func(j *sim.Job) {
		outcome, err := sim.Only(j.Desk.Enrol(t.Context(), n.Bundle, []*card.Request{next.Identity.Public()}, desk.Leave{Replace: true}))
		n.Must(err)
		next.Card = outcome.Card
	})
	first.Do(func(j *sim.Job) { _, err = j.Desk.Republish(t.Context(), n.Bundle) })
	if err != nil || !n.Serves(n.Relays[0], next.Card) {
		t.Errorf("the replacement is cut off (%v)", err)
	}
}

// Only the liar has shown the first desk a card, and it hides that card from the second.
func TestAnInvitationDiesWithARevocationThatHadNotSeenItsSerial(t *testing.T) {
	n, _, lost := sim.Script(t, sim.Config{Cells: 1})
	inviting, liar, name := sim.OpenDesk(t, n), n.Relays[0], lost.Identity.Name
	revoking, thief := inviting.Copy("other"), n.NewDevice(name, 2)
	hidden := card.Issue(sim.NetworkName, n.Enroller, n.NewDevice(name, 3).Identity.Public(), 7)
	lie := func(shown ...*card.Card) func(*sim.Job) {
		return func(j *sim.Job) {
			j.Intercept = func(r *sim.Relay, give []wire.Frame, _ *wire.RecordsRequest) *wire.Records {
				if r != liar {
					return nil
				}
				shown = append(shown, sim.RecordsIn(give...)...)
				return &wire.Records{Version: 1, Complete: true, Cards: sim.CardsFrame(shown...).Cards}
			}
		}
	}
	var made *invite.Invitation
	inviting.Do(func(j *sim.Job) {
		lie(hidden)(j)
		invitations, err := j.Desk.Invite(t.Context(), n.Bundle, []string{name}, time.Hour, func(desk.Taken) (bool, error) { return true, nil })
		n.Must(err)
		made = invitations[0]
	})
	n.Must(sim.RevokeAt(t, revoking, lost, lie()).Err)
	inviting.Do(func(j *sim.Job) {
		redemptions, _, err := j.Desk.Redeem(t.Context(), n.Bundle, [][]byte{invite.NewCall(made.Secret, thief.Identity.Request()).Bytes()})
		n.Must(err)
		if redemptions[0].Refusal != invite.Withdrawn {
			t.Errorf("the invitation came to %+v", redemptions[0])
		}
	})
}

func TestMailSavedBeforeADisowningMovesWithItsMailbox(t *testing.T) {
	for name, move := range map[string]func(*sim.Network, *sim.Device){
		"the cell is retired":  func(n *sim.Network, to *sim.Device) { n.RetireCell(to.Home()[0].Cell) },
		"the cell is replaced": func(n *sim.Network, to *sim.Device) { n.ReplaceCell(to.Home()[0].Cell) },
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			backup, old := sim.OpenDesk(t, n), to.Home()
			to.Kill()
			saved := sim.SaveAndVanish(n, from, to, 5)
			n.ChangeEnroller(false)
			move(n, to)
			n.Publish()
			sim.AwaitSettled(n)
			sim.DestroyAll(old)
			adoptAt(t, n, backup)
			to.Start()
			n.AwaitReceived(2*minute, saved...)
		})
	}
}

func TestMailFromALostPhoneOutlivesItsEnrollersDisowning(t *testing.T) {
	for _, backupKnows := range []bool{true, false} {
		n, lost, to := sim.Script(t, sim.Config{Cells: 2})
		d := sim.OpenDesk(t, n)
		backup := d.Copy("backup")
		to.Kill()
		saved := sim.SaveAndVanish(n, lost, to, 5)
		n.Must(sim.RevokeAt(t, d, lost, sim.Online).Err)
		if backupKnows {
			backup = d
		}
		n.ChangeEnroller(false)
		n.Publish()
		sim.AwaitSettled(n)
		adoptAt(t, n, backup)
		to.Start()
		n.AwaitReceived(2*minute, saved...)
		if n.Serves(lost.Home()[0], lost.Card) {
			t.Error("the lost phone is back")
		}
		writer, looked := sim.Bystander(n, lost, to), errors.New("no answer")
		n.Await("a bystander to be adopted", 2*minute, func() bool { return writer.Status().CanSend })
		writer.Do(func() { writer.Endpoint.Lookup(lost.Identity.Name, func(err error) { looked = err }) })
		n.Run(minute)
		if looked != nil {
			t.Errorf("mail for the name would not wait for its next phone: %v", looked)
		}
	}
}

func TestAThiefsMailHoldsUpNoBurnAndIsNeverDelivered(t *testing.T) {
	n, victim, to := sim.Script(t, sim.Config{Cells: 2})
	backup := sim.OpenDesk(t, n)
	to.Kill()
	impostor := victim.Replace()
	forged := sim.SendSome(impostor, to, 3*64, 3000)
	n.AwaitSaved(2*minute, forged...)
	n.ChangeEnroller(false)
	n.Publish()
	for _, r := range to.Home() {
		n.Burn(r)
		n.Publish()
		sim.AwaitSettled(n)
		r.Destroy()
	}
	adoptAt(t, n, backup)
	to.Start()
	n.AwaitReceived(2*minute, sim.Bystander(n, victim, to).Send(to, 100))
	n.Never("the thief's mail arrived", minute, func() bool { return forged[0].Received })
}

func TestARevokedNameCanBeWrittenToAndItsContactsHearOfItsNewKey(t *testing.T) {
	n, from, lost := sim.Script(t, sim.Config{Cells: 2})
	name, stranger := lost.Identity.Name, sim.Bystander(n, from, lost)
	sim.AwaitDelivered(n, lost.Send(from, 100))
	n.PublishCards(lost.Revoke())
	n.Run(second)
	looked := errors.New("no answer")
	stranger.Do(func() { stranger.Endpoint.Lookup(name, func(err error) { looked = err }) })
	n.Run(sim.Soon)
	if looked != nil {
		t.Errorf("the look-up of a revoked name gave %v", looked)
	}
	waiting := []*sim.Message{stranger.Send(lost, 100), from.Send(lost, 100)}
	n.Run(sim.Soon)
	next := lost.Replace()
	n.AwaitReceived(2*minute, waiting...)
	if contact, _ := from.Endpoint.Contact(name); !contact.KeyChanged || contact.Key != next.Status().Key {
		t.Errorf("a writer sees %+v", contact)
	}
	n.AwaitReceived(2*minute, sim.SendSome(next, from, 2, 100)...)
	n.Run(second)
	from.Kill()
	from.Start()
	var flags []bool
	for _, in := range from.Endpoint.Inbox(0, 9) {
		flags = append(flags, in.KeyChanged)
	}
	if !slices.Equal(flags, []bool{false, true, false}) {
		t.Errorf("the messages are flagged %v", flags)
	}
	for _, key := range []string{lost.Status().Key, next.Status().Key} {
		var refusal error
		from.Do(func() { from.Endpoint.ConfirmKey(name, key, func(err error) { refusal = err }) })
		n.Run(second)
		wrong := key != next.Status().Key
		if contacts, _ := from.Endpoint.MatchContacts(nil, "", 9); len(contacts) != 1 || contacts[0].KeyChanged != wrong || errors.Is(refusal, report.ErrOtherKey) != wrong {
			t.Errorf("confirming %s gave %v, and left %+v", key, refusal, contacts)
		}
	}
}
