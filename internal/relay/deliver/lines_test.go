package deliver_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/testkit/relaytest"
)

// A desk is a phone to which many have written.
type desk struct {
	*phone
	letters map[wire.ID]*relaytest.Letter
}

func newDesk(t *testing.T) *desk {
	return &desk{&phone{Lone: relaytest.New(t)}, make(map[wire.ID]*relaytest.Letter)}
}

func (d *desk) write(from, size int, change func(*wire.Letter)) *relaytest.Letter {
	l := d.NewLetter(relaytest.Card(from, 1), relaytest.Card(0, 1), nil, size).With(change)
	d.Add(l)
	d.letters[l.ID] = l
	return l
}

func asText(*wire.Letter) {}

func asAsk(l *wire.Letter) { l.Form, l.Date = wire.KeyAsk, wire.MaxDate }

// takeOne answers the first letter that has been pushed, as a slow link would.
func (d *desk) takeOne(t *testing.T) *relaytest.Letter {
	t.Helper()
	d.World.Run(20 * milli)
	if len(d.pushed) == 0 {
		t.Fatal("nothing more is pushed")
	}
	l := d.letters[d.pushed[0].Letter.ID]
	answer := d.NewAck(l)
	if d.pushed = d.pushed[1:]; l.Ref.IsKeyLetter() {
		answer.Kind, answer.Ref = wire.Refused, l.Ref
	}
	d.Take(answer, mailbox.Arrival{Date: l.Date})
	return l
}

func TestALongTextPassesTheAsksOfAllOtherSenders(t *testing.T) {
	d := newDesk(t)
	for from := range 300 {
		d.write(1+from, 1800, asAsk)
	}
	d.connect(0)
	d.takeOne(t)
	flying, text := len(d.pushed), d.write(301, 1500, asText)
	for taken := 0; d.takeOne(t) != text; taken++ {
		if taken > flying {
			t.Fatalf("the text waits behind more than the %d asks that were on their way", flying)
		}
	}
	for range 300 - flying - 2 {
		d.takeOne(t)
	}
}

func TestAStandbyNoticesNoAskWhileTheDeviceTakesMail(t *testing.T) {
	d := newDesk(t)
	for from := range 100 {
		d.write(1+from, 1800, asAsk)
	}
	d.connect(1)
	for range 100 {
		l := d.write(101, 0, asText)
		d.World.Run(100 * milli)
		d.Acknowledge(l)
	}
	if slices.ContainsFunc(d.noticed, wire.Ref.IsKeyLetter) {
		t.Error("an ask was noticed beside mail")
	}
	if d.World.Run(10 * time.Second); !slices.ContainsFunc(d.noticed, wire.Ref.IsKeyLetter) {
		t.Error("no ask was noticed on an idle link, though the lead may withhold them")
	}
}

// The letters are cold, so a look at a stream reads a row.
func TestTheWorkOfOneTurnDoesNotGrowWithTheSenders(t *testing.T) {
	dearest := func(senders int) (rows, looks int) {
		d := newDesk(t)
		for from := range senders {
			d.write(1+from, 1500, asText)
		}
		d.World.Run(2 * time.Second)
		d.Restart()
		d.World.Run(time.Minute)
		d.Machine.DearestTurn = 0
		d.connect(0)
		for range 900 {
			d.takeOne(t)
		}
		before := d.feeds.Looks()
		for range 50 {
			d.takeOne(t)
		}
		return d.Machine.DearestTurn, (d.feeds.Looks() - before) / 50
	}
	fewRows, fewLooks := dearest(1000)
	if rows, looks := dearest(40_000); rows > 2*fewRows || looks > fewLooks+2 || looks > 8 {
		t.Errorf("the dearest turn touched %d rows among 1,000 senders, and %d among 40,000. An ack took %d looks, and %d", fewRows, rows, fewLooks, looks)
	}
}

func TestAStandbyNamesALetterThatALaggingLeadHasNotPushed(t *testing.T) {
	d := newDesk(t)
	d.connect(1)
	d.Machine.Do(func() {
		d.feed.Prefer(wire.Prefer{Rank: 1, RetryTimeout: 60 * milli, Rate: 1 << 20})
		d.feed.Prefer(wire.Prefer{Rank: 1, RetryTimeout: 600 * milli, Rate: 1 << 20}) // as the overload has made it
	})
	d.Node.NoteOverload(time.Hour)
	d.Node.NoteMateLags(true)
	var texts []*relaytest.Letter
	for from := range 100 {
		texts = append(texts, d.write(1+from, 0, asText))
	}
	for _, l := range texts[:10] { // the lead still makes progress
		d.World.Run(100 * milli)
		d.Acknowledge(l)
	}
	if !slices.Contains(d.noticed, texts[len(texts)-1].Ref) {
		t.Errorf("%d letters were noticed, and not the newest", len(d.noticed))
	}
}
