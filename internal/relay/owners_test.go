package relay_test

import (
	"errors"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// Whose word a desk goes by. The seeded sequences seldom draw these interleavings.

func keepRelaysApart(n *sim.Network) *sim.Cut {
	return n.Block(func(from, to *world.Node) bool { return n.ByKey[from.Key] != nil && n.ByKey[to.Key] != nil })
}

func enrolAt(t *testing.T, d *sim.Desk, b *roster.Bundle, phone *sim.Device, prepare func(*sim.Job)) (outcome desk.Outcome) {
	d.Do(func(j *sim.Job) {
		prepare(j)
		outcome, outcome.Err = sim.Only(j.Desk.Enrol(t.Context(), b, []*card.Request{phone.Identity.Public()}, desk.Leave{Replace: true}))
	})
	return outcome
}

func avoiding(shunned *sim.Relay) func(*sim.Job) {
	return func(j *sim.Job) { j.Reaches = func(r *sim.Relay) bool { return r != shunned } }
}

func TestADeskDoesNotGoByARelayThatHasNotCaughtUp(t *testing.T) {
	n, _, stolen := sim.Script(t, sim.Config{Cells: 1})
	d, missed, rewound, knowing := sim.OpenDesk(t, n), n.Relays[0], n.Relays[1], n.Relays[2]
	stale, image := d.Copy("stale copy"), rewound.Disk.Clone()
	stolen.Kill()
	keepRelaysApart(n)
	if err := sim.RevokeAt(t, d, stolen, avoiding(missed)).Err; !errors.Is(err, desk.ErrServed) {
		t.Fatalf("revoke gave %v", err)
	}
	rewound.Restore(image)
	rewound.Start()
	if err := enrolAt(t, stale, n.Bundle, stolen, avoiding(knowing)).Err; !errors.Is(err, desk.ErrNoOwners) {
		t.Errorf("the stolen phone's request gave %v", err)
	}
}

func TestADeskIsToldNothingIsDoneOnceItsEnrollerIsDisowned(t *testing.T) {
	n, _, stolen := sim.Script(t, sim.Config{Cells: 1})
	d, before := sim.OpenDesk(t, n), n.Bundle
	stolen.Revoked = true
	d.Do(func(j *sim.Job) {
		// A relay that has the new roster may still answer what it was asked under the old.
		j.Intercept = func(_ *sim.Relay, give []wire.Frame, request *wire.RecordsRequest) *wire.Records {
			if len(give) > 0 && n.Bundle == before {
				n.ChangeEnroller(false)
			}
			if n.Bundle == before {
				return nil
			}
			return &wire.Records{Version: n.Bundle.Roster.Version, Complete: true, Cards: ledgerRecords(t, d, before, request.Names)}
		}
		if _, err := sim.Only(j.Desk.Revoke(t.Context(), before, []string{stolen.Identity.Name}, false)); !errors.Is(err, desk.ErrNotStored) {
			t.Errorf("revoke gave %v", err)
		}
	})
}

func ledgerRecords(t *testing.T, d *sim.Desk, b *roster.Bundle, names []string) (records [][]byte) {
	ledger, err := desk.ReadBackup(d, b)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range names {
		records = append(records, sim.CardsFrame(ledger[name].Records...).Cards...)
	}
	return records
}

func TestARevocationOnOneOwnerIsNotStored(t *testing.T) {
	n, _, stolen := sim.Script(t, sim.Config{Cells: 1})
	keepRelaysApart(n)
	err := sim.RevokeAt(t, sim.OpenDesk(t, n), stolen, func(j *sim.Job) {
		written := false
		j.Gave = func(*card.Card) { written = true }
		j.Intercept = func(r *sim.Relay, _ []wire.Frame, _ *wire.RecordsRequest) *wire.Records {
			if written && r != n.Relays[0] {
				return new(wire.Records)
			}
			return nil
		}
	}).Err
	if !errors.Is(err, desk.ErrNotStored) {
		t.Errorf("revoke gave %v", err)
	}
}

// Only one owner has the name's last two cards, and it is out of reach when revoke reads.
func TestARevocationIsSignedAgainForACardThatItHadMissed(t *testing.T) {
	n, _, first := sim.Script(t, sim.Config{Cells: 1})
	d, knowing := sim.OpenDesk(t, n), n.Relays[0]
	first.Kill()
	keepRelaysApart(n)
	stolen := n.NewDevice(first.Identity.Name, 3)
	n.PublishCardsVia([]*sim.Relay{knowing}, stolen.Card)
	n.Run(second)
	outcome := sim.RevokeAt(t, d, first, func(j *sim.Job) {
		j.Reaches = func(r *sim.Relay) bool { return r != knowing || j.Missed != nil }
	})
	if outcome.Err != nil || outcome.Missing != nil || n.Serves(knowing, stolen.Card) {
		t.Errorf("revoke came to %+v, or the phone is served", outcome)
	}
}

func TestADeskThatLosesARaceLeavesTheWinnerWorking(t *testing.T) {
	n, _, _ := sim.Script(t, sim.Config{Cells: 1})
	slow := sim.OpenDesk(t, n)
	quick, winner, loser := slow.Copy("quick"), n.NewDevice("amina", 1), n.NewDevice("amina", 2)
	var won, lost desk.Outcome
	enrol := func(phone *sim.Device, outcome *desk.Outcome) func(*sim.Job) {
		return func(j *sim.Job) {
			*outcome, outcome.Err = sim.Only(j.Desk.Enrol(t.Context(), n.Bundle, []*card.Request{phone.Identity.Public()}, desk.Leave{}))
		}
	}
	losing, signed := slow.Job(enrol(loser, &lost)), false
	losing.Gave = func(*card.Card) {
		for signed = true; won.Name == ""; {
			losing.Sleep(second)
		}
	}
	n.Finish(losing, quick.Job(func(j *sim.Job) {
		for !signed {
			j.Sleep(second)
		}
		enrol(winner, &won)(j)
	}))
	if won.Err != nil || !errors.Is(lost.Err, desk.ErrLost) || !n.Serves(n.Relays[0], won.Card) {
		t.Errorf("one desk came to %+v, and the other to %+v", won, lost)
	}
}

func TestAVoidRevocationOutlivesTheRelaysThatHeardIt(t *testing.T) {
	n, _, stolen := sim.Script(t, sim.Config{Cells: 1})
	stolen.Kill()
	n.Must(sim.RevokeAt(t, sim.OpenDesk(t, n), stolen, sim.Online).Err)
	n.ChangeEnroller(false)
	for _, r := range n.Seated() {
		n.Burn(r)
		n.Publish()
		sim.AwaitSettled(n)
		r.Destroy()
	}
	if err := enrolAt(t, n.NewDesk("new desk", n.Enroller), n.Bundle, stolen, sim.Online).Err; !errors.Is(err, holder.ErrVoidEnd) {
		t.Errorf("the stolen phone's request gave %v", err)
	}
}

func TestARetiredEnrollerIsDroppedOnlyWhenEveryOwnerHasItsRecordsAgain(t *testing.T) {
	n, _, stolen := sim.Script(t, sim.Config{Cells: 1})
	n.Must(sim.RevokeAt(t, sim.OpenDesk(t, n), stolen, sim.Online).Err)
	n.ChangeEnroller(true)
	n.Publish()
	sim.AwaitSettled(n)
	next, late := rostertest.Next(n.Bundle, n.Time()), n.Relays[0]
	next.RetiredEnrollers = nil
	check := func(want string) {
		n.Finish(n.NewJob(stolen.Key, func(j *sim.Job) {
			if err := desk.CheckEnrollers(t.Context(), j, n.Bundle, n.Bundle.Roster, &next); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want %q", err, want)
			}
		}))
	}
	check("run driftwood-ops adopt")
	late.Kill()
	adoptAt(t, n, n.NewDesk("no backup", n.Enroller))
	check(late.Name + " cannot say")
	late.Start()
	sim.AwaitSettled(n)
	check("")
}

