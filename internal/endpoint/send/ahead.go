package send

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
)

// A message to many begins a segment for each, and sealing those is most of its cost. So their headers
// are sealed first, off the loop and on as many cores as there are.

const sealedInAJob = 32

// A sealedAhead is the header that a stream's next segment would have had when it was planned.
type sealedAhead struct {
	stream   *stream
	base     uint64
	resealed int
	header   wire.Header // as nextHeader gave it
	choice   formChoice
	sealing  *sealing
}

// SealAhead calls send for each name, in any order, and then done. A message that send gives to that
// name finds its header sealed.
func (o *Outbox) SealAhead(names []string, send func(name string), done func()) {
	jobs := (len(names) + sealedInAJob - 1) / sealedInAJob
	for some := range slices.Chunk(names, sealedInAJob) {
		planned := make([]*sealedAhead, len(some))
		for i, name := range some {
			planned[i] = o.plan(name)
		}
		o.env.Host.Background(func() {
			for _, ahead := range planned {
				if ahead != nil {
					ahead.sealing.run(o.env.Identity)
				}
			}
		}, func() {
			for i, name := range some {
				planned[i].during(func() { send(name) })
			}
			jobs--
			if jobs == 0 {
				done()
			}
		})
	}
	if len(names) == 0 {
		o.env.Host.After(0, done)
	}
}

// plan returns nil if the name's next letter needs no new header, or if that can't be sealed yet.
func (o *Outbox) plan(name string) *sealedAhead {
	to := o.cards.Usable(name)
	if to == nil {
		return nil
	}
	s := o.streamTo(name)
	header, needed := o.chains.nextHeader(s)
	if !needed || s.firstUnsealed() < len(s.segments) {
		return nil
	}
	job := &sealing{to: to, form: s.formChoice().formFor(to), header: header}
	o.env.Host.Random(job.draft[:])
	s.follow(len(s.segments), &job.header)
	return &sealedAhead{s, s.numbered, s.resealed, header, s.formChoice(), job}
}

// useAhead gives a new segment the header that was sealed for it, unless its stream has changed since.
func (s *stream) useAhead(seg *outSegment) (used bool) {
	a := s.ahead
	s.ahead = nil // the segments may be made again for a replacement, with other predecessors
	if a == nil || a.base != seg.base || a.resealed != s.resealed || a.header.PrevDone != seg.header.PrevDone || a.choice != seg.choice {
		return false
	}
	seg.draft, seg.header, seg.ready = a.sealing.draft, a.header, a.sealing
	return true
}

// during offers the header, if there is one, while send runs. Then it forgets the header's secret, which
// a sender must not keep.
func (a *sealedAhead) during(send func()) {
	if a == nil {
		send()
		return
	}
	a.stream.ahead = a
	send()
	a.stream.ahead = nil
	for _, seg := range a.stream.segments {
		seg.ready = nil
	}
}
