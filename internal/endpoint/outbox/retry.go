package outbox

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// What is not answered in time goes again, through the next relay.

const (
	// A first retry, or the first on a new path, carries the letters themselves if they are no larger than this.
	// Their refs would save few bytes, and cost a round trip.
	resendBytes = 2 << 10
	// crampedLetters must be taken in a row before a stream that met a quota speeds up again.
	crampedLetters = 8
)

func (x *transmitter) mayRepeat(f pace.Flight) bool {
	return x.links.MayRepeat(f.At, f.Size, x.resumeRepeats)
}

func (x *transmitter) resumeRepeats() {
	for i := range x.copies {
		x.sendCopies(&x.copies[i], i+1)
	}
	x.flush()
}

// mayRetry is mayRepeat for a stream that is late. If it must wait, its path is still suspected.
func (x *transmitter) mayRetry(s *stream) bool {
	late := pace.Flight{At: s.wait.latest.at}
	if len(s.flights) > 0 {
		late = s.flights[0].Flight
	}
	may := s.wait.latest.heardAt != 0 || x.mayRepeat(late)
	if !may && s.via != nil {
		x.links.Probe(s.via)
	}
	return may
}

// retry sends or offers again the letters that have left and are not confirmed.
func (x *transmitter) retry(s *stream) {
	phase, hurried, ways, w := s.phase(), s.wait.hurried, x.ways(s), &s.wait
	w.latest, w.hurried, s.askedUpTo = try{at: x.env.Now(), upTo: s.durable}, false, 0
	switch {
	case phase == blocked && s.roomMade:
		// A full mailbox thus drains at the pace of its recipient, and not of the sender's retries.
		w.tries = 0
		x.rewind(s, s.confirmed+1)
		return
	case phase == probing && hurried && s.via != nil && s.via != ways[0] && x.worthResending(s) && !x.doubtsSaved(s):
		s.via, w.tries = ways[0], 1
		x.rewind(s, s.confirmed+1)
		return
	case phase != sending && hurried:
		x.probe(s, ways[0])
		return
	}
	firstTry := phase == sending && w.tries == 0
	resend := (firstTry || hurried) && len(s.flights) == len(s.unconfirmed()) && x.worthResending(s)
	if firstTry {
		w.firstTry = new(s.flights[0])
	}
	next := x.nextWay(s, ways)
	w.tries++
	if phase != blocked && w.tries >= len(ways) {
		x.suspectCell(s)
	}
	if resend {
		s.via = next
		x.rewind(s, s.confirmed+1)
	} else {
		x.abandonFlights(s, 0)
		x.probe(s, next)
	}
}

// worthResending reports whether all that is unconfirmed is small, and has room on the link and at its owners.
func (x *transmitter) worthResending(s *stream) bool {
	bytes := 0
	for _, m := range s.unconfirmed() {
		bytes += m.row.TextSize() + uploadOverhead
		if bytes > resendBytes {
			return false
		}
	}
	return s.cramped == 0 && !x.links.Budget().Thin()
}

// doubtsSaved reports whether an offer must name saved letters too. A mailbox may be full, or have a gap, because they are missing.
// Those of an earlier run may be delivered by now. Only the latest offer's answers are followed up, so a repeat names them again.
func (x *transmitter) doubtsSaved(s *stream) bool {
	namedSaved := s.offer == nil || s.offer.nonce != 0
	return s.cramped > 0 || s.wait.metGap || (namedSaved && s.queue[0].pos <= x.outbox.loaded)
}

// probe asks the owners which of the unconfirmed letters they hold.
func (x *transmitter) probe(s *stream, p *links.Path) {
	letters := sample(s.unconfirmed(), x.sampleSize())
	if x.doubtsSaved(s) {
		letters = slices.Concat(sample(s.between(0, s.confirmed), 2), letters)
	}
	x.links.Budget().Charge(budget.Retries, x.sendOffer(s, p, letters, 1))
	s.via, s.wait.latest.outcome = p, offered
}

// nextWay is the path after those that the stream's latest try took.
func (x *transmitter) nextWay(s *stream, ways []*links.Path) *links.Path {
	failed := s.via
	if failed == nil {
		return ways[0]
	}
	if !failed.Closed() {
		x.links.Probe(failed)
	}
	at := slices.Index(ways, failed) + 1
	if len(s.flights) > 0 && len(ways) > 2 && slices.Contains(s.flights[0].copies, ways[at%len(ways)]) {
		at++
	}
	return ways[at%len(ways)]
}

// suspectCell notes that the stream's owners have answered through no path. If that lasts while the
// device's own relays work, the two cells may be cut apart, and the mail needs another way.
func (x *transmitter) suspectCell(s *stream) {
	cell := x.env.CellOf(s.to)
	x.cellOf(s).silent = true
	if s.wait.latest.at-s.wait.since >= timers.DetourAfter && x.fresh.Vouched() {
		x.links.Detour(cell)
	}
}

// takeRejection takes an owner's reason for not storing a letter. One owner's rejection of a first try
// matters to nobody, so a rejection is believed only once a timeout has borne it out.
func (x *transmitter) takeRejection(f *wire.Rejected) {
	m := x.sentWith(f.Ref)
	if m == nil || f.Reason == wire.None {
		return
	}
	s, w := m.stream, &m.stream.wait
	x.heardFrom(x.cellOf(s))
	m.needsTags = m.needsTags || f.Reason == wire.Busy || f.Reason == wire.BadProof || f.Reason == wire.TooOld
	if f.Reason == wire.TooOld {
		x.outbox.sharer.canvass.doubt(m)
		if m.pos <= s.confirmed { // it answers a poll
			return
		}
	}
	if w.latest.heardAt == 0 {
		w.latest.heardAt = x.env.Now()
		x.review(s)
	}
	if f.Reason == wire.Gap {
		w.metGap = w.tries > 0 // the next offer mends it
		return
	}
	if w.tries > 0 {
		x.outbox.explain(s, f.Reason.String())
	}
	if (w.tries == 0 && s.cramped == 0) || len(s.unconfirmed()) == 0 {
		return
	}
	if w.crampedBefore == nil {
		w.crampedBefore = new(s.cramped)
	}
	w.latest.outcome, s.cramped = rejected, max(s.cramped, 1)
	switch f.Reason {
	case wire.SenderQuota, wire.MailboxFull:
		w.latest.outcome, s.cramped = overQuota, crampedLetters
	case wire.DiskFull:
		s.cramped = crampedLetters
	}
	x.abandonFlights(s, 0)
	x.proceed(s)
}
