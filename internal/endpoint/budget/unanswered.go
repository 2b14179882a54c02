package budget

import (
	"math"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/pace"
)

// A link can slow at any moment, and nothing can be taken back out of its queue. So the device keeps one ledger of all
// its requests: letters, chunks, look-ups, checks, datagrams, dials and handshakes. The link sends in order, so an answer
// to any of them shows that all earlier ones have left it. Whatever came later is unanswered.
//
// The ledger bounds the mail (HasRoom), and shows a link to be thinner than it was measured (ObserveQueue). It never holds
// back the search for a roster, whose bytes therefore come out of the mail's share.

const (
	// BlindBytes may be unanswered on a link that has not lately shown its rate. They let three short texts take all three
	// ways, and cost the thinnest link 12 s.
	BlindBytes = 3 << 10
	// firstBytes is the same for mail's first tries, so that a short text need not wait behind a long one.
	firstBytes = 4 << 10
	// crampedBytes is the same for a thin link that has lately had a long queue, whose rate may still be overrated.
	crampedBytes = 1 << 10
	// thinQueue is the queue that mail may join on a link that is known to be thin.
	thinQueue = 2500 * time.Millisecond
	// mostEntries bounds the ledger. Beyond it neighbours are merged, which only makes answers clear less.
	mostEntries = 256
)

// Mail is a kind of request that waits for room.
type Mail int

const (
	Letters Mail = iota
	Lookups
	Chunks
	mailKinds
)

type ledger struct {
	entries             []entry          // that may be unanswered, the oldest first
	sent, passed, heard int64            // bytes, ever
	mail                [mailKinds]int64 // what sent was after the latest of each
	credit              float64          // the bytes that have lately passed, as of creditAt
	creditAt            time.Duration

	all    int64         // is sent, and the bytes that nobody answers
	freeAt time.Duration // when the thinnest link would have sent them all
	// When bytes were last asked for, and when that link would have brought them all.
	expectedAt, arrivedAt time.Duration
}

// An entry stands for all that was sent since the one before.
type entry struct {
	at        time.Duration
	sent, all int64 // the ledger's, afterwards
}

// A Mark is the state of the ledger as a request leaves.
type Mark struct{ ahead, heard int64 }

// Owe enters a request's bytes in the ledger.
func (b *Budget) Owe(bytes int) Mark { return b.owe(bytes, bytes) }

func (b *Budget) owe(bytes, occupies int) Mark {
	l, now := &b.ledger, b.now()
	l.sent += int64(bytes)
	b.Occupy(occupies)
	if len(l.entries) == mostEntries {
		for i := range mostEntries / 2 {
			l.entries[i] = l.entries[2*i+1]
		}
		l.entries = l.entries[:mostEntries/2]
	}
	if last := len(l.entries) - 1; last >= 0 && l.entries[last].at == now {
		l.entries = l.entries[:last]
	}
	l.entries = append(l.entries, entry{now, l.sent, l.all})
	return Mark{l.sent - l.passed, l.heard}
}

// Occupy counts bytes that get no answer, such as an ack or the kernel's repeats of a dial.
func (b *Budget) Occupy(bytes int) {
	l, now := &b.ledger, b.now()
	l.all += int64(bytes)
	l.freeAt = min(max(l.freeAt, now)+pace.Transfer(bytes, pace.LeastRate), now+timers.LongestQueue)
}

// Expect counts bytes that the device has asked for, behind which any answer would wait.
func (b *Budget) Expect(bytes int) {
	l, now := &b.ledger, b.now()
	l.expectedAt = now
	l.arrivedAt = min(max(l.arrivedAt, now)+pace.Transfer(bytes, pace.LeastRate), now+timers.LongestQueue)
}

// FreeAt is when the link will have carried all that it was given, even if it has become the thinnest. Time brings that
// nearer at the thinnest link's rate, and answers do at the link's own.
func (b *Budget) FreeAt() time.Duration { return max(b.ledger.freeAt, b.ledger.arrivedAt) }

// OweMail is Owe for a letter, a chunk or a look-up.
func (b *Budget) OweMail(kind Mail, bytes int) {
	if kind == Lookups { // its bytes come down
		b.owe(bytes, bytes/6)
		b.Expect(bytes)
	} else {
		b.Owe(bytes)
	}
	b.ledger.mail[kind] = b.ledger.sent
}

