package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/label"
	old "tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/relay"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// TestUpgraded is TestRandom with one more pair, whose mail was under way when the network left 2.1.0.
func TestUpgraded(t *testing.T) {
	runSeeds(t, func(t *testing.T, config Config) *Network {
		s := newStorm(t, config)
		if s.Config.Limits != (relay.Limits{}) { // the old relays would have refused so much mail
			return s.Network
		}
		p := newOldPair(s.Network, fork(s.IntN(int(forks))))
		p.convert(s.OneIn(2))
		p.writer.Start()
		woken := []*Device{p.writer, p.reader}[:1+s.IntN(2)]
		s.after(s.Between(0, 20*time.Second), woken[len(woken)-1].Start)
		for range s.IntN(6) {
			d := pick(s, woken)
			s.after(s.Between(0, 20*time.Second), func() { s.crash(d.Node); s.later(d.Start) })
		}
		if s.OneIn(3) {
			p.reader.Delay, p.reader.Rate = s.Between(50*time.Millisecond, 600*time.Millisecond), 3000<<s.IntN(6)
		}
		s.rage(s.some(faults))
		s.calm()
		p.check()
		return s.Network
	})
}

func TestOldMailOfTwoStoresIsMarkedWhereItsOrderIsUnknown(t *testing.T) {
	for kind := range forks {
		n, _, _ := Script(t, Config{Cells: 1})
		p := newOldPair(n, kind)
		p.isQuiet = true
		p.convert(true)
		ReplaceHome(n, p.reader)
		p.check()
	}
}

func TestOldMailThatIsSentAgainIsCountedOnce(t *testing.T) {
	n, _, _ := Script(t, Config{Cells: 1})
	p := newOldPair(n, noFork)
	p.convert(true)
	p.writer.Start()
	waiting := int64(p.writer.Status().Undelivered)
	expect := func(when string, want int64) {
		t.Helper()
		n.Run(minute)
		for _, r := range n.Seated() {
			if got := r.Status().Queued; got != want {
				t.Errorf("%s, %s counts %d letters for %d messages", when, r, got, want)
			}
		}
	}
	expect("once they are sent again", waiting)
	n.Relays[0].Kill()
	n.Relays[0].Start()
	n.Burn(n.Relays[1])
	n.Publish()
	expect("after a restart and a burn", waiting)
	p.reader.Start()
	expect("once they are delivered", 0)
}

// moves are the ways in which a mailbox gets new owners.
var moves = map[string]func(*oldPair){
	"replaced": func(p *oldPair) { p.ReplaceCell(p.reader.Home()[0].Cell) },
	"retired":  func(p *oldPair) { p.RetireCell(p.reader.Home()[0].Cell) },
	"added":    func(p *oldPair) { AddHomeFor(p.Network, p.reader) },
}

func TestOldMailArrivesWhileItsMailboxMoves(t *testing.T) {
	for name, move := range moves {
		for kind := range forks {
			t.Run(fmt.Sprint(name, kind), func(t *testing.T) {
				n, _, _ := Script(t, Config{Cells: 2})
				p := newOldPair(n, kind)
				p.convert(n.OneIn(2))
				move(p)
				n.Publish()
				p.check()
			})
		}
	}
}

func TestOldMailDoesNotWaitForGoodForALetterThatDoesNotOpen(t *testing.T) {
	n, _, _ := Script(t, Config{Cells: 1})
	p := newOldPair(n, replacedSender)
	last := p.lost[len(p.lost)-1]
	last.key[0]++
	last.add()
	p.convert(false)
	p.reader.Start()
	want := len(waitingIn(p.segments()...)) - 1
	n.Await("all the letters that open", 2*timers.LongestHold, func() bool { return len(p.reader.Endpoint.Inbox(0, math.MaxInt)) == want })
}

// Nothing shows whether a sender has sent all of it again.
func TestAReplacementIsWarnedOnceOfItsPredecessorsOldMail(t *testing.T) {
	for _, sendsAgain := range []bool{true, false} {
		n, _, _ := Script(t, Config{Cells: 1})
		p := newOldPair(n, noFork)
		p.convert(sendsAgain)
		next := n.outsider("reader", 2)
		p.writer.Start()
		next.Start()
		n.Run(minute)
		n.outsider("writer", 2)
		next.Kill()
		next.Start()
		if n.Run(minute); len(next.Gaps()) != 1 || !next.Gaps()[0].Unsure {
			t.Errorf("it has %d messages, and the gaps %v", len(next.Endpoint.Inbox(0, math.MaxInt)), next.Gaps())
		}
	}
}

func TestMoreOldLettersThanAPhoneHoldsArrive(t *testing.T) {
	n, _, _ := Script(t, Config{Cells: 1})
	p := newOldPair(n, replacedSender)
	lengthen := func(chain []*oldSegment, by int) []*oldSegment {
		for range by {
			prev := chain[len(chain)-1]
			seg := newOldSegment(prev.from, p.reader, prev.header.Index+2, prev)
			for range old.MaxNumber {
				seg.add()
			}
			chain = append(chain, seg)
		}
		return chain
	}
	// The lost store's letters are pushed last, and are so many that the phone must shed some while they come.
	p.living, p.lost = lengthen(p.living, 36), lengthen(p.lost, 5)
	p.convert(false)
	p.check()
}

// A fork is how a sender's old mail came to be from two stores. The later one's clock was behind.
type fork uint8

