package relay_test

import (
	"fmt"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

func holdersOf(relays []*sim.Relay, m *sim.Message) int {
	return len(slices.DeleteFunc(relays, func(r *sim.Relay) bool { return !r.Holds(m) }))
}

// refusedMail was saved by a sender that is gone, and has been refused by an emptied store. A backup has its keys.
type refusedMail struct {
	*sim.Network
	to       *sim.Device
	backup   sim.Backup
	messages []*sim.Message
	photo    *sim.Message
}

func refuseMail(t *testing.T, texts int) refusedMail {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.Acquaint([]*sim.Device{from}, []*sim.Device{to})
	r := refusedMail{Network: n, to: to, backup: to.Backup()}
	to.Kill()
	r.photo = from.SendFile(to, 20_000)
	r.messages = []*sim.Message{r.photo, from.Send(to, 20_000)}
	for range texts {
		r.messages = append(r.messages, from.Send(to, 100))
	}
	n.AwaitSaved(minute, r.messages...)
	from.Destroy()
	to.LoseKeys()
	n.Run(sim.Soon)
	n.Await("the refusals", 5*minute, func() bool { return queuedAtHome(to) == 0 })
	return r
}

func (r refusedMail) restoreAndExpectAll(t *testing.T) {
	r.to.Restore(r.backup)
	r.AwaitReceived(minute, r.messages...)
	sim.AwaitFiles(r.Network, minute, r.photo)
	for _, in := range r.to.Endpoint.Inbox(0, 1<<20) {
		if in.Late {
			t.Errorf("the message at %d is marked late", in.Pos)
		}
	}
	r.Await("the owners to delete it", minute, func() bool {
		return !slices.ContainsFunc(r.messages, func(m *sim.Message) bool { return holdersOf(r.to.Home(), m) > 0 })
	})
}

func TestRefusedMailReachesAPhoneThatIsRestored(t *testing.T) {
	faults := map[string]func(refusedMail){
		"no fault": func(refusedMail) {},
		"restarts": func(r refusedMail) {
			r.Run(sim.Soon)
			for _, owner := range r.to.Home() {
				owner.CutPower()
				owner.Start()
			}
		},
		"three burns": func(r refusedMail) {
			for _, old := range r.to.Home() {
				r.Burn(old)
				r.Publish()
				sim.AwaitSettled(r.Network)
				old.Destroy()
			}
		},
		"a move": func(r refusedMail) {
			former := r.to.Home()
			r.ReplaceCell(former[0].Cell)
			r.Publish()
			sim.AwaitSettled(r.Network)
			sim.DestroyAll(former)
		},
		"another store without the keys": func(r refusedMail) {
			r.to.LoseKeys()
			r.Run(minute)
			if len(r.to.Gaps()) == 0 || queuedAtHome(r.to) > 0 {
				r.Failf("that store reports %d gaps, and %d letters wait", len(r.to.Gaps()), queuedAtHome(r.to))
			}
		},
	}
	for name, fault := range faults {
		for _, byCommand := range []bool{true, false} {
			t.Run(fmt.Sprintf("after %s, by command: %v", name, byCommand), func(t *testing.T) {
				r := refuseMail(t, 3)
				fault(r)
				r.ByCommand = byCommand
				r.restoreAndExpectAll(t)
			})
		}
	}
}

func TestARefusedBacklogComesBackInOrder(t *testing.T) { refuseMail(t, 1500).restoreAndExpectAll(t) }

func TestAStoreIsNotSentAgainWhatItHasRefusedItself(t *testing.T) {
	r := refuseMail(t, 3)
	r.Run(minute)
	pushed := sim.Tally(r.Network, func(_, _ *world.Node, f wire.Frame) int {
		if _, is := f.(*wire.Deliver); is {
			return 1
		}
		return 0
	})
	for _, owner := range r.to.Home() {
		owner.Kill()
		owner.Start()
		r.to.Kill()
		r.to.Start()
		r.Run(minute)
	}
	if *pushed > 0 {
		t.Errorf("%d letters were pushed again", *pushed)
	}
}
