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
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/signedroll"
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

	keyOf map[roster.Key][]byte // as each relay has said
	keys  *signedroll.Keys      // once those have matched a roster

	forming *call
	leaving host.Alarm
	freeAt  time.Duration // when the next call may leave
	open    []*call       // that await answers
	calls   uint64
}

type call struct {
	wire.RollCall
	roster   *roster.Roster
	requests []request
	batch    *signedroll.Batch

	awaited   map[*mesh.Peer]int // their places in the roster; nil is this relay
	shares    [][]byte           // by place; those that are not yet added
	news      bool               // there is something to report
	adding    bool
	reporting host.Alarm
}

type request struct {
	*wire.RollRequest
	reply func(*wire.Roll)
}

// New returns the Caller of the relay that has the key.
func New(n *node.Node, m *mesh.Mesh, key ed25519.PrivateKey) *Caller {
	w := &witness{signedroll.NewWitness(key), n, make(map[roster.Key]*pace.Ration)}
	return &Caller{node: n, mesh: m, witness: w, keyOf: make(map[roster.Key][]byte)}
}

// Ask takes a device's request, and reports whether it will reply.
func (c *Caller) Ask(f *wire.RollRequest, reply func(*wire.Roll)) bool {
	if f.Version != c.node.Version() {
		return false
	}
	if c.forming != nil && c.forming.Version != f.Version {
		c.send()
	}
	if c.forming == nil {
		c.calls++
		c.forming = &call{RollCall: wire.RollCall{Number: c.calls, Version: f.Version}, roster: c.node.Roster()}
	}
	c.forming.requests = append(c.forming.requests, request{f, reply})
	by := c.node.Host.Now()
	if !f.Hurried {
		by += wire.FreshnessWait
	}
	c.leaving.NoLater(c.node.Host, max(by, c.freeAt), c.send)
	return true
}

func (c *Caller) send() {
	call := c.forming
	c.forming = nil
	c.leaving.Stop()
	if call.Version != c.node.Version() {
		call.reply(nil) // the seats have changed, so it names nobody
		return
	}
	c.freeAt = c.node.Host.Now() + callGap(c.node)
	var nonces [][]byte
	for _, r := range call.requests {
		nonces = append(nonces, r.Nonce[:])
	}
	call.batch = signedroll.NewBatch(c.node.Keeper.Bundle().Sum(), nonces)
	call.Root, call.WantsKey = call.batch.Root(), c.keys == nil || c.keys.Root() != call.roster.RollKeys
	call.awaited, call.shares = make(map[*mesh.Peer]int), make([][]byte, 3*len(call.roster.Cells))
	for place := range call.shares {
		peer := c.mesh.Cell(place / 3)[place%3]
		if peer == nil {
			call.awaited[nil] = place
			c.witness.answer(c.node.Key, &call.RollCall, func(f *wire.RollAnswer) { c.TakeAnswer(nil, f) })
		} else if peer.Send(&call.RollCall) {
			call.awaited[peer] = place
		}
	}
	c.open = append(c.open, call)
	c.reportAt(call, c.node.Host.Now(), reportTimes[:])
}

func (c *Caller) reportAt(call *call, sentAt time.Duration, times []time.Duration) {
	if len(times) == 0 {
		c.end(call)
		return
	}
	call.reporting.Set(c.node.Host, sentAt+times[0], func() {
		c.report(call)
		c.reportAt(call, sentAt, times[1:])
	})
}

func (c *Caller) end(ended *call) {
	ended.reporting.Stop()
	c.open = lists.Without(c.open, ended)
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
	call.shares[place], call.news = f.Share, true
	if call.WantsKey {
		c.keyOf[call.roster.Cells[place/3].Relays[place%3].Key] = f.Key
	}
	if len(call.awaited) == 0 {
		c.report(call)
		c.end(call)
	}
}

// report adds the new shares off the loop, and then tells each device.
func (c *Caller) report(call *call) {
	if !call.news || call.adding {
		return
	}
	shares, keys := call.shares, c.keys
	call.shares, call.news, call.adding = make([][]byte, len(shares)), false, true
	said := make([][]byte, len(shares))
	for place := range said {
		said[place] = c.keyOf[call.roster.Cells[place/3].Relays[place%3].Key]
	}
	proven := func() bool { return keys != nil && keys.Root() == call.roster.RollKeys }
	c.node.Host.Background(func() {
		if !proven() {
			keys, _ = signedroll.NewKeys(said)
		}
		if proven() {
			call.batch.Add(keys, shares)
		} else {
			keys = nil
		}
	}, func() {
		c.keys, call.adding = keys, false
		call.reply(keys)
		if len(call.awaited) == 0 {
			c.report(call)
		}
	})
}

// reply names nobody if the relay lacks the keys.
func (c *call) reply(keys *signedroll.Keys) {
	relays := 3 * len(c.roster.Cells)
	var common wire.Roll
	if keys != nil {
		common.Signature = c.batch.Signature()
		for place := range relays {
			if !slices.Contains(c.batch.Present, place) {
				common.Absent.Mark(place)
			}
		}
	}
	for i, r := range c.requests {
		roll := common
		roll.Request = [2]byte(r.Nonce[:])
		if keys != nil {
			roll.Index, roll.Path = i, c.batch.Path(i)
			for _, place := range r.Lacks(roll.Absent, relays) {
				roll.Keys = append(roll.Keys, keys.Show(place)...)
			}
		}
		r.reply(&roll)
	}
}

// Answer answers another entry relay's call.
func (c *Caller) Answer(from host.Link, f *wire.RollCall) {
	c.witness.answer(from.Peer(), f, func(answer *wire.RollAnswer) {
		if from.Backlog() < mesh.MostBacklog {
			from.Send(answer)
		}
	})
}
