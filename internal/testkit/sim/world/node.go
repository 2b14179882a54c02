package world

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/roster"
)

// A Node is a computer: what outlasts the program that runs on it. Its name is the first label of
// its address.
type Node struct {
	Name string
	Key  roster.Key
	Disk *Disk
	Role any // for the caller

	Delay time.Duration // one way, between it and the backbone
	Rate  int           // bytes a second on each of its links; 0 for no limit
	Radio *Radio        // if set, it takes the place of Rate
	Skew  time.Duration // of its wall clock
	Work  time.Duration // how long a background job usually takes
	Page  []byte        // what it serves as a mirror

	// Passes is set for a bridge. It is given nil for an address at which there is no node.
	Passes func(to *Node) Passage

	NoDatagrams bool          // its network passes only TCP
	PutsOff     time.Duration // if set, it tells every caller that can wait to come back after so long
	Stalls      bool          // it accepts calls, and never answers their hellos

	RanUntil time.Duration // when its program last died, or was paused if it never woke

	// DearestTurn is the most rows that its program has read and written in one turn of its loop.
	DearestTurn int

	// Put, if set, sees each key as the program writes it.
	Put func(key string)
	// Stored, if set, sees each write as it reaches the disk. A nil value is a deletion.
	Stored func(key string, value []byte)

	world   *World
	process *Process
	heir    *Node // that has taken its address
	boots   int
	booted  time.Duration
	wokeAt  time.Duration  // when its program last started or was woken
	ran     time.Duration  // before that
	awakeAt time.Duration  // when it last started or ended a sleep
	dark    bool           // it has no power, so it does not even refuse connections
	tickets map[*Node]bool // whom it has one for; each is used once, and outlasts a restart
}

// Add makes a node with an empty disk.
func (w *World) Add(name string, key roster.Key) *Node {
	w.nodes[name] = &Node{Name: name, Key: key, Disk: NewDisk(), Delay: time.Millisecond, Work: time.Millisecond, world: w}
	return w.nodes[name]
}

// find resolves an address or a URL.
func (w *World) find(address string) *Node {
	name, _, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(address, "https://"), "http://"), ".")
	if n := w.nodes[name]; n != nil && n.heir != nil {
		return n.heir
	}
	return w.nodes[name]
}

func (n *Node) String() string { return n.Name }

// Base lets the types that embed a node stand for it.
func (n *Node) Base() *Node { return n }

// Up reports whether a program is there, paused or not.
func (n *Node) Up() bool { return n.process != nil }

// Paused reports whether its program is frozen.
func (n *Node) Paused() bool { return n.Up() && n.process.paused }

// Wall reads its wall clock.
func (n *Node) Wall() time.Time { return n.world.Time().Add(n.Skew) }

// Start runs a program on a node that has none.
func (n *Node) Start(build func(*Process) host.Machine) {
	if n.dark {
		n.dark, n.booted = false, n.world.now
		n.boots++
	}
	p := &Process{node: n, world: n.world, began: n.world.now, fetched: make(map[string][]byte)}
	p.Store, n.process, n.wokeAt, n.awakeAt = openStore(p), p, n.world.now, n.world.now
	p.machine = build(p)
	p.Store.seal()
}

// Row is what the running program would read from its store, synced or not.
func (n *Node) Row(key []byte) []byte { return n.process.Store.Get(key) }

// Do runs f on the node's loop: now, or when it wakes if it is paused, or never if it is down.
func (n *Node) Do(f func()) {
	if n.Up() {
		n.process.handle(&event{call: f})
	}
}

// Kill ends the program without warning. Its unsynced writes may be lost, and its peers are told.
func (n *Node) Kill() { n.end(false, "is killed") }

// CutPower is Kill with nobody told, and a reboot at the next start.
func (n *Node) CutPower() { n.end(true, "loses power") }

func (n *Node) end(dark bool, how string) {
	n.dark = n.dark || dark
	p := n.process
	if p == nil {
		return
	}
	n.world.Logf("%s %s", n, how)
	n.noteRan()
	n.process = nil
	p.Store.crash()
	n.Disk.tearFiles(n.world)
	for _, l := range slices.Clone(p.links) {
		l.end(!dark)
	}
	for _, l := range p.carried {
		l.loseCarrier(!dark)
	}
}

