package trust

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

const (
	day       = 24 * time.Hour
	diskDelay = 5 * time.Millisecond
	linkDelay = 20 * time.Millisecond
)

// A world runs keepers on one pretended clock, which starts at the first roster's issue.
type world struct {
	*rostertest.Authority
	t      testing.TB
	rand   *rand.ChaCha8
	first  *roster.Bundle
	now    time.Duration
	events []*event
}

type event struct {
	at  time.Duration
	run func()
}

func (e *event) Stop() { e.run = func() {} }

func newWorld(t testing.TB) *world {
	w := &world{t: t, rand: rand.NewChaCha8([32]byte{})}
	w.Authority = rostertest.New(w.rand, "tideline")
	cells, _ := rostertest.Cells(w.rand, 2)
	w.first = w.Sign(roster.Roster{Cells: cells})
	return w
}

func (w *world) date() time.Time { return rostertest.Epoch.Add(w.now) }

// next signs a roster that is issued now, with any changes.
func (w *world) next(changes ...func(*roster.Roster)) *roster.Bundle {
	r := rostertest.Next(w.first, w.date().Truncate(time.Second))
	for _, change := range changes {
		change(&r)
	}
	return w.Sign(r)
}

func (w *world) after(d time.Duration, f func()) *event {
	e := &event{w.now + d, f}
	at := len(w.events)
	for at > 0 && w.events[at-1].at > e.at {
		at--
	}
	w.events = slices.Insert(w.events, at, e)
	return e
}

func (w *world) run(d time.Duration) {
	end := w.now + d
	for len(w.events) > 0 && w.events[0].at <= end {
		e := w.events[0]
		w.events, w.now = w.events[1:], max(w.now, e.at)
		e.run()
	}
	w.now = end
}

// sleep lets time pass while no timer fires.
func (w *world) sleep(d time.Duration) {
	w.now += d
	for _, e := range w.events {
		e.at += d
	}
}

// A node is a machine with a keeper, and that keeper's host.
type node struct {
	host.Host
	*Keeper
	w        *world
	disk     *memoryDisk
	skew     time.Duration
	bootedAt time.Duration
	life     int    // ends the callbacks of a process that was killed
	acted    uint64 // the highest rank that changed has seen, in any life
	reports  int
	onChange func()
	strays   host.Machine
}

func (w *world) node() *node {
	n := &node{w: w, disk: newMemoryDisk(), bootedAt: w.now - time.Hour}
	if err := Pin(n.disk.vault(), w.first, n.Clock()); err != nil {
		w.t.Fatal(err)
	}
	n.restart()
	return n
}

// restart kills the process, and starts it again from its disk.
func (n *node) restart() {
	n.w.t.Helper()
	n.life++
	var err error
	n.Keeper, err = NewKeeper(n, n.disk.vault(), func(*roster.Bundle) {
		n.reports++
		n.acted = max(n.acted, n.Bundle().Rank())
		if n.onChange != nil {
			n.onChange()
		}
	})
	if err != nil {
		n.w.t.Fatal(err)
	}
	if n.Bundle().Rank() < n.acted {
		n.w.t.Fatalf("rolled back from %d to %d", n.acted, n.Bundle().Rank())
	}
}

func (n *node) reboot(off time.Duration) {
	n.life++
	n.w.run(off)
	n.bootedAt = n.w.now
	n.restart()
}

func (n *node) MeetStrays(m host.Machine) { n.strays = m }

func (n *node) Now() time.Duration { return n.w.now }

func (n *node) Clock() host.Reading {
	return host.Reading{Wall: n.w.date().Add(n.skew), Uptime: n.w.now - n.bootedAt, Boot: fmt.Sprint(n.bootedAt)}
}

func (n *node) After(d time.Duration, f func()) host.Timer {
	life := n.life
	return n.w.after(d, func() {
		if n.life == life {
			f()
		}
	})
}

func (n *node) Background(work, done func()) {
	n.After(diskDelay, func() { work(); n.After(0, done) })
}

func (n *node) InLane(_ host.Lane, work, done func()) { n.Background(work, done) }

// offer imports a file, and waits for the answer.
func (n *node) offer(data []byte) error {
	n.w.t.Helper()
	var answers []error
	n.Offer(data, func(err error) { answers = append(answers, err) })
	early := len(answers)
	n.w.run(4 * diskDelay)
	if early != 0 || len(answers) != 1 {
		n.w.t.Fatalf("%d answers, of which %d before Offer returned", len(answers), early)
	}
	return answers[0]
}

func (n *node) accept(b *roster.Bundle) {
	n.w.t.Helper()
	if err := n.offer(b.Bytes()); err != nil {
		n.w.t.Fatal(err)
	}
}

func (n *node) want(cause Cause) {
	n.w.t.Helper()
	if g := n.Gate(); g.Cause != cause || g.Upload != (cause == Open) || g.Accept != (cause != Expired) {
		n.w.t.Fatalf("at %v the gate is %#v, want %v", n.w.now, g, cause)
	}
}

// An end is one end of a link. Without a far end it only records.
type end struct {
	host.Link
	owner *node
	far   *end
	peer  roster.Key
	sent  []wire.Frame
}

func (e *end) Peer() roster.Key { return e.peer }

func (e *end) Send(f wire.Frame) {
	e.sent = append(e.sent, f)
	if e.far != nil {
		copied, _ := wire.Decode(frameBody(f))
		e.far.owner.After(linkDelay, func() { e.far.owner.Handle(e.far, copied) })
	}
}

func frameBody(f wire.Frame) []byte {
	data := wire.Append(nil, f)
	return data[slices.IndexFunc(data, func(b byte) bool { return b < 0x80 })+1:]
}

func (e *end) rosters() (sent [][]byte) {
	for _, f := range e.sent {
		if r, ok := f.(*wire.Roster); ok {
			sent = append(sent, r.Data)
		}
	}
	return sent
}

func connect(a, b *node) (atA, atB *end) {
	atA, atB = &end{owner: a}, &end{owner: b}
	atA.far, atB.far = atB, atA
	a.Greet(atA)
	b.Greet(atB)
	return atA, atB
}

func (n *node) stranger() *end {
	e := &end{owner: n}
	n.Greet(e)
	return e
}
