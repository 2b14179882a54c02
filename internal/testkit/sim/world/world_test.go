package world

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A parrot notes what happens to it, and splices whoever asks to the node called c.
type parrot struct {
	*Process
	links  []host.Link
	heard  []uint64
	closed int
}

func (p *parrot) Opened(l host.Link)      { p.links = append(p.links, l) }
func (p *parrot) Closed(host.Link, error) { p.closed++ }

func (p *parrot) Received(l host.Link, f wire.Frame) {
	switch f := f.(type) {
	case *wire.Tunnel:
		l.Splice([]string{"c"})
	case *wire.Desk:
		p.heard = append(p.heard, f.Ticket)
	}
}

func startParrot(n *Node) *parrot {
	p := new(parrot)
	n.Start(func(h *Process) host.Machine { p.Process = h; return p })
	return p
}

func routeTo(name string) host.Route {
	return host.Route{Key: roster.Key{name[0]}, Addresses: []string{name}}
}

// pair returns two parrots with an open link.
func pair(seed uint64) (w *World, a, b *parrot) {
	w = New(seed)
	a, b = startParrot(w.Add("a", roster.Key{'a'})), startParrot(w.Add("b", roster.Key{'b'}))
	a.Dial(routeTo("b"))
	w.Run(time.Second)
	return w, a, b
}

func TestFramesWaitOutAPartitionInOrder(t *testing.T) {
	w, a, b := pair(1)
	w.Blocked = func(_, _ *Node) bool { return w.Elapsed() < 20*time.Second }
	for i := range uint64(5) {
		a.links[0].Send(&wire.Desk{Ticket: i})
	}
	w.Run(15 * time.Second)
	if len(b.heard) > 0 {
		t.Fatalf("%v crossed a partition", b.heard)
	}
	// Like a kernel, the sender tries again 1, 2, 4, 8, 16 and 32 s after it sent.
	w.Run(16900 * time.Millisecond)
	if len(b.heard) > 0 {
		t.Fatalf("%v came between two retransmissions", b.heard)
	}
	w.Run(200 * time.Millisecond)
	if !slices.Equal(b.heard, []uint64{0, 1, 2, 3, 4}) {
		t.Fatalf("heard %v", b.heard)
	}
}

func TestCloseDropsTheBacklogOfAThinLink(t *testing.T) {
	w, a, b := pair(1)
	a.node.Rate = 1000
	for i := range uint64(10) {
		a.links[0].Send(&wire.Desk{Ticket: i, Payload: make([]byte, 1000)})
	}
	w.Run(3500 * time.Millisecond)
	if a.links[0].Backlog()/1000 != 7 {
		t.Errorf("backlog is %d bytes", a.links[0].Backlog())
	}
	a.links[0].Close()
	w.Run(time.Hour)
	if len(b.heard) != 3 || b.closed != 1 || a.closed != 0 {
		t.Errorf("heard %v, and Closed came %d and %d times", b.heard, a.closed, b.closed)
	}
}

func TestAKillIsNoticedAndAPowerCutIsNot(t *testing.T) {
	w, a, b := pair(1)
	b.node.Kill()
	w.Run(time.Second)
	if a.closed != 1 {
		t.Error("a kill went unnoticed")
	}
	w, a, b = pair(1)
	b.node.CutPower()
	w.Run(30 * time.Second)
	if a.closed != 0 {
		t.Error("a power cut was announced")
	}
	startParrot(b.node)
	a.links[0].Send(new(wire.Ping))
	w.Run(time.Second)
	if a.closed != 1 {
		t.Error("the rebooted peer did not reset the link")
	}
}

func TestATunnelLastsAsLongAsItsCarrier(t *testing.T) {
	w, a, b := pair(1)
	c := startParrot(w.Add("c", roster.Key{'c'}))
	w.Blocked = func(from, to *Node) bool { return from == a.node && to == c.node }
	via := routeTo("b")
	l := a.Dial(host.Route{Key: c.node.Key, Addresses: []string{"c.test:7443"}, Via: &via, Tunnel: new(wire.Tunnel)})
	w.Run(time.Second)
	l.Send(&wire.Desk{Ticket: 7})
	w.Run(time.Second)
	if len(c.heard) != 1 || l.Peer() != c.node.Key || c.links[0].Peer() != a.node.Key {
		t.Fatalf("through the tunnel came %v", c.heard)
	}
	b.node.Kill()
	w.Run(time.Second)
	if c.closed != 1 || a.closed != 2 {
		t.Errorf("Closed came %d and %d times", a.closed, c.closed)
	}
}

func TestACrashKeepsWholeCallbacksInOrder(t *testing.T) {
	outcomes := make(map[int]bool)
	for seed := range uint64(50) {
		w, a, _ := pair(seed)
		put := func(keys string) {
			a.node.Do(func() {
				for _, key := range []byte(keys) {
					a.Store.Put([]byte{key}, []byte("value"))
				}
			})
		}
		put("ab")
		a.node.Do(func() { a.Store.Sync(func() { put("cd"); put("ef"); w.After(0, a.node.CutPower) }) })
		w.Run(time.Minute)
		kept := startParrot(a.node).Store.keys
		if len(kept) < 2 || len(kept)%2 != 0 || !slices.Equal(kept, []string{"a", "b", "c", "d", "e", "f"}[:len(kept)]) {
			t.Fatalf("seed %d kept %v", seed, kept)
		}
		outcomes[len(kept)] = true
	}
	if len(outcomes) != 3 {
		t.Errorf("the only outcomes were %v", outcomes)
	}
}

func TestAFullDiskSyncsOnceItHasRoom(t *testing.T) {
	w, a, _ := pair(1)
	a.node.Disk.Capacity = 3
	synced := false
	a.node.Do(func() {
		a.Store.Put([]byte("key"), []byte("value"))
		a.Store.Sync(func() { synced = true })
	})
	w.Run(time.Minute)
	if synced || a.Store.Failing() == nil || a.Store.Get([]byte("key")) == nil {
		t.Fatal("a full disk took a write, or hid it")
	}
	a.node.Disk.Capacity = 100
	w.Run(time.Minute)
	if !synced || a.Store.Failing() != nil || a.Store.Unsynced() != 0 || a.Store.Room() != 92 {
		t.Fatal("the store did not recover")
	}
}
