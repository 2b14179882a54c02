// Package roll lets a device hear from every relay for the bytes of one answer (rule 6). As an entry
// relay, a relay calls the roll for its devices (caller.go). It also answers the calls of all entry
// relays (witness.go).
package roll

import (
	"crypto/ed25519"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/scale"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// reportTimes are when devices are told of the answers so far, counted from when the call left. A slow
// relay costs each device one more packet, which is far less than a visit to that relay.
var reportTimes = [wire.MaxRolls]time.Duration{wire.RollWait - wire.FreshnessWait, 4 * time.Second, 12 * time.Second}

// A Caller gathers its devices' requests, and puts them to every relay in one frame.
type Caller struct {
	node    *node.Node
	mesh    *mesh.Mesh
	witness *witness

	forming *call
	leaving host.Alarm
	sentAt  time.Duration // of the last call
	open    []*call       // that await answers
	calls   uint64

	newcomers newcomers
}

type call struct {
	wire.RollQuery
	requests []request // one for each Asker, unless those are newcomers

	awaited   map[*mesh.Peer]int // their places in the roster; nil is this relay
	tags      [][]wire.Tag       // by place, and then by Asker
	plain     wire.Places        // those that have answered without calling the roster current
	trips     []time.Duration    // of the answers so far, the quickest first
	sentAt    time.Duration
	news      bool // there is something to report
	reporting host.Alarm
}

type request struct {
	itemised bool
	at       time.Duration
	reply    func(*wire.Roll)
}

// New returns the Caller of the relay that has the key. Ready reports whether that relay has caught up.
func New(n *node.Node, m *mesh.Mesh, key ed25519.PrivateKey, ready func() bool) *Caller {
	return &Caller{node: n, mesh: m, witness: newWitness(n, key, ready)}
}

// Ask takes a device's request, and reports whether it will reply. It does so within wire.RollWait.
func (c *Caller) Ask(device roster.Key, f *wire.RollRequest, reply func(*wire.Roll)) bool {
	if f.Version != c.node.Version() {
		return false
	}
	if c.forming != nil && (c.forming.Version != f.Version || len(c.forming.Askers) == wire.MaxBatch) {
		c.send()
	}
	if c.forming == nil {
		c.forming = c.newCall(f.Version)
		c.leaving.Set(c.node.Host, c.node.Host.Now()+wire.FreshnessWait, c.send)
	}
	at := len(c.forming.Askers)
	if f.Proving {
		at = c.forming.Proving
		c.forming.Proving++
	}
	c.forming.Askers = slices.Insert(c.forming.Askers, at, wire.Asker{Device: device, Nonce: f.Nonce})
	c.forming.requests = slices.Insert(c.forming.requests, at, request{f.Itemised, c.node.Host.Now(), reply})
	if f.Hurried { // calls are still no closer together, since each costs every relay two packets
		c.leaving.NoLater(c.node.Host, c.sentAt+wire.FreshnessWait, c.send)
	}
	return true
}

func (c *Caller) newCall(version uint64) *call {
	c.calls++
	return &call{RollQuery: wire.RollQuery{Number: c.calls, Version: version}}
}

func (c *Caller) send() {
	call := c.forming
	c.forming, c.sentAt = nil, c.node.Host.Now()
	c.leaving.Stop()
	c.put(call)
}

// put sends a call to every relay.
func (c *Caller) put(call *call) {
	call.awaited, call.news, call.sentAt = make(map[*mesh.Peer]int), true, c.node.Host.Now()
	if call.Version != c.node.Version() {
		call.report(call.sentAt) // the seats have changed, so it names nobody
		return
	}
	call.tags = make([][]wire.Tag, 3*len(c.node.Roster().Cells))
	for place := range call.tags {
		peer := c.mesh.Cell(place / 3)[place%3]
		if peer == nil {
			call.awaited[nil] = place
		} else if !peer.Swamped() && peer.Send(&call.RollQuery) {
			call.awaited[peer] = place
		}
	}
	c.open = append(c.open, call)
	times := reportTimes
	if scale.Factor*len(call.tags) > wire.VastRelays {
		times[len(times)-1] = wire.LastRoll
	}
	c.reportAt(call, times[:])
	if _, seated := call.awaited[nil]; seated { // last, since the answer may come at once
		c.witness.answer(c.node.Key, &call.RollQuery, func(f *wire.RollAnswer) { c.TakeAnswer(nil, f) })
	}
}

func (c *Caller) reportAt(call *call, times []time.Duration) {
	if len(times) == 0 {
		c.end(call)
		return
	}
	call.reporting.Set(c.node.Host, call.sentAt+times[0], func() {
		call.report(c.node.Host.Now())
		c.reportAt(call, times[1:])
	})
}

func (c *Caller) end(ended *call) {
	ended.reporting.Stop()
	c.open = lists.Without(c.open, ended)
	if ended == c.newcomers.calling {
		c.newcomers.calling = nil
		c.callNewcomers()
	}
}

// TakeAnswer takes a relay's answer to a call.
func (c *Caller) TakeAnswer(from *mesh.Peer, f *wire.RollAnswer) {
	call := lists.Find(c.open, func(open *call) bool { return open.Number == f.Number })
	if call == nil {
		return
	}
	place, awaited := call.awaited[from]
	if !awaited {
		return
	}
	delete(call.awaited, from)
	if len(f.Tags) == len(call.Askers) {
		call.tags[place], call.news = f.Tags, true
		call.trips = append(call.trips, c.node.Host.Now()-call.sentAt)
		if !f.Current {
			call.plain.Add(place)
		}
	}
	if len(call.awaited) == 0 {
		call.report(c.node.Host.Now())
		c.end(call)
	}
}

// report tells each device of all the answers so far.
func (c *call) report(now time.Duration) {
	if !c.news {
		return
	}
	c.news = false
	var absent wire.Places
	var present [][]wire.Tag
	for place, tags := range c.tags {
		if tags == nil {
			absent.Add(place)
		} else {
			present = append(present, tags)
		}
	}
	var usualTrip time.Duration
	if len(c.trips) > 0 {
		usualTrip = c.trips[len(c.trips)/2]
	}
	own := make([]wire.Tag, len(present))
	for i, r := range c.requests {
		for j, tags := range present {
			own[j] = tags[i]
		}
		reply := &wire.Roll{Request: [2]byte(c.Askers[i].Nonce[:]), Absent: absent}
		if len(own) > 0 {
			reply.Tags = proof.SumRoll(own, r.itemised)
		}
		if i < c.Proving {
			reply.Proving = &wire.RollProving{Plain: slices.Clone(c.plain), Held: min(now-r.at-usualTrip, wire.LongestHeld)}
		}
		r.reply(reply)
	}
}

// Answer answers another entry relay's call.
func (c *Caller) Answer(from host.Link, f *wire.RollQuery) {
	c.witness.answer(from.Peer(), f, func(answer *wire.RollAnswer) {
		if from.Backlog() < mesh.MostBacklog {
			from.Send(answer)
		}
	})
}
