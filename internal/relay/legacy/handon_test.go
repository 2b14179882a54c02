package legacy_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/legacy"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// someAcks are more than one page holds.
func someAcks(to string, count uint64) (acks []wire.LegacyAck) {
	for i := range uint16(wire.MaxBatch + 10) {
		acks = append(acks, wire.LegacyAck{To: to, Count: count})
		binary.BigEndian.PutUint16(acks[i].Subject[:], i)
	}
	return acks
}

func convertedWith(acks []wire.LegacyAck, relays ...*sim.Relay) {
	for _, r := range relays {
		r.Kill()
		r.Disk.Edit(func(store *world.Store) {
			for _, ack := range acks {
				legacy.KeepAck(store, ack)
			}
		})
		r.Start()
	}
}

func expectCounted(t *testing.T, acks []wire.LegacyAck, want uint64, relays ...*sim.Relay) {
	t.Helper()
	for _, r := range relays {
		if slices.ContainsFunc(acks, func(a wire.LegacyAck) bool { return legacy.Counted(r.Disk.Table(), a) != want }) {
			t.Errorf("%s does not count %d of each of the acks of %s", r.Name, want, acks[0].To)
		}
	}
}

func TestOldAcksOutliveEveryRelayThatHadThem(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	acks, others := someAcks(to.Name, 3), someAcks(from.Name, 5)
	convertedWith(acks, to.Home()...)
	convertedWith(others, from.Home()...)
	for _, old := range to.Home() {
		old.Destroy()
		n.Burn(old)
		n.Publish()
		n.Run(time.Minute)
	}
	expectCounted(t, acks, 3, to.Home()...)

	sim.AddHomeFor(n, to)
	n.Publish()
	n.Run(time.Minute)
	expectCounted(t, acks, 3, to.Home()...)
	if from.Home()[0] != to.Home()[0] {
		expectCounted(t, others, 0, to.Home()...)
	}
}

// holdOldAcks keeps some relays' old acks from some others, until release is called.
func holdOldAcks(n *sim.Network, relays []*sim.Relay, to func(*sim.Relay) bool) (release func()) {
	var held []func()
	holding := true
	for _, r := range relays {
		r.Tap().Speak = func(l host.Link, f wire.Frame) {
			if _, old := f.(*wire.LegacyAcks); old && holding && to(n.ByKey[l.Peer()]) {
				held = append(held, func() { r.Do(func() { l.Send(f) }) })
			} else {
				l.Send(f)
			}
		}
	}
	return func() {
		holding = false
		for _, send := range held {
			send()
		}
	}
}

func TestARetiredCellIsNotSettledBeforeItsOldAcksHaveMoved(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	acks, former := slices.Concat(someAcks(to.Name, 3), someAcks("", 3)), to.Home()
	convertedWith(acks, former...)
	n.Run(time.Minute)
	expectCounted(t, acks, 0, from.Home()...)
	slowest := from.Home()[0]
	release := holdOldAcks(n, former, func(r *sim.Relay) bool { return r == slowest })
	n.RetireCell(former[0].Cell)
	n.Publish()
	n.Never("the retired cell is safe to destroy", time.Minute, n.Settled)
	release()
	sim.AwaitSettled(n)
	sim.DestroyAll(former)
	expectCounted(t, acks, 3, to.Home()...)
}

func TestACellIsNotSafeToBurnAgainBeforeItsOldAcksAreCopied(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 1})
	acks, former := someAcks(to.Name, 3), to.Home()
	convertedWith(acks, former...)
	n.Run(time.Minute)
	release := holdOldAcks(n, former[1:2], func(*sim.Relay) bool { return true })
	for i, old := range former {
		old.Destroy()
		n.Burn(old)
		n.Publish()
		if i == 0 {
			n.Never("the cell is safe to burn again", time.Minute, n.Settled)
			release()
		}
		sim.AwaitSettled(n)
	}
	expectCounted(t, acks, 3, to.Home()...)
}

func TestALostStoreIsNotMadeGoodBeforeItsOldAcksAreCopied(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 1})
	acks, home := someAcks(to.Name, 3), to.Home()
	convertedWith(acks, home...)
	n.Run(time.Minute)
	release := holdOldAcks(n, home[1:2], func(*sim.Relay) bool { return true })
	home[0].LoseDisk()
	home[0].Start()
	n.Never("the relay is settled", time.Minute, func() bool { return home[0].Status().Settled })
	release()
	sim.AwaitSettled(n)
	expectCounted(t, acks, 3, home...)
}

func TestARelayWithAFullDiskTakesOldAcksOnceItHasRoom(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	acks, disk := someAcks(to.Name, 3), from.Home()[0].Disk
	convertedWith(acks, to.Home()...)
	n.Run(time.Minute)
	disk.Capacity = disk.Used() + 1<<20
	n.RetireCell(to.Home()[0].Cell)
	n.Publish()
	n.Never("the retired cell is safe to destroy", time.Minute, n.Settled)
	disk.Capacity += 64 << 20
	sim.AwaitSettled(n)
	expectCounted(t, acks, 3, to.Home()...)
}

func TestACellThatNamesHaveLeftIsNotSettledBeforeTheirOldAcksHaveMoved(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 1})
	acks, former := slices.Concat(someAcks(to.Name, 3), someAcks("", 3)), to.Home()
	convertedWith(acks, former...)
	n.Run(time.Minute)
	release := holdOldAcks(n, former, func(r *sim.Relay) bool { return !slices.Contains(former, r) })
	sim.AddHomeFor(n, to)
	n.Publish()
	n.Never("the cells are safe to burn", time.Minute, n.Settled)
	release()
	sim.AwaitSettled(n)
	// The former cell keeps its own copies, so it waits for two of the new owners, and the third follows.
	lacks := func(r *sim.Relay) bool {
		return slices.ContainsFunc(acks, func(a wire.LegacyAck) bool { return legacy.Counted(r.Disk.Table(), a) != 3 })
	}
	if counting := slices.DeleteFunc(slices.Clone(to.Home()), lacks); len(counting) < 2 {
		t.Errorf("the cells are settled, and only %v count the acks", counting)
	}
	n.Run(time.Second)
	expectCounted(t, acks, 3, to.Home()...)
}

func TestOnlyWhatTwoRelaysGiveOfAnOldAckCounts(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 1})
	home := to.Home()
	convertedWith(someAcks(to.Name, 64), home[0])
	n.Run(time.Minute)
	expectCounted(t, someAcks(to.Name, 0), 0, home[1:]...)
	convertedWith(someAcks(to.Name, 3), home[1])
	n.Run(time.Minute)
	expectCounted(t, someAcks(to.Name, 0), 3, home[1:]...)
}

func TestACellHasNoSayAboutNamesThatWereNeverItsOwn(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	forged := someAcks(to.Name, 64)
	convertedWith(forged, from.Home()...)
	n.Run(time.Minute)
	expectCounted(t, forged, 0, to.Home()...)
}

func TestOldAcksAreReadOnlyOnce(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 1})
	convertedWith(someAcks(to.Name, 3), to.Home()...)
	n.Run(time.Minute)
	offers := 0
	n.Watch = func(_, _ *world.Node, frame wire.Frame) {
		switch f := frame.(type) {
		case *wire.LegacyAcks:
			offers++
		case *wire.WantLegacyAcks:
			if f.Next != nil {
				t.Error("a relay asks for them again")
			}
		}
	}
	to.Home()[0].Kill()
	to.Home()[0].Start()
	if n.Run(time.Minute); offers == 0 {
		t.Error("none was offered")
	}
}
