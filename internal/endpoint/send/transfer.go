package send

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A transfer is how far a stream's letters have gone towards the owners. None of it is stored.
type transfer struct {
	next       uint64          // the letter to upload next
	vouched    [3]uint64       // by seat: a receipt covers every letter before it (rule 8)
	stamps     [3]proof.Stamps // of those receipts
	paired     uint64          // the last letter with two receipts whose stamps agree
	inherited  uint64          // the letters that came from the disk, or that went to owners since replaced
	ownersGone int             // how many of the recipient's owners have changed since those
	flights    []flight

	wait
	via        *links.Path // of the latest upload or offer
	rewindTo   uint64      // an answer to the latest offer may turn next back to below this
	rewoundTo  uint64      // where next was last turned back to
	nonce      uint64      // of the latest offer
	cramped    int         // after a refusal, this many letters go one at a time
	launchedAt uint64      // what was delivered when the latest letter left

	alarm  host.Alarm
	inTurn bool  // it is among the streams that take turns to upload
	queue  queue // that it is in, since its deadline has passed
}

// A wait is what has happened since the stream last made progress.
type wait struct {
	since      time.Duration
	triedAt    time.Duration // the latest retry or poll, or else since
	tries      int           // retries; they end with a receipt
	polls      int           // they end with an ack
	polled     bool          // the latest poll has brought no news yet
	polledUpTo uint64        // the letter after which a poll that is under way goes on, or zero
	hurried    bool          // an event has made it pointless to wait any longer
	offering   bool          // uploads wait for the answer to an offer
	refused    bool          // an owner has refused the latest try
	leftLine   bool          // the latest try has reached an owner, so it waits at no overloaded relay
	leftLineAt time.Duration // when that owner was heard
	overQuota  bool          // and will go on doing so until some mail is delivered
	triedWith  uint64        // the stream's last letter at the latest retry
	metGap     bool          // an owner has refused a retry for want of an earlier letter
	firstTry   flight        // the first that was late
}

type flight struct {
	pace.Flight
	n        uint64
	content  proof.Content
	path     *links.Path
	copy     *wire.OldUpload  // nil unless it may be copied
	copies   []*links.Path // that its copies took, in order
	copiedAt time.Duration // when the last of them left
}

// A phase is what a stream waits for.
type phase uint8

const (
	idle        phase = iota // more mail, a card, or its turn to upload
	sending                  // receipts for letters in flight
	probing                  // the answer to an offer of unsaved letters
	blocked                  // a change at owners that have refused a letter
	awaitingAck              // the recipient
)

func (s *stream) phase() phase {
	switch {
	case len(s.messages) == 0 || !s.addressed:
		return idle
	case len(s.flights) > 0:
		return sending
	case s.confirmed()+1 < s.next && s.refused:
		return blocked
	case s.confirmed()+1 < s.next:
		return probing
	case s.delivered+1 < s.next:
		return awaitingAck
	}
	return idle
}

// restart forgets all that was sent after a letter.
func (s *transfer) restart(from uint64) {
	s.alarm.Stop()
	*s = transfer{next: from + 1, vouched: [3]uint64{from, from, from}, paired: from, inTurn: s.inTurn}
}

// inherit starts a stream that was read from the disk. What was sealed may have been uploaded, so it
// is offered before it is sent again.
func (s *stream) inherit() {
	s.restart(s.saved)
	s.inherited = s.numbered
	for _, seg := range s.segments {
		if seg.sealed {
			s.next = seg.end() + 1
		}
	}
}

// rest forgets a stream's refusals, once all its mail is delivered.
func (s *transfer) rest() { s.cramped, s.via = 0, nil }

// confirmed is the last letter that two owners have vouched for.
func (s *transfer) confirmed() uint64 {
	a, b, seg := s.vouched[0], s.vouched[1], s.vouched[2]
	return min(max(min(a, b), min(max(a, b), seg)), s.paired)
}

// doubtsSaved is true until a later letter than the inherited ones is saved. What a backup calls saved
// may have been delivered since, and forgotten by the owners and by a restored recipient.
func (s *stream) doubtsSaved() bool { return s.saved <= s.inherited }

// unconfirmed is how many letters before n an owner must hold, or know to be acknowledged (rule 8). The
// last that is delivered counts too: a restored recipient needs its ack, which a liar may have
// brought here and kept from the owners.
func (s *stream) unconfirmed(n uint64) int {
	firm := min(s.shown[report.Saved], n-1) // what is saved and not yet shown may be taken back
	if firm <= s.delivered || s.doubtsSaved() {
		firm = s.delivered
		if seg := s.segmentOf(firm + 1); firm > seg.base || seg.needsAckBefore() {
			firm--
		}
	}
	return int(min(n-1-firm, wire.MaxUnconfirmed))
}

func (seg *outSegment) needsAckBefore() bool { return seg.header.PrevLast > 0 && !seg.header.PrevDone }

// vouch takes an owner's receipt for letter n, which is not yet confirmed.
func (s *transfer) vouch(seat int, n uint64, stamps proof.Stamps) {
	s.paired = s.confirmed()
	if stamps != s.stamps[seat] || n > s.vouched[seat] {
		s.vouched[seat], s.stamps[seat] = n, stamps
	}
	for seat := range s.vouched {
		if next := (seat + 1) % len(s.vouched); s.stamps[seat].Agree(s.stamps[next]) {
			s.paired = max(s.paired, min(s.vouched[seat], s.vouched[next]))
		}
	}
}

func (s *stream) hasUpload() bool {
	return s.addressed && s.next <= s.durable && s.next <= s.saved+wire.MaxUnconfirmed &&
		!s.offering && !s.refused && (s.cramped == 0 || len(s.flights) == 0)
}
