// Package relaytest runs a relay's cards and mail store alone, in a simulated world. It is for
// tests of what cannot be seen from outside a relay. The protocol is tested in package sim.
package relaytest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"testing"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/cards"
	"tideline.example/driftwood/internal/relay/hashtree"
	"tideline.example/driftwood/internal/relay/mailstore"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// Enroller is the key that the roster trusts.
var Enroller = roster.KeyOf(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))

// A Lone is one relay of a one-cell network, with no links.
type Lone struct {
	World   *world.World
	Machine *world.Node
	Key     ed25519.PrivateKey
	Limits  mailstore.Limits // read at each start

	Node  *node.Node
	Cards *cards.Directory
	Mail  *mailstore.Store

	t testing.TB
}

// New starts a Lone.
func New(t testing.TB) *Lone {
	l := &Lone{t: t, World: world.New(1)}
	cells, keys := rostertest.Cells(l.World, 1)
	seat := cells[0].Relays[0]
	l.Machine, l.Key = l.World.Add(seat.Name, seat.Key), keys[seat.Key]
	bundle := rostertest.New(l.World, "test").Sign(roster.Roster{Cells: cells, Enrollers: []roster.Key{Enroller}})
	l.must(trust.Pin(l.Machine.Disk, bundle, host.Reading{Wall: l.World.Time()}))
	l.Restart()
	return l
}

func (l *Lone) must(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

// Restart kills the relay and loads it from its disk.
func (l *Lone) Restart() {
	l.Machine.Kill()
	l.Machine.Start(func(p *world.Process) host.Machine {
		keeper, err := trust.NewKeeper(p, l.Machine.Disk, func(*roster.Bundle) {})
		l.must(err)
		l.Node = node.New(node.Services{
			Host: p, Store: p.Store, Keeper: keeper, Key: roster.KeyOf(l.Key),
			Log: slog.New(slog.DiscardHandler), Chance: host.NewChance(p), Counters: new(node.Counters),
		})
		l.Node.Adopt()
		l.Cards, err = cards.Load(l.Node, alone{l})
		l.must(err)
		l.Mail = mailstore.New(l.Node, l.Cards, l.Limits)
		l.Mail.Observe(alone{l})
		l.must(l.Mail.Load())
		p.After(timers.Housekeeping, l.housekeep)
		return alone{l}
	})
}

func (l *Lone) housekeep() {
	l.Node.Host.After(timers.Housekeeping, l.housekeep)
	l.Mail.Housekeep()
}

// alone stands in for the parts that have links.
type alone struct{ *Lone }

func (a alone) CardChanged(c *card.Card)     { a.Mail.FollowCard(c) }
func (alone) EnrollersChanged()              {}
func (alone) FillingChanged()                {}
func (alone) SegmentChanged(wire.SegmentID)  {}
func (alone) SegmentDropped(wire.SegmentID)  {}
func (alone) SharingChanged()                {}
func (alone) HandOffsChanged()               {}
func (alone) Opened(host.Link)               {}
func (alone) Received(host.Link, wire.Frame) {}
func (alone) Closed(host.Link, error)        {}

// Card is an unsigned card of the Enroller's. Each serial has another key.
func Card(device int, serial uint64) *card.Card {
	c := &card.Card{Name: fmt.Sprint("device", device), Serial: serial, Enroller: [4]byte(Enroller[:])}
	copy(c.Sig[:], fmt.Sprint(c.Name, serial))
	c.Key = sha256.Sum256(c.Sig[:])
	return c
}

// Ack is a true ack for a pair's segment. With acked 0 it has the anchor.
func Ack(from, to int, index uint64, acked int) wire.Ack {
	sum := sha256.Sum256(fmt.Append(nil, from, to, index))
	return wire.Ack{Segment: wire.SegmentID(sum[:]), Acked: acked, Token: proof.Rewind(wire.Token(sum[16:]), 4, acked)}
}

// Write stores the first letter of a segment, as an upload would once it is checked.
func Write(mail *mailstore.Store, from, to *card.Card, index uint64, anchor wire.Ack) (*mailstore.Segment, wire.Reason) {
	opening := &wire.Opening{Header: wire.Header{To: to.Name, ToKey: to.KeyID(), Index: index, Anchor: anchor.Token}}
	seg := mail.Draft(anchor.Segment, &opening.Header, from)
	defer seg.Release()
	return seg, seg.Add(opening, &wire.OldLetter{Seq: 1, Body: []byte("text")})
}

// Deliver leaves the ack of one letter, and returns the segment's id.
func (l *Lone) Deliver(from, to int, index uint64) wire.SegmentID {
	l.Machine.Do(func() {
		seg, _ := Write(l.Mail, Card(from, 1), Card(to, 1), index, Ack(from, to, index, 0))
		if !seg.Acknowledge(Ack(from, to, index, 1)) {
			l.t.Fatal("a true ack was refused")
		}
	})
	return Ack(from, to, index, 0).Segment
}

// Holding is what the store has of a segment, or zero. It wakes no stream.
func (l *Lone) Holding(id wire.SegmentID) wire.Holding {
	summary, _ := l.Mail.Peek(id)
	return summary.Holding
}

// Digest is what a cellmate would compare.
func Digest(mail *mailstore.Store) wire.Digest {
	var digests []wire.Digest
	for group := range wire.Fanout {
		digests = append(digests, mail.Hash(group).Digest)
	}
	return hashtree.Combine(digests)
}
