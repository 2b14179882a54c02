package send

import (
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
)

// uploadOverhead is about what a letter costs on the link beyond its body.
const uploadOverhead = 200

// entry is the path for the stream's next letter. A letter follows those in flight, since by another
// way it could overtake them and be refused for the gap (rule 8).
func (x *Transmitter) entry(s *stream) *links.Path {
	if (s.tries > 0 || len(s.flights) > 0) && s.via != nil && !s.via.Closed() {
		return s.via
	}
	return x.ways(s)[0]
}

func (x *Transmitter) upload(s *stream) {
	n, p := s.next, x.entry(s)
	if s.phase() != sending && s.tries == 0 {
		s.wait = wait{since: x.env.Now(), triedAt: x.env.Now()}
	}
	s.next, s.via, s.launchedAt = n+1, p, s.delivered
	seg, letter := x.chains.seal(s, n)
	letter.Unconfirmed = s.unconfirmed(n)
	// A link is worth its bytes only while the letter before may still be handed on.
	if int(seg.lastSent) == letter.Seq-1 && n-1 > s.delivered {
		letter.Link = seg.link
	}
	content := proof.ContentOf(seg.ack.Segment, &letter)
	proof.SignLetter(x.env.Identity.Key, seg.ack.Segment, content, &letter)
	seg.lastSent, seg.link = uint8(letter.Seq), proof.LinkTo(content, &letter)
	frame := &wire.OldUpload{To: s.to, Segment: seg.ack.Segment, All: s.tries > 0 || x.links.Suspicious(), Letter: letter}
	if !seg.introduced {
		seg.introduced, frame.Opening = true, &wire.Opening{Header: seg.header}
	}
	for seat, owner := range x.env.CellOf(s.to).Relays {
		if pair := x.env.Pairs.With(owner.Key); pair != nil {
			frame.Tags[seat] = pair.OldUpload(content, frame)
		}
	}
	if s.tries > 0 {
		x.repeat(p, frame)
	} else {
		p.Send(frame)
	}
	s.flights = append(s.flights, flight{Flight: x.window.Launch(len(letter.Body)+uploadOverhead, x.env.Now()), n: n, content: content, path: p})
	if len(letter.Body) > pace.SmallSealed {
		x.links.Budget().NoteBulk()
	} else if s.tries == 0 && s.cramped == 0 && s.messageOf(n).TextSize() <= pace.Small {
		x.planCopies(s, frame)
	}
	if len(s.flights) == 1 {
		x.review(s)
	}
	x.outbox.blobs.letterLeft(s, n)
}

func (x *Transmitter) abandonFlights(s *stream, from uint64) {
	for len(s.flights) > 0 && s.flights[len(s.flights)-1].n >= from {
		x.window.Abandon(s.flights[len(s.flights)-1].Flight)
		s.flights = s.flights[:len(s.flights)-1]
	}
}

// flightOf finds a letter among those in flight.
func (s *stream) flightOf(n uint64) (at int, found bool) {
	return slices.BinarySearchFunc(s.flights, n, func(f flight, n uint64) int { return cmp.Compare(f.n, n) })
}
