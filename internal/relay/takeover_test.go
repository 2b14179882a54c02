package relay_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// askForTakeover returns what an owner says of the mailbox of the thief's phone.
func askForTakeover(t *testing.T, th sim.Thief, name string) wire.Takeover {
	t.Helper()
	th.Heard = nil
	th.Say(&wire.Ask{From: "anyone", To: name})
	for _, f := range th.Heard {
		if reply, ok := f.(*wire.Reply); ok {
			return reply.Takeover
		}
	}
	t.Fatal("the owner did not reply")
	return wire.Takeover{}
}

// The mailbox passes from the first cell to the second, and on to the third, while its mail is still at the first.
func TestAnOwnerWaitsForMailThatItsPredecessorNeverGot(t *testing.T) {
	for name, moveOnce := range map[string]func(n *sim.Network, to *sim.Device){
		"the first was retired": func(n *sim.Network, to *sim.Device) { n.RetireCell(to.Home()[0].Cell) },
		"the others were added": func(n *sim.Network, to *sim.Device) { sim.AddHomeFor(n, to); sim.AddHomeFor(n, to) },
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 3})
			to.Kill()
			mail, stalled := sim.SaveAndVanish(n, from, to, 1)[0], true
			for _, r := range to.Home() {
				r.Tap().Speak = func(l host.Link, f wire.Frame) {
					if parcel, ok := f.(*wire.Parcel); ok && stalled {
						parcel.Letters = nil
					}
					l.Send(f)
				}
			}
			n.Run(sim.Soon)
			moveOnce(n, to)
			n.Publish()
			n.Run(sim.Soon)
			n.RetireCell(to.Home()[0].Cell)
			n.Publish()
			n.Run(sim.Soon)
			th := sim.Steal(n, to)
			if word := askForTakeover(t, th, to.Name); to.Home()[0].Holds(mail) || !word.UnderWay {
				t.Errorf("before the mail has come, the owner says %+v", word)
			}
			stalled = false
			n.Run(2 * sim.Soon)
			if word := askForTakeover(t, th, to.Name); !to.Home()[0].Holds(mail) || word.Incomplete {
				t.Errorf("afterwards it says %+v", word)
			}
		})
	}
}

// Of the mail's two holders, one has lost its disk and the other is slow. The third relay never had it.
func TestALostStoresWordEndsNoTakeover(t *testing.T) {
	for name, move := range map[string]func(n *sim.Network, to *sim.Device){
		"a retired cell": func(n *sim.Network, to *sim.Device) { n.RetireCell(to.Home()[0].Cell) },
		"an added cell":  func(n *sim.Network, to *sim.Device) { sim.AddHomeFor(n, to) },
	} {
		stage := func(t *testing.T) (n *sim.Network, next *sim.Device, holder *sim.Relay) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			old := to.Home()
			to.Kill()
			old[0].Kill()
			sim.SaveAndVanish(n, from, to, 1)
			next = replaced(n, to)
			old[1].Pause()
			old[2].LoseDisk()
			old[2].Start()
			old[0].Start()
			move(n, next)
			n.Publish()
			n.Run(sim.Soon)
			return n, next, old[1]
		}
		t.Run(name+" is not yet heard", func(t *testing.T) {
			n, next, _ := stage(t)
			if word := askForTakeover(t, sim.Steal(n, next), next.Identity.Name); !word.Incomplete {
				t.Errorf("before the mail has come, the owner says %+v", word)
			}
		})
		t.Run(name+" brings a gap", func(t *testing.T) {
			n, next, holder := stage(t)
			next.Start()
			n.Run(minute)
			holder.Resume()
			n.Await("a gap to be reported", 2*minute, func() bool { return len(next.Gaps()) > 0 })
		})
	}
}
