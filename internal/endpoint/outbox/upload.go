package outbox

import (
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// uploadOverhead is about what a letter costs on the link beyond its seal.
const uploadOverhead = links.UploadOverhead

// claimBytes is about what the offer of a claim costs.
const claimBytes = 200

// entry is the path for the stream's next letter. A letter follows those in flight, since by another
// way it could overtake them and be rejected for the gap.
func (x *transmitter) entry(s *stream) *links.Path {
	if (s.wait.tries > 0 || len(s.flights) > 0) && s.via != nil && !s.via.Closed() {
		return s.via
	}
	return x.ways(s)[0]
}

// uploadOf returns nil if the message's letter must be sealed again.
func (o *Outbox) uploadOf(m *message) *wire.Upload {
	frame := &wire.Upload{Before: m.beforeAck, Former: m.formerAck()}
	if !o.readLetter(m, &frame.Letter) {
		return nil
	}
	frame.Tags = o.env.LetterTags(m.row.Peer, m.ref)
	return frame
}

// upload sends the next letter of a stream that has its turn, with any that can share its frame.
func (x *transmitter) upload(s *stream) {
	d := departure{message: s.nextUpload(), path: x.entry(s)}
	switch d.frame = x.outbox.uploadOf(d.message); {
	case d.frame == nil:
	case x.mayBundle(d.message, d.frame):
		x.uploadTogether(x.fellows(d))
	default:
		x.bundling.gain = 0
		x.uploadSingly(d)
	}
}

// depart notes that a letter is leaving, and reports whether that is a retry.
func (x *transmitter) depart(d departure) (retrying bool) {
	m, s, p := d.message, d.stream, d.path
	retrying = s.wait.tries > 0
	if len(s.flights) == 0 && !retrying {
		s.beginWait(x.env.Now())
	}
	m.left, s.sent, s.via, s.roomMade, s.wait.latest.outcome = true, m.pos, p, false, unanswered
	x.outbox.blankIfDue(m)
	return retrying
}

func (x *transmitter) uploadSingly(d departure) {
	m, s, p, frame := d.message, d.stream, d.path, d.frame
	retrying := x.depart(d)
	frame.All, frame.AsksSole = retrying || x.links.Suspicious(), x.outbox.parts.People.MayBeSole(s.to)
	frame.Backlog = !retrying && x.outbox.isBacklog(m)
	size := len(frame.Letter.Seal)
	mayCopy := size <= pace.SmallSealed && !retrying && s.cramped == 0 && m.row.TextSize() <= pace.Small && !s.isStreaming(len(s.flights)+1)
	if mayCopy && !frame.Backlog {
		frame.CopiedVia = x.seatsOfCopies(s, p)
	}
	if retrying {
		x.repeat(p, frame)
	} else {
		p.Send(frame)
	}
	// The claims go beside the letter, and a team's photos have thousands, so they take room in the window too.
	s.flights = append(s.flights, flight{Flight: x.window.Launch(size+uploadOverhead+len(m.claims)*claimBytes, x.env.Now()), pos: m.pos, path: p, backlog: frame.Backlog})
	if size > pace.SmallSealed {
		x.links.Budget().NoteBulk()
	} else if mayCopy {
		x.planCopies(s, frame)
	}
	if len(s.flights) == 1 {
		x.review(s)
	}
	x.outbox.claimer.start(m)
	if next := s.after(m.pos); next != nil && m.holdsBack() {
		x.outbox.claimer.stageEarly(next)
	}
}

// isStreaming reports whether the stream, with so many letters in flight, sends as fast as its window lets it. The link then has no time to spare.
func (s *stream) isStreaming(flights int) bool {
	return flights > pace.SmallAtOnce && s.after(s.sent) != nil
}

// rewind uploads again from a position on. One owner's receipt for an unconfirmed letter stays good.
func (x *transmitter) rewind(s *stream, from uint64) {
	x.abandonFlights(s, from)
	s.sent = min(s.sent, from-1)
	s.syncing.forget(from)
	if from <= s.confirmed {
		s.forgetReceipts(from)
	}
	if m := s.after(s.sent); m != nil {
		s.retried = m.pos
	}
	if s.offer != nil {
		s.offer.rewoundTo = min(s.offer.rewoundTo, from)
	}
	s.wait.latest.outcome = unanswered
}

func (x *transmitter) abandonFlights(s *stream, from uint64) {
	for len(s.flights) > 0 && s.flights[len(s.flights)-1].pos >= from {
		x.abandon(s.flights[len(s.flights)-1])
		s.flights = s.flights[:len(s.flights)-1]
	}
}

// flightOf finds a letter among those in flight.
func (s *stream) flightOf(pos uint64) (at int, found bool) {
	return slices.BinarySearchFunc(s.flights, pos, func(f flight, pos uint64) int { return cmp.Compare(f.pos, pos) })
}