// Hear counts bytes that have come down the link.
func (b *Budget) Hear(bytes int) { b.ledger.heard += int64(bytes) }

// Answered takes the answer to a request of so many bytes that left at some time.
func (b *Budget) Answered(sentAt time.Duration, bytes int) {
	l := &b.ledger
	l.credit, l.creditAt = b.credit(), b.now()
	if sentAt > l.expectedAt {
		l.arrivedAt = 0
	}
	for ; len(l.entries) > 0 && l.entries[0].at < sentAt; l.entries = l.entries[1:] {
		b.pass(l.entries[0])
	}
	if len(l.entries) > 0 && l.entries[0].at == sentAt {
		e := l.entries[0]
		sent := min(l.passed+int64(bytes), e.sent)
		b.pass(entry{sentAt, sent, e.all - (e.sent - sent)})
	}
}

// pass gives credit only for bytes that met no long queue. While TCP starts, they may need two round trips.
func (b *Budget) pass(upTo entry) {
	l := &b.ledger
	if b.now()-upTo.at < max(timers.LongestTrip, 2*b.roundTrip)+timers.ThinTurn {
		l.credit += float64(upTo.sent - l.passed)
	}
	l.passed = upTo.sent
	l.freeAt = min(l.freeAt, b.now()-b.roundTrip/2+pace.Transfer(int(l.all-upTo.all), pace.LeastRate))
}

// credit fades within a few round trips, since it says nothing of the link as it is later.
func (b *Budget) credit() float64 {
	halfLife := max(b.roundTrip, timers.QuietLink)
	return b.ledger.credit * math.Exp2(-float64(b.now()-b.ledger.creditAt)/float64(halfLife))
}

// Unanswered is how many bytes may still be in the link's queue.
func (b *Budget) Unanswered() int { return int(b.ledger.sent - b.ledger.passed) }

// ThinForMail is MeasuredThin in both directions. Only handshakes and look-ups time the downlink, so it is often underrated.
// After a long queue the uplink's word is enough.
func (b *Budget) ThinForMail() bool {
	rate := b.BestRate()
	if b.now() < b.crampedUntil {
		rate = b.Rate()
	}
	return b.MeasuredThin() && pace.Transfer(HandshakeBytes, rate) > timers.ThinTurn
}

// Cramped reports whether such a link has lately had a long queue. It then has no time to spare for copies.
func (b *Budget) Cramped() bool { return b.now() < b.crampedUntil && b.ThinForMail() }

// HasRoom reports whether more mail may leave. After a rest that is only a little, and each answer then allows more.
func (b *Budget) HasRoom(kind Mail) bool {
	switch {
	case b.ledger.mail[kind] <= b.ledger.passed: // no kind shuts another out, and nor do visits to dead relays
		return true
	case kind == Chunks: // their own window would take the pace that it is held to for the link's rate
		return !b.Cramped() || b.Unanswered() < 2*crampedBytes
	case b.Cramped():
		return b.Unanswered() < crampedBytes
	case b.ThinForMail():
		return pace.Transfer(b.Unanswered(), b.BestRate()) < b.roundTrip+thinQueue
	}
	return b.Unanswered() < b.BlindRoom()
}

// BlindRoom is how many bytes mail may have unanswered, whatever rate the link once had.
func (b *Budget) BlindRoom() int {
	if b.Measured() && b.roundTrip < timers.ShortLink { // which is seldom a radio
		return math.MaxInt
	}
	return firstBytes + int(2*b.credit())
}

// ObserveQueue takes a request that has gone unanswered for some time, though the link was passing bytes all the while.
// No round trip explains that, so the link carries no more than what was ahead of it and what has come meanwhile. Nothing
// else shows that of a link whose timeouts have become too short, since an exchange that was repeated can't be timed.
// It reports whether the rates have fallen.
func (b *Budget) ObserveQueue(request Mark, waited time.Duration) bool {
	bytes := max(request.ahead, b.ledger.heard-request.heard)
	if pace.Transfer(int(bytes), pace.LeastRate) < timers.LongestTrip {
		return false // so few bytes fill no link, and it is the relays that are slow
	}
	most := int(time.Duration(bytes) * time.Second / max(waited-timers.LongestTrip, time.Millisecond))
	b.estimate.Observe(waited)
	b.crampedUntil = b.now() + timers.JamMemory
	up, down := b.up.Limit(most), b.down.Limit(most)
	if up || down {
		b.trainsDue = 1
	}
	return up || down
}
