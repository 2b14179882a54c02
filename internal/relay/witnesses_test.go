package relay_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// hideRecords has a relay give other relays no record, and say that it has given them all.
func hideRecords(n *sim.Network, liar *sim.Relay) {
	sim.Tally(n, func(from, to *world.Node, f wire.Frame) int {
		if cards, ok := f.(*wire.Cards); ok && from == liar.Node && n.ByKey[to.Key] != nil {
			cards.Cards = nil
		}
		return 0
	})
}

func neverServed(n *sim.Network, stolen *sim.Device, relays ...*sim.Relay) {
	for range 10 {
		n.Run(30 * second)
		for _, r := range relays {
			if n.Serves(r, stolen.Card) {
				n.Failf("%s serves the revoked phone", r)
			}
		}
	}
}

func awaitServed(n *sim.Network, d *sim.Device, relays ...*sim.Relay) {
	d.Kill() // its link would displace the one that asks in its name
	for _, r := range relays {
		n.Await(r.Name+" to serve "+d.String(), minute, func() bool { return n.Serves(r, d.Card) })
	}
}

func TestANewOrRewoundStoreThatHearsOnlyALiarNeverServesARevokedPhone(t *testing.T) {
	for name, renew := range map[string]func(n *sim.Network, old *sim.Relay, image *world.Disk) *sim.Relay{
		"a replacement": func(n *sim.Network, old *sim.Relay, _ *world.Disk) *sim.Relay {
			old.Destroy()
			return n.Burn(old)
		},
		"an image":      func(_ *sim.Network, old *sim.Relay, image *world.Disk) *sim.Relay { old.Restore(image); return old },
		"an empty disk": func(_ *sim.Network, old *sim.Relay, _ *world.Disk) *sim.Relay { old.LoseDisk(); return old },
	} {
		t.Run(name, func(t *testing.T) {
			n, working, stolen := sim.Script(t, sim.Config{Cells: 1})
			old, liar, honest := n.Relays[0], n.Relays[1], n.Relays[2]
			stolen.Kill()
			d, image := sim.OpenDesk(t, n), old.Disk.Clone()
			stale := d.Copy("stale")
			hideRecords(n, liar)
			if outcome := sim.RevokeAt(t, d, stolen, sim.Online); outcome.Err != nil || outcome.Missing != nil {
				t.Fatalf("revoke came to %+v", outcome)
			}
			r := renew(n, old, image)
			apart := n.Sever(r, honest)
			r.Start()
			n.Publish()
			n.Run(second)
			stale.Do(func(j *sim.Job) {
				j.Reaches = func(other *sim.Relay) bool { return other != honest }
				j.Intercept = func(other *sim.Relay, _ []wire.Frame, _ *wire.RecordsRequest) *wire.Records {
					if other != liar {
						return nil
					}
					return &wire.Records{Version: n.Bundle.Roster.Version}
				}
				_, _ = j.Desk.Republish(t.Context(), n.Bundle) // it fails, for want of owners
			})
			neverServed(n, stolen, r)
			apart.Heal()
			awaitServed(n, working, r)
			neverServed(n, stolen, r)
		})
	}
}

func TestAReplacementWhoseCellmateIsDeadIsVouchedForByOthers(t *testing.T) {
	for name, cells := range map[string]int{"by the relay that it replaces": 1, "by another cell": 2} {
		t.Run(name, func(t *testing.T) {
			n, _, stolen := sim.Script(t, sim.Config{Cells: cells})
			old, dead := stolen.Home()[0], stolen.Home()[1]
			stolen.Kill()
			n.Must(sim.RevokeAt(t, sim.OpenDesk(t, n), stolen, sim.Online).Err)
			dead.Destroy()
			if cells > 1 {
				old.Destroy()
			}
			fresh := n.Burn(old)
			n.Publish()
			n.Await("it to serve", sim.Soon, func() bool { return fresh.Status().Ready && !fresh.Status().LacksRecords })
			neverServed(n, stolen, fresh)
		})
	}
}

func TestANewCellThatHearsOneOutsiderNeverServesARevokedPhone(t *testing.T) {
	n, _, stolen := sim.Script(t, sim.Config{Cells: 2})
	stolen.Kill()
	n.Must(sim.RevokeAt(t, sim.OpenDesk(t, n), stolen, sim.Online).Err)
	sim.DestroyAll(stolen.Home())
	outside := slices.DeleteFunc(n.Seated(), func(r *sim.Relay) bool { return r.Destroyed })
	hideRecords(n, outside[0])
	n.ReplaceCell(stolen.Home()[0].Cell)
	for _, r := range stolen.Home() {
		n.Sever(r, sim.Parties(outside[1:])...)
	}
	n.Publish()
	neverServed(n, stolen, stolen.Home()...)
}

