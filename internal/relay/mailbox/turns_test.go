package mailbox_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/testkit/relaytest"
)

// chained starts a relay that has some letters, each behind the last, none of which is in memory.
func chained(t *testing.T, letters int) (l *relaytest.Lone, first *relaytest.Letter) {
	l = enrolled(t, 2, mailbox.Limits{})
	first = l.Write(0, 1, nil)
	for last, i := first, 1; i < letters; i++ {
		last = l.Write(0, 1, last)
	}
	restart(l)
	l.Machine.DearestTurn = 0
	return l, first
}

func TestAChainBehindAFalseSignatureGoesInShortTurns(t *testing.T) {
	relaytest.ExpectShortTurns(t, 1500, func(count int) int {
		l, first := chained(t, count)
		other := l.Write(0, 1, nil)
		l.Machine.Do(func() { l.Mail.DropFalse(first.Place()) })
		l.Write(0, 1, first) // it comes while the rest is being deleted
		l.World.Run(time.Second)
		expectWaiting(t, l, other)
		return l.Machine.DearestTurn
	})
}

func TestADaysAnswersEndInShortTurnsBesideALongQueue(t *testing.T) {
	relaytest.ExpectShortTurns(t, 1500, func(count int) int {
		l, _ := chained(t, count)
		plain, named := l.Write(0, 1, nil), l.Write(0, 1, nil)
		l.Write(0, 1, named)
		for _, each := range []*relaytest.Letter{plain, named, draft(l, nil)} {
			l.Acknowledge(each)
		}
		restart(l)
		l.Machine.Kill()
		l.World.Run(32 * day)
		l.Restart()
		l.Machine.DearestTurn = 0
		l.Publish(nil)
		l.World.Run(time.Minute)
		if isKept(l, plain) || !isKept(l, named) {
			t.Errorf("kept: the plain %v, the named %v", isKept(l, plain), isKept(l, named))
		}
		return l.Machine.DearestTurn
	})
}

func TestALeapOfManyStretchesIsSearchedInShortTurns(t *testing.T) {
	relaytest.ExpectShortTurns(t, 1500, func(count int) int {
		l, found := enrolled(t, 2, mailbox.Limits{}), 0
		for range count {
			l.LastSerial += 1 << 20
			l.Acknowledge(draft(l, nil))
		}
		l.Machine.Do(func() {
			l.Mail.EachAnswerWithin(draft(l, nil).Place().To, wire.Leap{First: 1, Last: wire.MaxSerial}, func(*wire.Answer) { found++ }, func() {})
		})
		l.World.Run(time.Second)
		if found != count {
			t.Errorf("%d of %d answers were found", found, count)
		}
		return l.Machine.DearestTurn
	})
}

func TestOneAnswerThatIsSignedAgainAndAgainTakesBoundedRoom(t *testing.T) {
	const limit = 64
	l := enrolled(t, 2, mailbox.AnswerLimit(limit))
	only := draft(l, nil)
	for range 20 * limit {
		l.LastSerial += 1 << 20
		l.Acknowledge(only)
		l.World.Run(time.Millisecond)
	}
	if rows := rowsIn(l, node.SerialTable); rows > 3*limit || l.Mail.Newest(only.Place().To).Serial != l.LastSerial {
		t.Errorf("it has left %d rows, or its newest is lost", rows)
	}
}

func TestManyFalseSignaturesInOneQueueGoInAFewPasses(t *testing.T) {
	l := enrolled(t, 2, mailbox.Limits{})
	var forged []*relaytest.Letter
	for range 3000 {
		forged = append(forged, l.Write(0, 1, nil))
	}
	sound := l.Write(0, 1, nil)
	l.Machine.Do(func() {
		for _, each := range forged {
			l.Mail.DropFalse(each.Place())
		}
	})
	l.World.Run(time.Second)
	expectWaiting(t, l, sound)
}
