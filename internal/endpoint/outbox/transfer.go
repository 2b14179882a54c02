package outbox

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A transfer is how far a stream's letters have gone towards the owners. None of it is stored.
type transfer struct {
	sent      uint64    // the letters up to this position have been uploaded, or may have been by an earlier run
	confirmed uint64    // and each of these has two receipts, which may be waiting for a freshness proof
	reached   [3]uint64 // by seat, the last letter that has the owner's receipt
	askedUpTo uint64    // the last letter whose own receipts the latest try has asked for
	flights   []flight
	via       *links.Path // of the latest upload or offer
	cramped   int         // after a rejection, this many letters go one at a time
	retried   uint64      // the letter at which uploads last started again
	roomMade  bool        // a letter has been delivered since the latest one left

	wait    wait
	offer   *offer // the latest
	gapFill gapFill
	syncing syncing
	chase   *chase // nil unless an ack has overtaken an earlier one

	alarm  host.Alarm
	turn   pace.Turn[*stream] // to upload
	send   *send              // in which it has that turn
	line   line               // that it is in, since its deadline has passed
	inLine pace.Place[*stream]
}

// A wait is what has happened since the stream last made progress.
type wait struct {
	since    time.Duration
	tries    int     // retries, which end with a receipt
	polls    int     // which end with an ack
	hurried  bool    // an event has made it pointless to wait any longer
	metGap   bool    // an owner has rejected a retry for want of an earlier letter
	firstTry *flight // the first that was late
	latest   try
	// crampedBefore is what the stream's count of that name was until a rejection raised it, or nil if none has.
	crampedBefore *int
}

// A try is a stream's latest retry or poll, or else the start of its wait.
type try struct {
	at      time.Duration
	upTo    uint64 // the last letter that could leave then
	outcome outcome
	// heardAt is when an owner first rejected it, or zero. It has then crossed the link, and waits at no overloaded relay.
	heardAt time.Duration
}

// An outcome is what is known of a try that has brought no receipts.
type outcome uint8

const (
	unanswered outcome = iota
	offered            // it was an offer, and uploads wait to hear what the owners want
	rejected           // for a reason that may soon pass
	overQuota          // and will be again until some mail is delivered
)

// A flight is a letter on its way to the owners.
type flight struct {
	pace.Flight
	pos      uint64
	path     *links.Path
	copy     *wire.Upload  // nil unless it may be copied
	copies   []*links.Path // that its copies took, in order
	copiedAt time.Duration // when the last of them left
	untimed  bool          // another letter of its bundle stands for it
	backlog  bool          // see backlog.go
	parkedAt *cell         // nil while it counts in the window
}

// A phase is what a stream waits for.
type phase uint8

const (
	idle        phase = iota // more mail, a card, or its turn to upload
	sending                  // receipts for letters in flight
	probing                  // the answer to an offer of unsaved letters
	blocked                  // a change at owners that have rejected a letter
	awaitingAck              // the recipient
)

func (s *stream) phase() phase {
	switch {
	case len(s.queue) == 0 || s.standing != addressed:
		return idle
	case len(s.flights) > 0:
		return sending
	case len(s.unconfirmed()) > 0 && s.wait.latest.outcome >= rejected:
		return blocked
	case len(s.unconfirmed()) > 0:
		return probing
	case s.queue[0].pos <= s.sent:
		return awaitingAck
	}
	return idle
}

// unconfirmed lists the letters that have left, and have neither two receipts nor an ack.
func (s *stream) unconfirmed() []*message { return s.between(s.confirmed, s.sent) }

// nextUpload is the message whose letter may be uploaded now, or nil.
func (s *stream) nextUpload() *message {
	m := s.after(s.sent)
	if m == nil || m.pos > s.durable || s.standing != addressed || m.mayBeCancelled || m.awaitsWelcome {
		return nil
	}
	if before := s.before(m.pos); before != nil && before.holdsBack() && m.shown < report.Saved {
		return nil // it was sealed to be carried
	}
	awaitsOwners := s.wait.latest.outcome != unanswered && len(s.unconfirmed()) > 0
	if awaitsOwners || (s.cramped > 0 && len(s.flights) > 0) {
		return nil
	}
	return m
}

func (t *transfer) beginWait(now time.Duration) { t.wait = wait{since: now, latest: try{at: now}} }

// dropReceipt follows the replacement of an owner. What was confirmed and is not yet saved needs two others' word.
func (s *stream) dropReceipt(seat int) {
	for _, m := range s.between(0, s.reached[seat]) {
		m.receipts[seat] = receipt{}
	}
	s.reached[seat], s.syncing.upTo[seat] = 0, 0
	for _, m := range s.between(s.saved, s.confirmed) {
		if !m.receipts.paired() {
			s.confirmed = min(s.confirmed, m.pos-1)
		}
	}
}

// took reports whether the letter or a copy of it went through p.
func (f *flight) took(p *links.Path) bool { return p == f.path || slices.Contains(f.copies, p) }

// forgetReceipts follows the loss or the replacement of the letters from a position on.
func (s *stream) forgetReceipts(from uint64) {
	for _, m := range s.between(from-1, slices.Max(s.reached[:])) {
		m.receipts = receipts{}
	}
	for _, mark := range []*uint64{&s.confirmed, &s.askedUpTo, &s.reached[0], &s.reached[1], &s.reached[2]} {
		*mark = min(*mark, from-1)
	}
}