func TestARevocationIsDoneOnlyWhenOtherCellsHaveItToo(t *testing.T) {
	n, _, stolen := sim.Script(t, sim.Config{Cells: 2})
	far := slices.DeleteFunc(n.Seated(), func(r *sim.Relay) bool { return slices.Contains(stolen.Home(), r) })[0]
	d := sim.OpenDesk(t, n)
	far.Kill()
	if outcome := sim.RevokeAt(t, d, stolen, sim.Online); outcome.Err != nil || !slices.Equal(outcome.Missing, []string{far.Name}) {
		t.Errorf("with %s down, revoke came to %+v", far, outcome)
	}
}

func TestTheOnlyCellIsLostAndKeepsARevokedPhoneOutUntilADeskRefillsIt(t *testing.T) {
	for name, lose := range map[string]func(*sim.Network){
		"with its relays": func(n *sim.Network) { sim.DestroyAll(n.Seated()); n.ReplaceCell("c1") },
		"with its disks, and then replaced": func(n *sim.Network) {
			for _, r := range n.Relays {
				r.LoseDisk()
			}
			startAll(n.Relays)
			n.ReplaceCell("c1")
		},
		"with its disks": func(n *sim.Network) {
			for _, r := range n.Relays {
				r.LoseDisk()
			}
			startAll(n.Relays)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, stolen := sim.Script(t, sim.Config{Cells: 1})
			to, d := sim.Bystander(n, from, stolen), sim.OpenDesk(t, n)
			stolen.Kill()
			n.Must(sim.RevokeAt(t, d, stolen, sim.Online).Err)
			n.Lossy = true
			lose(n)
			n.Publish()
			neverServed(n, stolen, n.Seated()...)
			m := from.Send(to, 100)
			n.Never("a relay that cannot know who is revoked saved or delivered mail", minute, func() bool { return m.Saved || m.Received })
			if warnings := n.Survey().Undelivering(); len(warnings) != 1 || !strings.Contains(warnings[0], "republish") {
				t.Errorf("status says %q", warnings)
			}
			d.Do(func(j *sim.Job) {
				j.Desk.LastDesk = true
				_, err := j.Desk.Republish(t.Context(), n.Bundle)
				n.Must(err)
			})
			n.AwaitReceived(minute, m)
			neverServed(n, stolen, n.Seated()...)
		})
	}
}

func TestTheLastRelaysThatKnowARevocationAreNotSafeToDestroy(t *testing.T) {
	n, _, _ := sim.Script(t, sim.Config{Cells: 1})
	old := n.Seated()
	old[1].Kill()
	old[2].Kill()
	n.ReplaceCell("c1")
	n.Publish()
	n.Await("the first to hand over", minute, func() bool { return old[0].Status().Version == 2 && old[0].Status().Settled })
	safe := func() bool { return n.Survey().Relay(old[0].Name).SafeToDestroy }
	n.Never("one witness was called safe to destroy", minute, safe)
	last := n.Seated()[2]
	last.Kill()
	old[1].Start()
	n.Never("two new relays, of which one may lie, were called enough", minute, safe)
	last.Start()
	n.Await("it to be safe once all three know", minute, safe)
}

// The desk first meets the replacement before it has the roster by which void records are checked.
func TestADeskHeedsTheVoidEndsOfARelayThatCaughtUpDuringItsCommand(t *testing.T) {
	n, _, stolen := sim.Script(t, sim.Config{Cells: 1})
	n.Must(sim.RevokeAt(t, sim.OpenDesk(t, n), stolen, sim.Online).Err)
	n.ChangeEnroller(false)
	n.Publish()
	sim.AwaitSettled(n)
	old, liar, honest := n.Relays[0], n.Relays[1], n.Relays[2]
	fresh := n.Burn(old)
	apart := n.Sever(fresh, old, liar, honest)
	n.Publish()
	n.After(2*second, apart.Heal)
	outcome := enrolAt(t, n.NewDesk("new desk", n.Enroller), n.Bundle, stolen, func(j *sim.Job) {
		j.Reaches = func(r *sim.Relay) bool { return r != honest }
		j.Intercept = func(r *sim.Relay, _ []wire.Frame, _ *wire.RecordsRequest) *wire.Records {
			if r != liar {
				return nil
			}
			return &wire.Records{Version: n.Bundle.Roster.Version, Complete: true}
		}
	})
	if !errors.Is(outcome.Err, holder.ErrVoidEnd) {
		t.Errorf("the stolen phone's request gave %v", outcome.Err)
	}
}

