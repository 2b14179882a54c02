package mailbox_test

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/internal/testkit/relaytest"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

func summariesOn(l *relaytest.Lone) map[string][]byte {
	rows := maps.Clone(l.Machine.Disk.Table())
	maps.DeleteFunc(rows, func(key string, _ []byte) bool { return key[0] != node.SummaryTable })
	return rows
}

// restartWith puts other rows in the place of the summaries.
func restartWith(l *relaytest.Lone, summaries map[string][]byte) {
	l.Machine.Kill()
	old := summariesOn(l)
	l.Machine.Disk.Edit(func(s *world.Store) {
		for _, key := range slices.Sorted(maps.Keys(old)) {
			s.Delete([]byte(key))
		}
		for _, key := range slices.Sorted(maps.Keys(summaries)) {
			s.Put([]byte(key), summaries[key])
		}
	})
	l.Restart()
}

// A census is all that a store has counted.
type census struct {
	counts []string
	digest wire.Digest
}

func censusOf(l *relaytest.Lone) (c census) {
	l.Machine.Do(func() { c = census{l.Mail.Counts(), relaytest.Digest(l.Mail)} })
	return c
}

func rest(l *relaytest.Lone) { l.World.Run(3 * timers.QueueRest) }

func TestAStartReadsNoIndexRowOfAQueueThatHasRested(t *testing.T) {
	const letters = 3000
	l := enrolled(t, 3, mailbox.Limits{})
	var last *relaytest.Letter
	for range letters {
		last = l.Write(0, 1, last)
	}
	rowsOfAStart := func() int {
		surveyed(t, l, func() {})
		want := censusOf(l)
		l.Machine.DearestTurn = 0
		l.Restart()
		if got := censusOf(l); !reflect.DeepEqual(got, want) {
			t.Errorf("it has counted\n%v\nand had\n%v", got, want)
		}
		return l.Machine.DearestTurn
	}
	rest(l)
	l.Write(2, 1, nil)
	l.World.Run(2 * time.Second)
	if rows := rowsOfAStart(); rows > letters/2 {
		t.Errorf("it read %d rows", rows)
	}
	l.Write(0, 1, last)
	l.World.Run(2 * time.Second)
	if rows := rowsOfAStart(); rows < letters {
		t.Errorf("it read only %d rows, though the long queue had changed", rows)
	}
	rest(l)
	if rows := rowsOfAStart(); rows > letters/2 {
		t.Errorf("it read %d rows after another rest", rows)
	}
}

// The relay is killed at any moment, also while it makes the summaries that a store of 4.0.0 lacks.
func TestAStartFromSummariesCountsWhatTheIndexHolds(t *testing.T) {
	const devices = 4
	l, chance := enrolled(t, devices, mailbox.Limits{}), rand.New(rand.NewPCG(1, 2))
	var written []*relaytest.Letter
	for round := range 150 {
		for range chance.IntN(12) {
			from, to := relaytest.Card(chance.IntN(devices), uint64(1+chance.IntN(2))), relaytest.Card(chance.IntN(devices), 1)
			made := l.NewLetter(from, to, nil, 300+chance.IntN(300))
			switch chance.IntN(8) {
			case 0:
				made = made.With(func(l *wire.Letter) { l.Date = wire.MaxDate }) // as an ask is
			case 1:
				made = made.With(func(l *wire.Letter) { l.Form, l.Date = wire.Converted, wire.Date(1+round) })
			}
			l.Add(made)
			written = append(written, made)
			of := written[chance.IntN(len(written))]
			switch answer := l.NewAck(of); chance.IntN(5) {
			case 0:
				answer.Kind, answer.Ref = wire.Refused, of.Ref
				fallthrough
			case 1, 2, 3:
				l.Take(answer, mailbox.Arrival{Date: of.Date})
			}
			l.World.Run(time.Duration(chance.IntN(1500)) * time.Millisecond)
		}
		l.Restart()
		if round%3 > 0 {
			continue
		}
		got := censusOf(l)
		summaries := summariesOn(l)
		restartWith(l, nil)
		if want := censusOf(l); !reflect.DeepEqual(got, want) {
			t.Fatalf("in round %d the summaries gave\n%v\nand the index\n%v", round, got, want)
		}
		if round%2 == 0 {
			restartWith(l, summaries)
		}
	}
}

func TestWrongSummariesAreMadeAgain(t *testing.T) {
	l := enrolled(t, 4, mailbox.Limits{})
	gone, swapped, shorter := l.Write(0, 1, nil), l.Write(2, 1, nil), l.Write(3, 1, nil)
	last := l.Write(3, 1, shorter)
	longer := l.Write(0, 2, nil)
	rest(l)
	outdated := summariesOn(l)

	waiting := []*relaytest.Letter{last, longer, l.Write(2, 1, nil), l.Write(1, 3, nil)}
	for range 2 * mailbox.HashedATurn {
		longer = l.Write(0, 2, longer)
		waiting = append(waiting, longer)
	}
	for _, of := range []*relaytest.Letter{gone, swapped, shorter} {
		l.Acknowledge(of)
	}
	rest(l)
	right := summariesOn(l)
	l.Restart()
	l.World.Run(time.Second)
	want := l.Mail.Counts()
	wantDigest, _ := surveyed(t, l, func() {})

	garbled, exchanged := maps.Clone(right), maps.Clone(right)
	keys := slices.Sorted(maps.Keys(right))[1:]
	for i, key := range keys {
		garbled[key], exchanged[key] = []byte("no summary"), right[keys[(i+1)%len(keys)]]
	}
	for name, wrong := range map[string]map[string][]byte{"outdated": outdated, "garbled": garbled, "exchanged": exchanged} {
		restartWith(l, wrong)
		if l.Mail.Audited() {
			t.Errorf("%s summaries count as checked at once", name)
		}
		rest(l)
		digest, _ := surveyed(t, l, func() {})
		if got := l.Mail.Counts(); !l.Mail.Audited() || !slices.Equal(got, want) || digest != wantDigest {
			t.Errorf("from %s summaries it has counted\n%v\nand not\n%v", name, got, want)
		}
		expectWaiting(t, l, waiting...)
		if !maps.EqualFunc(summariesOn(l), right, bytes.Equal) {
			t.Errorf("%s summaries are still wrong on the disk", name)
		}
	}
}
