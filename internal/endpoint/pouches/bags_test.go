package pouches

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/pouch"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/envtest"
	"tideline.example/driftwood/roster"
)

func setFor(relays ...byte) pouch.Set {
	set := pouch.Set{ID: pouch.ID{1}}
	for _, relay := range relays {
		set.Copies = append(set.Copies, pouch.Copy{Relay: roster.Key{relay}, Sealed: []byte{relay}})
	}
	return set
}

func expectOneCellsReplies(t *testing.T, bs *bags) {
	t.Helper()
	b, stored := bs.all[0], 0
	replies := bs.read(b, &b.replies, b.replies.copies...)
	record.Each(bs.env.Store, rows.CarriedTable, func(_, _ []byte) { stored++ })
	if err := wire.Unmarshal(wire.Marshal(nil, &replies), new(pouch.Set)); err != nil || stored != 3 || bs.bytes != 3 {
		t.Errorf("it keeps %d replies of %d bytes, and their member's reading of them gives %v", stored, bs.bytes, err)
	}
}

func TestRepliesFromSixRelaysLeaveABagThatCanBeHandedOn(t *testing.T) {
	rig := envtest.New(t, 1)
	bs := loadBags(rig.Env)
	b := bs.keep(pouch.Slot{1}, setFor(), fromStick)
	bs.addReplies(b, setFor(1, 2, 3), time.Time{})
	bs.addReplies(b, setFor(4, 5, 6), time.Time{})
	expectOneCellsReplies(t, bs)
	expectOneCellsReplies(t, loadBags(rig.Env))
}

func TestABagThatWasStoredWithSixRepliesOpens(t *testing.T) {
	rig, b := envtest.New(t, 1), &bag{slot: pouch.Slot{1}}
	for _, one := range setFor(1, 2, 3, 4, 5, 6).Copies {
		b.replies.copies = append(b.replies.copies, listed{relay: one.Relay, size: 1})
		rig.Store.Put(b.copyKey(&b.replies, one.Relay), one.Sealed)
	}
	rig.Store.Put(b.key(), wire.Marshal(nil, b))
	expectOneCellsReplies(t, loadBags(rig.Env))
}

func TestPouchesFromAStickTakeNoMembersPlace(t *testing.T) {
	bs, first := loadBags(envtest.New(t, 1).Env), pouch.Slot{1}
	bs.keep(first, setFor(1), fromMember)
	for i := range pouch.MaxEntries {
		bs.keep(pouch.Slot{2, byte(i), byte(i >> 8)}, setFor(1), fromStick)
	}
	for _, from := range []source{fromMember, fromStick, passing} {
		if bs.keep(pouch.Slot{3, byte(from)}, setFor(1), from) == nil {
			t.Errorf("a pouch of source %d was refused", from)
		}
	}
	if bs.bySlot[first] == nil || len(bs.all) > pouch.MaxEntries {
		t.Errorf("it has %d bags, and the first member's is %v", len(bs.all), bs.bySlot[first])
	}
}

func TestPouchesFromAStickTakeNoMembersBytes(t *testing.T) {
	bs := loadBags(envtest.New(t, 1).Env)
	first := bs.keep(pouch.Slot{1}, setFor(1), fromMember)
	fill := func() {
		b := bs.keep(pouch.Slot{2}, setFor(1), fromStick)
		b.pouch.copies[0].size += pouch.MaxCarried - bs.bytes
		bs.bytes = pouch.MaxCarried
	}
	for _, from := range []source{fromMember, fromStick, passing} {
		if fill(); bs.keep(pouch.Slot{3, byte(from)}, setFor(1), from) == nil {
			t.Fatalf("a pouch of source %d was refused", from)
		}
	}
	if fill(); !bs.addReplies(first, setFor(1, 2), time.Time{}) || bs.bySlot[first.slot] != first || bs.bytes > pouch.MaxCarried {
		t.Errorf("it has %d bytes, and the first member's bag is %v", bs.bytes, bs.bySlot[first.slot])
	}
}

func TestASwapThatFindsNoRoomLeavesRoomForTheNext(t *testing.T) {
	rig := envtest.New(t, 1)
	x := &Service{env: rig.Env, bags: loadBags(rig.Env)}
	own := x.bags.keep(pouch.Slot{1}, setFor(1), fromMember)
	x.bags.keep(pouch.Slot{2}, setFor(1), fromStick)
	(&Swap{Service: x, full: true}).End(false)
	if len(x.bags.all) != 1 || x.bags.all[0] != own {
		t.Errorf("it keeps %v", x.bags.all)
	}
}