// The relays in between never run, until the last roster is out.
func TestReplacementsInARowBesideADeadRelayAreFilledByThoseThatLeftFirst(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	n.Relays[0].Destroy()
	n.Lossy = true
	var between []*sim.Relay
	for round := range 2 {
		n.Sign(func(r *roster.Roster) {
			for _, seat := range []int{1, 2} {
				rostertest.Burn(r, r.Version, 0, seat, n.NewRelay("c1").Entry)
				r.Removed[len(r.Removed)-1].Awaited = true
			}
		})
		if round == 0 {
			between = n.Cell("c1")[1:]
			between[0].Kill()
			between[1].Kill()
		}
	}
	startAll(between)
	n.Publish()
	n.AwaitReceived(2*minute, from.Send(to, 100))
}

// The desk's own card for the name reached nobody either, so its revocation has a serial to spare.
func TestARevocationThatReachedNobodySparesAPhoneWithALowerSerial(t *testing.T) {
	n, _, _ := sim.Script(t, sim.Config{Cells: 1})
	first := sim.OpenDesk(t, n)
	other, never, later := first.Copy("other"), n.NewDevice("amina", 1), n.NewDevice("amina", 2)
	writesNothing := func(j *sim.Job) {
		j.Intercept = func(_ *sim.Relay, give []wire.Frame, _ *wire.RecordsRequest) *wire.Records {
			if len(give) > 0 {
				return new(wire.Records)
			}
			return nil
		}
	}
	for _, err := range []error{enrolAt(t, first, n.Bundle, never, writesNothing).Err, sim.RevokeAt(t, first, never, writesNothing).Err} {
		if !errors.Is(err, desk.ErrNotStored) {
			t.Fatalf("a command that could write nothing gave %v", err)
		}
	}
	enrolled := enrolAt(t, other, n.Bundle, later, sim.Online)
	n.Must(enrolled.Err)
	first.Do(func(j *sim.Job) {
		outcomes, err := j.Desk.Republish(t.Context(), n.Bundle)
		if err = errors.Join(err, desk.Failures(outcomes)); !errors.Is(err, desk.ErrNewDevice) {
			t.Errorf("republish gave %v", err)
		}
	})
	if !n.Serves(n.Relays[0], enrolled.Card) {
		t.Error("the later phone is cut off")
	}
}

// A mistake in the first roster is burned before any relay has run.
func TestANetworkThatFirstStartsAfterABurnServes(t *testing.T) {
	for _, mistakeRuns := range []bool{false, true} {
		n, from, to := sim.Script(t, sim.Config{Cells: 1})
		mistake := n.Relays[0]
		n.Burn(mistake)
		n.Lossy = true
		for _, r := range n.Relays {
			r.Restore(n.Pinned(n.Bundle))
			r.Note = relay.Note{}
		}
		if !mistakeRuns {
			mistake.Destroy()
		}
		startAll(n.Relays)
		n.PublishCards(from.Card, to.Card)
		n.AwaitReceived(2*minute, from.Send(to, 100))
	}
}

func TestTwoReplacementsDoNotGoByTheOneRelayThatStays(t *testing.T) {
	n, working, stolen := sim.Script(t, sim.Config{Cells: 1})
	d := sim.OpenDesk(t, n)
	stolen.Kill()
	hideRecords(n, n.Relays[2])
	n.Must(sim.RevokeAt(t, d, stolen, sim.Online).Err)
	var fresh []*sim.Relay
	for _, old := range n.Relays[:2] {
		old.Destroy()
		fresh = append(fresh, n.Burn(old))
	}
	n.Publish()
	neverServed(n, stolen, fresh...)
	d.Do(func(j *sim.Job) {
		j.Desk.LastDesk = true
		_, err := j.Desk.Republish(t.Context(), n.Bundle)
		n.Must(err)
	})
	awaitServed(n, working, fresh...)
	neverServed(n, stolen, fresh...)
}

// What a desk published meanwhile was only on the disks that go.
func TestTheOnlyCellAsksForTheDeskWhenAllItsOldDisksComeBackUnmerged(t *testing.T) {
	n, from, stolen := sim.Script(t, sim.Config{Cells: 1})
	to, d := sim.Bystander(n, from, stolen), sim.OpenDesk(t, n)
	refill := func() {
		if warnings := n.Survey().Undelivering(); len(warnings) != 1 || !strings.Contains(warnings[0], "republish") {
			t.Fatalf("status says %q", warnings)
		}
		d.Do(func(j *sim.Job) {
			j.Desk.LastDesk = true
			_, err := j.Desk.Republish(t.Context(), n.Bundle)
			n.Must(err)
		})
	}
	n.Run(minute)
	stolen.Kill()
	n.Lossy = true
	for _, r := range n.Relays {
		r.Unmount()
	}
	startAll(n.Relays)
	n.Run(minute)
	refill()
	n.Must(sim.RevokeAt(t, d, stolen, sim.Online).Err)
	for _, r := range n.Relays {
		r.SwapBack()
	}
	startAll(n.Relays)
	neverServed(n, stolen, n.Seated()...)
	refill()
	n.AwaitReceived(minute, from.Send(to, 100))
	neverServed(n, stolen, n.Seated()...)
}
