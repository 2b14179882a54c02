package deliver_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/deliver"
	"tideline.example/driftwood/internal/testkit/relaytest"
)

func TestLettersPastTheBoundOnWatchesAreNoticedAllTheSame(t *testing.T) {
	p := &phone{Lone: relaytest.New(t)}
	p.connect(2)
	p.feeds.Limit(10, 0)
	long, other := p.chain(1, 50), p.chain(2, 1)
	if watches, _ := p.feeds.Totals(); watches != 11 {
		t.Errorf("there are %d watches, and not ten and one for the second name", watches)
	}
	for _, l := range long[:49] {
		p.Acknowledge(l)
	}
	p.World.Run(10 * time.Second)
	if !slices.Contains(p.noticed, long[49].Ref) || !slices.Contains(p.noticed, other[0].Ref) {
		t.Errorf("only %v were noticed", p.noticed)
	}
	p.Machine.Do(p.feed.Stop)
	if watches, _ := p.feeds.Totals(); watches != 0 {
		t.Errorf("%d watches outlast their feed", watches)
	}
}

func TestLettersPostponedPastTheBoundHoldUpNoOthersAndAreNotForgotten(t *testing.T) {
	p := &phone{Lone: relaytest.New(t)}
	var stuck []*relaytest.Letter
	for range 1000 {
		stuck = append(stuck, p.Write(1, 0, nil))
	}
	p.connect(0)
	p.feeds.Limit(1000, 0)
	pushes := 0
	for p.World.Run(100 * milli); len(p.pushed) > 0; p.World.Run(100 * milli) {
		var refs []wire.Ref
		for _, f := range p.pushed {
			refs = append(refs, stuck[slices.IndexFunc(stuck, func(l *relaytest.Letter) bool { return l.ID == f.Letter.ID })].Ref)
		}
		pushes, p.pushed = pushes+len(refs), nil
		p.Machine.Do(func() { p.feed.Postpone(stuck[0].From, refs) })
	}
	if _, postponed := p.feeds.Totals(); postponed != deliver.FewPostponed || pushes != len(stuck) {
		t.Fatalf("%d letters were pushed, and %d are remembered", pushes, postponed)
	}
	p.expect(t, p.Write(2, 0, nil))
	p.expect(t, p.Write(1, 0, nil))

	// An answer shows that the phone can take them after all.
	p.Acknowledge(stuck[0])
	p.World.Run(time.Second)
	if len(p.pushed) == 0 || p.pushed[0].Letter.ID != stuck[deliver.FewPostponed].ID {
		t.Errorf("then %d letters were pushed, and not from the first that was not remembered", len(p.pushed))
	}
	p.Machine.Do(p.feed.Stop)
	if _, postponed := p.feeds.Totals(); postponed != 0 {
		t.Errorf("%d postponed letters outlast their feed", postponed)
	}
}
