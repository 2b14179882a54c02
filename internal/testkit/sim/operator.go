package sim

import (
	"crypto/ed25519"
	"slices"
	"time"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// The operator hands rosters and cards to relays over links, so that cuts and liars apply to it.
type operator struct {
	*world.Node
	process *world.Process
	errands map[host.Link]Errand
	Memory  ops.Memory

	givesUp        bool
	givesUpRemoved bool // only on the lost stores of removed relays
}

// An errand ends when a Status shows that its frames were taken in.
type Errand struct {
	To      *Relay
	Frames  []wire.Frame
	version uint64 // if set, it is run again until a relay with this roster has answered
}

func newOperator(n *Network) *operator {
	o := &operator{Node: n.Add("operator", roster.KeyOf(n.Enroller)), errands: make(map[host.Link]Errand)}
	o.Start(func(p *world.Process) host.Machine { o.process = p; return o })
	return o
}

func (o *operator) Run(e Errand) {
	l := o.process.Dial(host.Route{Key: e.To.Key, Addresses: e.To.Entry.Addresses})
	o.errands[l] = e
	o.process.After(10*time.Second, func() {
		l.Close()
		o.Closed(l, nil)
	})
}

func (o *operator) Opened(l host.Link) {
	for _, f := range o.errands[l].Frames {
		l.Send(f)
	}
	l.Send(new(wire.StatusRequest))
}

func (o *operator) Received(l host.Link, f wire.Frame) {
	if status, ok := f.(*wire.Status); ok && status.Version >= o.errands[l].version {
		delete(o.errands, l)
		l.Close()
	}
}

func (o *operator) Closed(l host.Link, _ error) {
	if e := o.errands[l]; e.version > 0 {
		o.process.After(time.Second, func() { o.retry(e) })
	}
	delete(o.errands, l)
}

// retry turns to the present relays once the one that it was for has lost its seat.
func (o *operator) retry(e Errand) {
	targets := []*Relay{e.To}
	if !e.To.Seated() {
		targets = e.To.Net.Seated()
	}
	for _, e.To = range targets {
		o.Run(e)
	}
}

// PublishCards gives first cards to their owners, and other records to all seated relays, trying until each has them.
func (n *Network) PublishCards(cards ...*card.Card) {
	n.Published = append(n.Published, cards...)
	current := n.Bundle.Roster
	for _, r := range n.Seated() {
		elsewhere := func(c *card.Card) bool { return holder.Plain(c) && current.Cells[current.Home(c.Name)].Name != r.Cell }
		if its := slices.DeleteFunc(slices.Clone(cards), elsewhere); len(its) > 0 {
			n.Operator.Run(Errand{r, cardsFrames(its), current.Version})
		}
	}
}

// Republish gives every seated relay every card that was published, as the manual says to after a
// cell is lost whole. Like the last desk, it offers them as all that there are only if no cell can vouch, or status says so.
func (n *Network) Republish() {
	n.Logf("the cards are published again")
	frames, vouching, vouched := cardsFrames(n.Published), make(map[string]int), false
	for _, r := range n.Seated() {
		if status := r.Status(); r.Honest() && status.Version == n.Bundle.Roster.Version && !status.LacksRecords {
			vouching[r.Cell]++
		}
		vouched = vouched || vouching[r.Cell] == 2
	}
	if !vouched || n.Survey().LackingCards() != nil {
		frames = append(frames, &wire.RecordsOffered{Complete: true})
	}
	for _, r := range n.Seated() {
		n.Operator.Run(Errand{r, frames, n.Bundle.Roster.Version})
	}
}

// PublishCardsVia gives cards to some relays only.
func (n *Network) PublishCardsVia(via []*Relay, cards ...*card.Card) {
	n.Published = append(n.Published, cards...)
	for _, r := range via {
		n.Operator.Run(Errand{r, cardsFrames(cards), n.Bundle.Roster.Version})
	}
}

// cardsFrames splits cards as the operator's tools do.
func cardsFrames(cards []*card.Card) (frames []wire.Frame) {
	for batch := range slices.Chunk(cards, wire.MaxBatch/2) {
		frames = append(frames, CardsFrame(batch...))
	}
	return frames
}

// Sign signs the next roster, with whatever change makes of it, and starts the relays that are
// new in it. Nobody else has it yet.
func (n *Network) Sign(change func(*roster.Roster)) *roster.Bundle {
	next := rostertest.Next(n.Bundle, n.Time().Truncate(time.Second))
	next.Version = max(n.Bundle.Roster.Version, n.Root.Head().Generation*roster.Window) + 1
	if change != nil {
		change(&next)
	}
	n.release(n.sign(next))
	return n.Bundle
}

func (n *Network) sign(r roster.Roster) *roster.Bundle {
	if r.Issued.IsZero() {
		r.Issued = n.Time()
	}
	if r.Expires.IsZero() {
		r.Expires = r.Issued.Add(n.Config.Life)
	}
	return n.Root.Sign(r)
}

func (n *Network) release(b *roster.Bundle) {
	n.Logf("roster %d is signed", b.Roster.Version)
	before := n.Bundle
	if before != nil {
		n.checkSeats(before.Roster, b.Roster)
	}
	n.Bundle, n.Bundles, n.Signed[b.Sum()] = b, append(n.Bundles, b), true
	for _, r := range n.Relays {
		if !r.born {
			// A spare may have been started before the roster that seats it was signed.
			r.born, r.Disk = true, n.Pinned(b)
			if before != nil && n.Spares {
				r.Disk = n.Pinned(before)
			}
			r.Start()
		}
	}
}

// Publish hands the newest roster to some relays or, with none named, to all and to the mirrors.
func (n *Network) Publish(via ...*Relay) {
	data := n.Bundle.Bytes()
	n.Logf("roster %d is published via %v", n.Bundle.Roster.Version, via)
	if via == nil {
		n.Mirror.Page, n.Recovery.Page = data, data
		via = slices.DeleteFunc(slices.Clone(n.Relays), func(r *Relay) bool { return r.Destroyed })
	}
	for _, r := range via {
		n.Operator.Run(Errand{r, []wire.Frame{&wire.Roster{Data: data}}, 0})
	}
}

// Renew signs the same roster with a new expiry.
func (n *Network) Renew() { n.Sign(nil) }

// Succeed replaces the root, which then signs the same roster.
func (n *Network) Succeed() {
	n.Logf("the root is succeeded")
	n.Root.Succeed()
	n.Renew()
}

// Burn signs a roster that gives a relay's seat to a fresh one, which it returns.
func (n *Network) Burn(old *Relay) *Relay {
	fresh := n.NewRelay(old.Cell)
	n.Logf("%s is burned, for %s", old, fresh)
	n.Sign(func(r *roster.Roster) {
		cell, seat, _ := n.Bundle.Roster.Find(old.Key)
		rostertest.Burn(r, r.Version, cell, seat, fresh.Entry)
	})
	return fresh
}

// ReplaceCell signs a roster with three fresh relays in a cell's seats.
func (n *Network) ReplaceCell(name string) {
	n.Logf("cell %s is replaced", name)
	n.Sign(func(r *roster.Roster) { r.Cells[Unseat(r, name)].Relays = n.NewCell(name).Relays })
}

// AddCell signs a roster with one more cell. An empty name takes the next that is free.
func (n *Network) AddCell(name string) string {
	if name == "" {
		name = n.nextCellName()
	}
	n.Logf("cell %s is added", name)
	n.Sign(func(r *roster.Roster) {
		cell := n.NewCell(name)
		cell.Added = r.Issued
		r.Cells = append(r.Cells, cell)
	})
	return name
}

// RetireCell signs a roster without a cell.
func (n *Network) RetireCell(name string) {
	n.Logf("cell %s is retired", name)
	n.Sign(func(r *roster.Roster) {
		i := Unseat(r, name)
		r.Cells = slices.Delete(r.Cells, i, i+1)
	})
}

// Unseat lists a whole cell's relays as removed, and returns its index.
func Unseat(r *roster.Roster, name string) int {
	i := slices.IndexFunc(r.Cells, func(c roster.Cell) bool { return c.Name == name })
	for _, relay := range r.Cells[i].Relays {
		r.Removed = append(r.Removed, roster.Removed{Relay: relay, Cell: name, Version: r.Version, At: r.Issued, Awaited: true})
	}
	return i
}

// ChangeEnroller signs a roster with a new enroller. The old one is retired, or else disowned
// together with all the retired ones, as publish demands.
func (n *Network) ChangeEnroller(retire bool) (old ed25519.PrivateKey) {
	old, n.Enroller = n.Enroller, rostertest.NewKey(n)
	n.Operator.Key = roster.KeyOf(n.Enroller)
	n.disownedSome = n.disownedSome || !retire
	n.Logf("the enroller is changed; retired: %v", retire)
	n.Sign(func(r *roster.Roster) {
		r.Enrollers = []roster.Key{n.Operator.Key}
		if retire {
			r.RetiredEnrollers = append(r.RetiredEnrollers, roster.KeyOf(old))
		} else {
			r.RetiredEnrollers = nil
		}
	})
	return old
}

// Survey is the verdict of the operator's own tool on what the relays say just now.
func (n *Network) Survey() *ops.Survey {
	s := ops.Judge(n.Bundle, n.Statuses(), n.Time())
	n.Must(s.WriteOff(n.writtenOff))
	for _, r := range s.Relays {
		// Writing off a removed relay gives up what it holds, so the operator lets it hand that on first.
		lost := !r.Status.LostStore.IsZero() && (!r.StillHandsOn() || !n.ByKey[r.Key].Honest())
		// Files that only failed for a while come back by themselves, so she waits for those.
		lost = lost && (n.ByKey[r.Key].meddledWith || !n.ByKey[r.Key].filesFailed)
		gone := r.Gone() && n.ByKey[r.Key].Destroyed
		if (n.Operator.givesUp && (lost || gone)) || (n.Operator.givesUpRemoved && lost && r.Removed && n.ByKey[r.Key].meddledWith) {
			n.Must(s.WriteOff([]string{r.Name}))
		}
	}
	n.Operator.Memory.Reconcile(s)
	n.checkHandOvers(s)
	return s
}

func (n *Network) Statuses() map[roster.Key]wire.Status {
	said := make(map[roster.Key]wire.Status)
	for _, r := range n.Relays {
		if r.Up() && !r.Paused() {
			said[r.Key] = r.Status()
		}
	}
	return said
}

// WriteOffLosses stops waiting, from now on, for each lost store and each destroyed relay, as status
// advises after a cell has had two faults at once.
func (n *Network) WriteOffLosses() { n.Operator.givesUp = true }

// WriteOff stops waiting for a removed relay that will never say that it is settled.
func (n *Network) WriteOff(r *Relay) { n.writtenOff = append(n.writtenOff, r.Name) }

// Settled reports whether the system calls every cell safe to burn.
func (n *Network) Settled() bool { return n.Survey().Settled() }

// Steal signs as a thief of the root would: the last version of its range, dated 2100, with one
// cell of the thief's own that confirms mail and keeps none. The operator knows nothing of it.
func (n *Network) Steal() (*roster.Bundle, []*Relay) {
	thief, first := *n.Root, len(n.Relays)
	wish := rostertest.Next(n.Bundle, time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC))
	wish.Version = (thief.Head().Generation+1)*roster.Window - 1
	for _, cell := range wish.Cells {
		Unseat(&wish, cell.Name) // so that they hand their mail over
	}
	wish.Cells, wish.Mirrors = []roster.Cell{n.NewCell("thief")}, []string{"https://thief.test/roster"}
	b := thief.Sign(wish)
	n.Logf("a thief signs roster %d", b.Roster.Version)
	n.Bundles, n.Signed[b.Sum()], n.stolen[b.Roster.Version] = append(n.Bundles, b), true, true
	for _, r := range n.Relays[first:] {
		r.born, r.Disk = true, n.Pinned(b)
		r.Turn("freeze", "drop")
	}
	return b, slices.Clone(n.Relays[first:])
}