// ForgetFlows makes the node's open links carry nothing more, as after a change of address.
func (n *Node) ForgetFlows() {
	n.world.Logf("the links of %s die silently", n)
	for i := 0; n.Up() && i < len(n.process.links); i++ {
		if l := n.process.links[i]; l.far != nil {
			l.lost, l.far.lost = true, true
		}
	}
}

// Pause freezes the program, or puts the machine to sleep, with its links open.
func (n *Node) Pause() {
	if n.Up() {
		n.world.Logf("%s is paused", n)
		n.noteRan()
		n.process.paused = true
	}
}

func (n *Node) noteRan() {
	if !n.process.paused {
		n.RanUntil, n.ran = n.world.now, n.Ran()
	}
}

const longestStall = 4 * time.Second

// Awake is how long its present wake has lasted.
func (n *Node) Awake() time.Duration { return n.world.now - n.awakeAt }

// Ran is how long its programs have been awake, in all. A pause of up to longestStall is no sleep.
func (n *Node) Ran() time.Duration {
	if !n.Up() || n.Paused() {
		return n.ran
	}
	return n.ran + n.world.now - n.wokeAt
}

// Resume wakes it.
func (n *Node) Resume() {
	if !n.Paused() {
		return
	}
	p := n.process
	n.world.Logf("%s is woken", n)
	if paused := n.world.now - n.RanUntil; paused <= longestStall {
		n.ran += paused
	} else {
		n.awakeAt = n.world.now
	}
	overdue := p.overdue
	p.paused, p.overdue, n.wokeAt = false, nil, n.world.now
	for _, e := range overdue {
		p.handle(e)
	}
}

// A Process is one life of a program, and the host.Host that it runs on.
type Process struct {
	Store *Store

	node    *Node
	world   *World
	machine host.Machine
	strays  host.Machine
	began   time.Duration
	paused  bool
	overdue []*event
	door    door
	links   []*link
	carried []*link           // ends of the tunnels that pass through it
	fetched map[string][]byte // what each mirror last said
	hanging []*hangingFetch

	wayTook time.Duration // the last dial through a bridge, to connect

	answerProbe func([]byte) []byte
}

func (p *Process) alive() bool { return p.node.process == p }

func (p *Process) handle(e *event) {
	p.Store.touched = 0
	switch {
	case e.call == nil || !p.alive():
	case p.paused:
		p.overdue = append(p.overdue, e)
	default:
		e.call()
		p.Store.seal()
	}
}

// Now starts from an odd moment, since a host promises no particular one.
func (p *Process) Now() time.Duration { return p.world.now - p.began + p.began%time.Second }

func (p *Process) Clock() host.Reading {
	n := p.node
	return host.Reading{Wall: n.Wall(), Uptime: p.world.now - n.booted, Boot: fmt.Sprint(n.Name, "/", n.boots)}
}

func (p *Process) After(d time.Duration, f func()) host.Timer { return p.world.post(d, p, f) }

// Background leaves room for a crash, or any other event, between work and done.
func (p *Process) Background(work, done func()) {
	p.After(p.world.latency(p.node.Work), func() {
		work()
		p.After(p.world.latency(p.node.Work), done)
	})
}

func (p *Process) InLane(_ host.Lane, work, done func()) { p.Background(work, done) }

func (p *Process) Random(b []byte) { _, _ = p.world.Read(b) }

var errNoMirror = errors.New("the mirror did not answer")

// Fetch reads the Page of the node at the URL.
func (p *Process) Fetch(url, _ string, done func([]byte, error)) {
	mirror := p.world.find(url)
	p.world.Called(p.node, mirror)
	p.fetch("", url, mirror, mirror != nil && !p.world.cut(p.node, mirror), done)
}

func (p *Process) fetch(way, url string, mirror *Node, reached bool, done func([]byte, error)) {
	if !reached || mirror.Page == nil {
		// The real host has tried again by then, and would find a mirror that came back.
		p.hang(way, done)
		return
	}
	page := mirror.Page
	if bytes.Equal(page, p.fetched[way+url]) {
		page = nil
	}
	p.fetched[way+url] = mirror.Page
	p.After(6*(p.node.Delay+mirror.Delay)+transfer(len(page), p.node.Rate), func() { done(bytes.Clone(page), nil) })
}
