package sim

import (
	"testing"
	"time"

	old "tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/testkit/known"
)

func TestOldLettersArriveThroughALongPush(t *testing.T) {
	n, _, _ := Script(t, Config{Cells: 1})
	p := longPush(n)
	p.checkWithin(time.Duration(len(waitingIn(p.segments()...))) * second * 3 / 4)
}

// Some seeds draw few enough letters, so it takes several.
func TestKnownALongPushOfOldLettersIsSlow(t *testing.T) {
	known.Bug(t, "Hundreds of letters from release 2 come slowly on a thin link", "old messages have come")
	for seed := range uint64(6) {
		longPush(New(t, Config{Cells: 1, Devices: 6, Seed: seed + 1})).check()
	}
}

// longPush leaves over 500 old letters waiting for a reader at 30 kbit/s.
func longPush(n *Network) *oldPair {
	p := newOldPair(n, replacedSender)
	for range 8 {
		prev := p.living[len(p.living)-1]
		seg := newOldSegment(prev.from, p.reader, prev.header.Index+2, prev)
		for range old.MaxNumber {
			seg.add()
		}
		p.living = append(p.living, seg)
	}
	p.convert(false)
	n.After(0, func() { Radio(p.reader, 30, 800*time.Millisecond) })
	return p
}
