// Package relaytest runs a relay's cards and mail store alone, in a simulated world. It is for
// tests of what cannot be seen from outside a relay. The protocol is tested in package sim.
package relaytest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/cards"
	"tideline.example/driftwood/internal/relay/hashtree"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/mesh"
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
	Limits  mailbox.Limits // read at each start

	Node  *node.Node
	Cards *cards.Directory
	Mail  *mailbox.Store

	CatchingUp bool
	LastSerial wire.Serial // of all devices' answers

	t        testing.TB
	signer   *rostertest.Authority
	lastDate wire.Date
}

// New starts a Lone.
func New(t testing.TB) *Lone {
	l := &Lone{t: t, World: world.New(1)}
	cells, keys := rostertest.Cells(l.World, 1)
	seat := cells[0].Relays[0]
	l.Machine, l.Key = l.World.Add(seat.Name, seat.Key), keys[seat.Key]
	l.signer = rostertest.New(l.World, "test")
	bundle := l.signer.Sign(roster.Roster{Cells: cells, Enrollers: []roster.Key{Enroller}})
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
		keeper, err := trust.NewKeeper(p, l.Machine.Disk, func(*roster.Bundle) { l.followRoster() })
		l.must(err)
		l.Node = node.New(node.Services{
			Host: p, Store: p.Store, Keeper: keeper, Key: roster.KeyOf(l.Key),
			Log: slog.New(slog.DiscardHandler), Chance: host.NewChance(p), Counters: new(node.Counters),
		})
		l.Node.Adopt()
		p.Store.Put([]byte{node.FillingTable}, []byte{1, 0}) // it lacks no record
		l.Cards, err = cards.Load(l.Node, mesh.New(l.Node), alone{l})
		l.must(err)
		l.Mail = mailbox.New(mailbox.Config{Node: l.Node, Cards: l.Cards, Limits: l.Limits, Ready: func() bool { return !l.CatchingUp }})
		l.must(l.Mail.Load())
		p.After(timers.Housekeeping, l.housekeep)
		return alone{l}
	})
}

// Publish gives the relay its next roster, issued now. Change may be nil.
func (l *Lone) Publish(change func(*roster.Roster)) {
	next := rostertest.Next(l.Node.Keeper.Bundle(), l.World.Time().Truncate(time.Second))
	if change != nil {
		change(&next)
	}
	l.Machine.Do(func() { l.Node.Keeper.Offer(l.signer.Sign(next).Bytes(), l.must) })
	l.World.Run(time.Second)
}

func (l *Lone) followRoster() {
	l.Node.Adopt()
	if l.Cards.FollowRoster() {
		l.Mail.FollowEnrollers()
	}
	l.Mail.FollowRoster()
}

func (l *Lone) housekeep() {
	l.Node.Host.After(timers.Housekeeping, l.housekeep)
	l.Mail.Housekeep()
}

// alone stands in for the parts that have links.
type alone struct{ *Lone }

func (a alone) CardChanged(c *card.Card)     { a.Mail.FollowCard(c) }
func (alone) EnrollersChanged()              {}
func (alone) FirstCardsChanged()             {}
func (alone) RecordsPublished()              {}
func (alone) FillingChanged()                {}
func (alone) SlotsChanged()                  {}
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

// Enrol gives the relay the first cards of the devices below a number.
func (l *Lone) Enrol(devices int) {
	l.Machine.Do(func() {
		for device := range devices {
			l.Cards.Learn(Card(device, 1))
		}
	})
}

// A Letter is an unsigned letter, with what the store must be told of it.
type Letter struct {
	wire.Letter
	Ref    wire.Ref
	Sender *card.Card
}

// NewLetter makes a letter of the given size in the quotas, or the least. It is dated now, and follows another
// unless that is nil.
func (l *Lone) NewLetter(from, to *card.Card, after *Letter, size int) *Letter {
	l.lastDate = max(l.lastDate+1, wire.DateOf(l.Node.Keeper.Now()))
	sum := sha256.Sum256(fmt.Append(nil, from.Name, to.Name, l.lastDate))
	made := &Letter{Sender: from, Letter: wire.Letter{
		Form:  wire.Boxed,
		Route: wire.Route{From: from.Name, FromKey: from.KeyID(), To: to.Name, ToKey: to.KeyID()},
		Date:  l.lastDate, ID: wire.ID(sum[:]), Seal: make([]byte, max(size-mailbox.LetterOverhead, 1)),
	}}
	if after != nil {
		made.After = after.Ref
	}
	return made.With(func(*wire.Letter) {})
}

// With returns a changed copy of the letter.
func (l *Letter) With(change func(*wire.Letter)) *Letter {
	changed := *l
	change(&changed.Letter)
	changed.Ref = letter.RefOf(&changed.Letter)
	return &changed
}

// Place is where the letter waits, if it does.
func (l *Letter) Place() mailbox.Place { return mailbox.PlaceOf(&l.Route, l.Ref) }

// Add stores a letter, as an upload would once it is checked.
func (l *Lone) Add(made *Letter) (outcome mailbox.Outcome) {
	l.Machine.Do(func() { outcome = l.Mail.Add(&made.Letter, made.Ref, made.Sender, mailbox.ForUploads) })
	return outcome
}

// Write stores a short letter between the first keys of two devices.
func (l *Lone) Write(from, to int, after *Letter) *Letter {
	l.t.Helper()
	made := l.NewLetter(Card(from, 1), Card(to, 1), after, 0)
	if outcome := l.Add(made); !outcome.New {
		l.t.Fatalf("the letter was not stored: %+v", outcome)
	}
	return made
}

// NewAck makes an unsigned ack of a letter, with today's date and the next serial.
func (l *Lone) NewAck(of *Letter) *wire.Answer {
	l.LastSerial++
	return &wire.Answer{
		From: of.From, To: of.To, ToKey: of.ToKey, Ref: wire.Ref{ID: of.ID}, Serial: l.LastSerial, Day: wire.DayOf(l.Node.Keeper.Now()),
	}
}

// Take hands the store an answer.
func (l *Lone) Take(a *wire.Answer, came mailbox.Arrival) (taken mailbox.Taken) {
	l.Machine.Do(func() { taken = l.Mail.TakeAnswer(a, came) })
	return taken
}

// Acknowledge has a letter's recipient acknowledge it.
func (l *Lone) Acknowledge(of *Letter) *wire.Answer {
	ack := l.NewAck(of)
	l.Take(ack, mailbox.Arrival{Date: of.Date})
	return ack
}

// Digest is what a cellmate would compare.
func Digest(mail *mailbox.Store) wire.Digest {
	var digests []wire.Digest
	for group := range wire.Fanout {
		digests = append(digests, mail.Hash(group).Digest)
	}
	return hashtree.Combine(digests)
}