func TestANewCellServesNobodyBeforeItHasHeardOfRevocations(t *testing.T) {
	n, _, stolen := sim.Script(t, sim.Config{Cells: 2})
	stolen.Kill()
	n.Must(sim.RevokeAt(t, sim.OpenDesk(t, n), stolen, sim.Online).Err)
	old := n.Seated()
	n.ReplaceCell(stolen.Home()[0].Cell)
	var apart []*sim.Cut
	for _, r := range stolen.Home() {
		apart = append(apart, n.Sever(r, sim.Parties(old)...))
	}
	n.Publish()
	for _, phase := range []string{"alone", "in touch"} {
		n.Run(10 * second)
		for _, r := range stolen.Home() {
			if !r.Status().Ready || n.Serves(r, stolen.Card) {
				t.Errorf("%s, %s is not ready, or serves the stolen phone", phase, r)
			}
		}
		for _, cut := range apart {
			cut.Heal()
		}
	}
}

// The relays of the first replacement still run, and know nothing of the revocation.
func TestADeskWaitsForACellThatHasJustBeenReplaced(t *testing.T) {
	n, _, stolen := sim.Script(t, sim.Config{Cells: 1})
	d := sim.OpenDesk(t, n)
	n.Must(sim.RevokeAt(t, d, stolen, sim.Online).Err)
	sim.DestroyAll(n.Seated())
	n.ReplaceCell("c1")
	n.Publish()
	n.Run(second)
	var outcomes []desk.Outcome
	var err error
	d.Do(func(j *sim.Job) {
		j.Desk.LastDesk = true
		outcomes, err = j.Desk.Republish(t.Context(), n.Bundle)
	})
	n.Must(err)
	if len(outcomes) == 0 {
		t.Fatal("nothing was published")
	}
	for _, outcome := range outcomes {
		n.Must(outcome.Err)
	}
}

func TestANewCellDoesNotGoByRelaysThatLeftLongAgo(t *testing.T) {
	n, _, stolen := sim.Script(t, sim.Config{Cells: 1})
	stolen.Kill()
	d := sim.OpenDesk(t, n)
	n.ReplaceCell("c1")
	n.Publish()
	sim.AwaitSettled(n)
	n.Must(sim.RevokeAt(t, d, stolen, sim.Online).Err)
	knowing := n.Seated()
	n.ReplaceCell("c1")
	for _, r := range n.Seated() {
		n.Sever(r, sim.Parties(knowing)...)
	}
	n.Publish()
	n.Run(10 * second)
	for _, r := range n.Seated() {
		if n.Serves(r, stolen.Card) {
			t.Errorf("%s serves the stolen phone", r)
		}
	}
}

func TestACellWithOneRelayDownDeliversThoughBothOthersHaveNewStores(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	old, dead, emptied := n.Relays[0], n.Relays[1], n.Relays[2]
	dead.Destroy()
	fresh := n.Burn(old)
	n.Publish()
	n.Await("the replacement to be ready", sim.Soon, func() bool { return fresh.Status().Ready })
	emptied.LoseDisk()
	emptied.Start()
	n.AwaitReceived(4*minute, from.Send(to, 100))
}
