package deliver_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/deliver"
	"tideline.example/driftwood/internal/testkit/relaytest"
)

// A phone is device 0, which notes what one relay sends it.
type phone struct {
	*relaytest.Lone
	host.Link
	feeds   *deliver.Feeds
	feed    *deliver.Feed
	pushed  []*wire.Deliver
	noticed []wire.Ref
	alarms  []*wire.Alarm
}

func (p *phone) Send(frame wire.Frame) {
	switch f := frame.(type) {
	case *wire.Deliver:
		p.pushed = append(p.pushed, f)
	case *wire.Alarm:
		p.alarms = append(p.alarms, f)
	case *wire.Offer:
		p.noticed = append(p.noticed, f.Refs...)
	}
}

func (p *phone) connect(rank int) {
	to := p.NewLetter(relaytest.Card(1, 1), relaytest.Card(0, 1), nil, 0).Place().To
	p.Machine.Do(func() {
		p.feeds = deliver.New(p.Node, p.Mail)
		p.feed = p.feeds.Start(p, to, wire.Prefer{Rank: rank, RetryTimeout: time.Second, Rate: 1 << 20})
	})
}

func (p *phone) chain(from, letters int) (chain []*relaytest.Letter) {
	var after *relaytest.Letter
	for range letters {
		after = p.Write(from, 0, after)
		chain = append(chain, after)
	}
	return chain
}

// expect checks what has been pushed since it was last called.
func (p *phone) expect(t *testing.T, want ...*relaytest.Letter) (got []*wire.Deliver) {
	t.Helper()
	p.World.Run(500 * milli)
	got, p.pushed = p.pushed, nil
	if !slices.EqualFunc(got, want, func(f *wire.Deliver, l *relaytest.Letter) bool { return f.Letter.ID == l.ID }) {
		t.Fatalf("%d letters were pushed, and not the %d that were due", len(got), len(want))
	}
	return got
}

func TestEachNamesLettersGoByDateAndTheNamesInTurn(t *testing.T) {
	p := &phone{Lone: relaytest.New(t)}
	one, other := p.chain(1, 3), p.chain(2, 2)
	p.connect(0)
	for i, f := range p.expect(t, one[0], other[0], one[1], other[1], one[2]) {
		if f.Behind || (len(f.Card) > 0) != (i < 2) {
			t.Errorf("letter %d: behind %v, with a card of %d bytes", i, f.Behind, len(f.Card))
		}
	}
}

func TestALetterThatFollowsAnotherChainIsMarkedBehind(t *testing.T) {
	p := &phone{Lone: relaytest.New(t)}
	early := p.NewLetter(relaytest.Card(1, 1), relaytest.Card(0, 1), nil, 0)
	old, restored := p.chain(1, 2), p.chain(1, 2)
	p.connect(0)
	for i, f := range p.expect(t, old[0], old[1], restored[0], restored[1]) {
		if f.Behind != (i == 2) {
			t.Errorf("letter %d is behind: %v", i, f.Behind)
		}
	}
	p.Add(early)
	p.expect(t, early)
}

func TestAPostponedLetterHoldsUpOnlyThoseThatFollowIt(t *testing.T) {
	p := &phone{Lone: relaytest.New(t)}
	stuck, later := p.chain(1, 2000), p.chain(1, 2)
	p.connect(0)
	p.World.Run(500 * milli)
	window := len(p.pushed)
	p.expect(t, stuck[:window]...)
	p.Machine.Do(func() { p.feed.Postpone(stuck[0].From, []wire.Ref{stuck[0].Ref}) })
	p.expect(t, later...)
	p.Acknowledge(later[0])
	p.Acknowledge(later[1])
	p.Write(1, 0, stuck[len(stuck)-1])
	p.expect(t)

	p.Acknowledge(stuck[0])
	p.World.Run(500 * milli)
	if len(p.pushed) < window {
		t.Fatalf("%d letters followed the answer", len(p.pushed))
	}
	p.expect(t, stuck[1:1+len(p.pushed)]...)
}

// A sender that was restored seals its waiting messages again, under new dates.
func TestASecondSealingOfAnAcknowledgedMessageIsDeletedAndNotPushed(t *testing.T) {
	p := &phone{Lone: relaytest.New(t)}
	first := p.Write(1, 0, nil)
	second := first.With(func(l *wire.Letter) { l.Date, l.Again = l.Date+1, true })
	p.Add(second)
	p.World.Run(milli)
	next := p.Write(1, 0, second)
	p.Acknowledge(first)
	p.connect(0)
	p.expect(t, next)
	if p.Mail.Holds(second.Place()) {
		t.Error("the second sealing still waits")
	}
}

func TestAWantedLetterComesAgainWithItsCard(t *testing.T) {
	for rank := range 2 {
		p := &phone{Lone: relaytest.New(t)}
		chain := p.chain(1, 2)
		p.connect(rank)
		p.pushed = nil
		var absent []wire.Ref
		p.Machine.Do(func() { absent = p.feed.Want(chain[0].From, []wire.Ref{{Date: 1}, chain[1].Ref, chain[0].Ref}) })
		if got := p.expect(t, chain...); len(got[1].Card) == 0 || len(absent) != 1 {
			t.Errorf("rank %d: the card has %d bytes, and %d letters are absent", rank, len(got[1].Card), len(absent))
		}
	}
}

// The lead may be withholding it.
func TestAStandbyNoticesALetterFarBehindOneThatIsStuck(t *testing.T) {
	p := &phone{Lone: relaytest.New(t)}
	p.chain(1, 1200)
	later := p.chain(1, 1)[0]
	p.connect(2)
	p.World.Run(10 * time.Minute)
	if !slices.Contains(p.noticed, later.Ref) || len(p.noticed) > 50 {
		t.Errorf("%d refs were noticed, and the later letter's among them: %v", len(p.noticed), slices.Contains(p.noticed, later.Ref))
	}
}

func TestAStandbyStepsInWhenTheLeadStopsInTheMiddleOfABacklog(t *testing.T) {
	p := &phone{Lone: relaytest.New(t)}
	chain := p.chain(1, 100)
	p.connect(2)
	for _, l := range chain[:50] {
		p.World.Run(10 * milli)
		p.Acknowledge(l)
	}
	early := len(p.noticed)
	p.World.Run(5 * time.Second)
	if early > 0 || !slices.Contains(p.noticed, chain[50].Ref) {
		t.Errorf("%d refs were noticed early, and %d in all", early, len(p.noticed))
	}
}
