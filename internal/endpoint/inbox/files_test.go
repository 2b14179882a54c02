package inbox

import (
	"fmt"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A shelfless relay has no blob yet, and keeps the transfers that the device opens.
type shelfless struct {
	*relay
	read  int
	open  map[uint64]wire.Blob
	most  int
	asked map[wire.Blob]bool
}

func (s *shelfless) serve() {
	for ; s.read < len(s.link.Sent); s.read++ {
		switch f, isFetch := s.link.Sent[s.read].(*wire.Fetch); {
		case !isFetch:
		case f.Stop:
			delete(s.open, f.Handle)
		case f.Blob != nil:
			s.open[f.Handle], s.asked[*f.Blob] = *f.Blob, true
			s.most = max(s.most, len(s.open))
			s.rig.Host.After(milli, func() { s.rig.in.Files().Downloads().TakeChunks(s.path, &wire.Chunks{Handle: f.Handle}) })
		}
	}
}

func TestALongTextKeepsItsTransfersWhileVeryManyFilesTakeTurns(t *testing.T) {
	r := start(t)
	var relays []*shelfless
	for _, o := range r.owners() {
		relays = append(relays, &shelfless{relay: o, open: make(map[uint64]wire.Blob), asked: make(map[wire.Blob]bool)})
	}
	serve := func(steps int) {
		for range steps {
			for _, s := range relays {
				s.serve()
				r.Host.After(0, func() { r.links.Heard(s.path) })
			}
			r.Run(20 * milli)
		}
	}
	body := blob.Secret{Blob: wire.Blob{Size: 100_000}}
	r.a.says(r.writer("carmen").seals(label.Label{Fields: label.Fields{label.BodyIn(body)}}))
	serve(500)
	bilal, files := r.writer("bilal"), 2*wire.MaxFetches
	for album := range files / label.MaxAttachments {
		photos := make([]label.Attachment, label.MaxAttachments)
		for i := range photos {
			photos[i].Blob.Size = 5000
			copy(photos[i].Blob.ID[:], fmt.Sprint(album, " ", i))
		}
		r.a.says(bilal.seals(label.Label{Data: []byte(fmt.Sprint(album)), Fields: label.Fields{label.Attach(photos)}}))
		serve(5)
	}
	serve(500)
	for _, s := range relays {
		clear(s.asked)
		for _, b := range s.open {
			s.asked[b] = true
		}
	}
	serve(60_000)
	for _, s := range relays {
		r.Expect(s.most <= wire.MaxFetches, "%d transfers were open at once", s.most)
		r.Expect(len(s.asked) == files+1, "only %d blobs had a turn in twenty minutes", len(s.asked))
		listening := false
		for _, b := range s.open {
			listening = listening || b == body.Blob
		}
		r.Expect(listening, "a relay would not say that the body has come")
	}
}

func TestALostStoresAnswerToOneClaimDoesNotLoseTheFileOfTheNextMessage(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	said, file := photo("first")
	first := bilal.seals(said)
	r.a.says(first)
	r.goBack()
	claim := letter.ClaimID(bilal.card.Key, first.Letter.ID, file)
	r.b.says(&wire.Shown{Answers: []wire.Answer{answerBy(r.Identity, wire.FileMissed, "bilal", claim, r.a.greeting().Leaps[0].First+1)}})
	owners := []*bodyHolder{{relay: r.a}, {relay: r.b}, {relay: r.c}}
	for range 10 {
		for _, o := range owners {
			o.serve(0)
		}
		r.wait(second)
	}
	r.Expect(r.in.List(0, 1)[0].Attachments[0].State == report.Lost, "the first message's file is not lost")
	said.Data = []byte("second")
	r.a.says(bilal.seals(said))
	r.wait(second, r.owners()...)
	got := r.in.List(0, 2)[1].Attachments[0]
	r.Expect(got.State == report.Pending, "the second message's file is %v: %s", got.State, got.Reason)
}
