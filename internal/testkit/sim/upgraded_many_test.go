package sim

import (
	"testing"
	"time"

	old "tideline.example/driftwood/internal/protocol/legacy"
)

func TestOldLettersArriveThroughALongPush(t *testing.T) {
	n, _, _ := Script(t, Config{Cells: 1})
	longPush(n).check()
	longPush(New(t, Config{Cells: 1, Devices: 6, Seed: 2})).check() // this draws 700 letters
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