const (
	noFork          fork = iota
	restoredUnder21      // relays noted the arrivals
	restoredUnder20      // only the sender's mark tells
	replacedSender
	forks
)

// An oldPair is outside the ledger, which follows only mail that it has seen leave.
type oldPair struct {
	*Network
	writer, reader *Device
	common         *oldSegment   // that both stores had, if the sender was restored
	lost, living   []*oldSegment // each store's own
	isQuiet        bool          // no fault has given cause for a mark
}

func (n *Network) outsider(name string, serial uint64) *Device {
	d := n.NewDevice(name, serial)
	n.Devices, d.Unwatched, d.Role = n.Devices[:len(n.Devices)-1], true, nil
	n.PublishCards(d.Card)
	return d
}

func newOldPair(n *Network, kind fork) *oldPair {
	p := &oldPair{Network: n, writer: n.outsider("writer", 1), reader: n.outsider("reader", 1)}
	now := uint64(n.Time().Unix())
	p.common = p.chain(now-9000, nil)[0]
	p.common.acked = n.IntN(len(p.common.letters) + 1)
	if kind != noFork {
		p.lost = p.chain(now-5000, p.common)
	}
	switch kind {
	case noFork:
		p.living = p.chain(now-1000, p.common)
	case restoredUnder21:
		p.living = p.chain(now-7000, p.common)
		for _, seg := range p.living {
			seg.arrived = now - 1000
		}
	case restoredUnder20:
		p.living = p.chain(p.common.header.Index+1, p.common, label.Field{Kind: label.AfterBreak})
	case replacedSender:
		p.writer = n.outsider("writer", 2)
		p.living = p.chain(now-20000, nil)
	}
	return p
}

// chain writes a few segments. The very first letter has the fields.
func (p *oldPair) chain(index uint64, prev *oldSegment, fields ...label.Field) (chain []*oldSegment) {
	for range 1 + p.IntN(3) {
		seg := newOldSegment(p.writer, p.reader, index, prev)
		for range 1 + p.IntN(old.MaxNumber>>p.IntN(6)) {
			seg.add(fields...)
			fields = nil
		}
		chain, prev, index = append(chain, seg), seg, index+1+uint64(p.IntN(2))
	}
	return chain
}

func (p *oldPair) segments() []*oldSegment {
	return slices.Concat([]*oldSegment{p.common}, p.lost, p.living)
}

// convert upgrades a cell that has settled. The sender sends its own mail again, unless it has lost it.
func (p *oldPair) convert(sendsAgain bool) {
	for _, r := range p.reader.Home() {
		r.convertFrom(p.segments())
	}
	p.reader.convert(p.common.putInInbox)
	p.writer.convert(func(store *world.Store) {
		for _, seg := range slices.Concat([]*oldSegment{p.common}, p.living) {
			if sendsAgain && seg.from == p.writer {
				seg.putInOutbox(store)
			}
		}
	})
	AwaitSettled(p.Network)
}

func waitingIn(segments ...*oldSegment) (texts []string) {
	for _, seg := range segments {
		texts = append(texts, seg.texts[seg.acked:]...)
	}
	return texts
}

// check requires each message once, whole, and marked as a possible repeat. One store's mail comes in order, with no other
// mark. Nothing proves the order of two stores' mail, so what is overtaken there must be marked.
func (p *oldPair) check() { p.checkWithin(2 * settleBound) }

func (p *oldPair) checkWithin(limit time.Duration) {
	want := waitingIn(p.segments()...)
	for _, d := range []*Device{p.writer, p.reader} {
		d.Unthrottle()
		d.Start()
		d.Import(p.Bundle)
		if len(p.Bundle.Roster.RetiredEnrollers) > 0 {
			p.PublishCards(d.Reissue())
		}
	}
	inbox := func() []report.Incoming { return p.reader.Endpoint.Inbox(0, math.MaxInt) }
	if !p.Within(limit, func() bool { return len(inbox()) >= len(want) && p.writer.Status().Undelivered == 0 }) {
		p.Failf("P2: %d of %d old messages have come, and the sender has %d undelivered\n%s", len(inbox()), len(want), p.writer.Status().Undelivered, p.describe())
	}
	p.Run(restSpan)
	var got []string
	latest := 0
	for _, in := range inbox() {
		got = append(got, string(in.Body))
		written := slices.Index(want, string(in.Body))
		if marked := in.Late || in.OrderUnknown; !in.MayRepeat || (!marked && written < latest) || (in.Late && p.lost == nil) || (marked && p.lost == nil && p.isQuiet) {
			p.Failf("P2: old message %d came after %d, as %+v", written, latest, in)
		}
		latest = max(latest, written)
	}
	hasInOrder := func(other []*oldSegment) bool {
		isOthers := func(text string) bool { return slices.Contains(waitingIn(other...), text) }
		return slices.Equal(slices.DeleteFunc(slices.Clone(got), isOthers), slices.DeleteFunc(slices.Clone(want), isOthers))
	}
	firstStore := p.lost
	if p.common.from != p.writer {
		firstStore = append([]*oldSegment{p.common}, p.lost...)
	}
	if !hasInOrder(firstStore) || !hasInOrder(p.living) || len(p.reader.Gaps()) > 0 {
		p.Failf("P2: the old mail came with the gaps %v as\n%s\nand not as\n%s", p.reader.Gaps(), got, want)
	}
}
