package send

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/directory"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
)

// WritesTo reports whether there is a stream to the name.
func (o *Outbox) WritesTo(name string) bool { return o.streams[name] != nil }

// FollowCard seals and sends what waits for a name whose card has changed.
func (o *Outbox) FollowCard(name string) {
	if s := o.streams[name]; s != nil && len(s.messages)+len(s.enclosures) > 0 {
		o.address(s)
		if len(s.messages) == 0 {
			s.addressed = false // as in deactivate
		}
		o.transmitter.proceed(s)
	}
}

// Denied shows why a name has no usable card, and reports whether mail waits for it.
func (o *Outbox) Denied(name, reason string) (waiting bool) {
	s := o.streams[name]
	if s == nil || len(s.messages)+len(s.enclosures) == 0 {
		return false
	}
	o.explain(s, reason)
	if !s.denied {
		s.denied = true
		for _, m := range s.messages {
			if sent, found := o.Find(m.pos); found && sent.Post != "" {
				o.env.Notify(report.Event{Kind: report.Progressed, Outgoing: sent})
			}
		}
	}
	o.askedAbout(s)
	return true
}

// address follows the recipient's card: it seals what is not sealed, seals everything again
// for a replacement (rule 10), or starts looking for a card.
func (o *Outbox) address(s *stream) {
	to := o.cards.Usable(s.to)
	s.addressed, s.denied = to != nil, s.denied && to == nil
	if to == nil {
		o.transmitter.abandonFlights(s, 0) // nothing would end them, and they would fill the window for good
		if o.cards.Known(s.to) {
			o.explain(s, wire.RecipientRevoked.String())
			o.recounts.recounted(s, nil)
		}
		o.cards.Search(s.to)
		return
	}
	replaced, sealed := s.sealedForAnother(to.KeyID()), s.firstUnsealed() > 0
	if (replaced || o.recounts.draftsInDoubt(s)) && !o.recounts.recounted(s, to) {
		s.addressed = false
		o.transmitter.abandonFlights(s, 0)
		return
	}
	if replaced {
		o.chains.retire(s, false)
		o.blobs.revive(s, o.deliverForgotten(s, to))
		s.addressed = true // its last message may have left it, and another come back
	}
	o.recounts.forget(s)
	switch {
	case !replaced:
	case len(s.messages) > 0 && sealed:
		former := s.runs()
		o.renumber(s)
		o.planEndnote(s, former)
	case len(s.messages) > 0:
		o.renumber(s)
	case !sealed:
		o.endChain(s)
	}
	if err := o.chains.sealAll(s, to); err != nil {
		s.addressed = false
		o.explain(s, "the recipient's card needs a newer Driftwood: "+err.Error())
	}
	if replaced || o.releases.isDue(s) {
		o.releases.release(s, func() {})
	}
}

func (s *stream) firstUnsealed() int {
	first := len(s.segments)
	for first > 0 && !s.segments[first-1].sealed {
		first--
	}
	return first
}

// A sealing is a header on its way to being sealed. It shares nothing that the loop changes.
type sealing struct {
	to     *card.Card
	form   proof.Form
	draft  proof.Draft
	header wire.Header

	id     wire.SegmentID
	secret proof.Secret
	err    error
}

// sealing readies the header of a segment whose predecessor, if it has one, is sealed.
func (s *stream) sealing(i int, to *card.Card) *sealing {
	job := &sealing{to: to, form: s.segments[i].choice.formFor(to), draft: s.segments[i].draft, header: s.segments[i].header}
	s.follow(i, &job.header)
	return job
}

// follow names the predecessor in the header of the stream's segment i.
func (s *stream) follow(i int, header *wire.Header) {
	if i > 0 {
		prev := s.segments[i-1]
		header.Follow(prev.ack.Segment, &prev.header, prev.count)
	}
	if i == 0 || i == len(s.segments) {
		return // a header without a predecessor carries no runs
	}
	runs := slices.Concat(s.segments[i].former, header.Runs)
	if note := s.segments[i].note; len(note) > 0 {
		runs = withNote(runs, note)
	}
	header.Runs = runs[max(len(runs)-wire.MaxRuns, 0):]
}

func (s *sealing) run(from *card.Identity) {
	s.id, s.secret, s.err = s.form.SealHeader(&s.header, from, s.to, s.draft)
}

// Prepare returns the sealing of the first header that waits for a card, or nil if none does.
func (o *Outbox) Prepare(to *card.Card) directory.Preparation {
	s := o.streams[to.Name]
	if s == nil || s.firstUnsealed() == len(s.segments) {
		return nil
	}
	i := s.firstUnsealed()
	return &preparation{s.segments[i], s.sealing(i, to), o.env.Identity}
}

type preparation struct {
	segment *outSegment
	sealing *sealing
	from    *card.Identity
}

func (p *preparation) Run() { p.sealing.run(p.from) }

func (p *preparation) Use(learn func()) {
	p.segment.ready = p.sealing
	learn()
	p.segment.ready = nil // it holds the secret, which a sender must not keep
}
