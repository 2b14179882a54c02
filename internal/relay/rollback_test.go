package relay_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// rollBackAsTheOtherHolderIsBurned saves mail on two relays. One at once goes back to a copy of its whole folder, of some age, and the other is burned.
func rollBackAsTheOtherHolderIsBurned(t *testing.T, age time.Duration) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.Lossy = age == 0 // the stated limit: the audit would find the cell called safe to burn
	rewound, burned, third := to.Home()[0], to.Home()[1], to.Home()[2]
	to.Kill()
	third.Kill()
	n.Run(minute)
	for range 4 { // this ends just after a periodic stamp, so the next is a second away
		before := rewound.Note
		from.Send(to, 100)
		n.Await("a stamp", sim.Soon, func() bool { return rewound.Note != before })
	}
	image, note := rewound.Disk.Clone(), rewound.Note
	n.Run(age)
	m := from.Send(to, 100)
	from.DestroyWhenSaved()
	n.AwaitSaved(sim.Soon, m)
	rewound.Restore(image)
	rewound.Note = note
	burned.Kill()
	n.Burn(burned)
	rewound.Start()
	third.Start()
	n.Publish(n.Seated()...)
	n.Never("the only holder was called safe to destroy, or not waited for after a rollback that shows", minute, func() bool {
		holder := n.Survey().Relay(burned.Name)
		return holder.SafeToDestroy || age > 0 && holder.Replaced
	})
	burned.Start()
	to.Start()
	n.AwaitReceived(minute, m)
}

func TestAnOldCopyIsFoundOutThoughItLacksOnlyTheLastMomentsMail(t *testing.T) {
	rollBackAsTheOtherHolderIsBurned(t, minute)
}

// A copy of the last two seconds looks like a crash, so its cell may be called safe to burn. Nothing is given up on that.
func TestAnUnnoticedRollbackMakesNoSilentRelaySafeToDestroy(t *testing.T) {
	rollBackAsTheOtherHolderIsBurned(t, 0)
}

func TestAStampLeavesWithItsMailsReceiptThoughTheLastIsStillBeingWritten(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	r := to.Home()[0]
	tap := r.Tap()
	n.AwaitReceived(minute, from.Send(to, 100))
	n.Await("the relays to settle again", minute, n.Settled)
	to.Kill()
	n.Run(minute)
	r.Disk.Latency = 3 * time.Second
	stampedAt, answeredAt := make(map[uint64]time.Duration), make(map[time.Duration]bool)
	tap.Speak = func(l host.Link, f wire.Frame) {
		switch f := f.(type) {
		case *wire.OwnStamp:
			stampedAt[f.Stamp.Number] = n.Elapsed()
		case *wire.Return:
			answeredAt[n.Elapsed()] = true
		}
		l.Send(f)
	}
	for range 4 {
		from.Send(to, 100)
		n.Run(1200 * time.Millisecond)
	}
	if n.Run(minute); len(stampedAt) < 4 {
		t.Errorf("there are only %d stamps", len(stampedAt))
	}
	for number, at := range stampedAt {
		if !answeredAt[at] {
			t.Errorf("stamp %d left by itself, at %v", number, at)
		}
	}
}
