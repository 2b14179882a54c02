package nearbymail

import (
	"maps"
	"math"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
)

// The inbox decides which blobs it wants, as it does for relays. Of those that the member offers, one is fetched at a time. Each
// Fetch asks for one run, and has one answer, so the sender keeps no state for it.

const (
	runChunks  = 16
	runsAtOnce = 16
	mostOffers = 8 * claimsAtOnce
	// mostUnsynced keeps a fast network from outrunning the disk.
	mostUnsynced = 8 << 20
	// A member may have so many pages read for it: the largest file at once, and then 5 MB a second.
	pageEvery, pageBurst = 50 * time.Millisecond, 512
	// mostBacklog is twice what an honest member asks for at once.
	mostBacklog = 2*runsAtOnce*runChunks*wire.ChunkSize + 2*lettersAtOnce*wire.MaxPart
)

// An offer is a claim of the member's that has no answer yet.
type offer struct {
	claim wire.ID
	blob  wire.Blob
}

// fetching is the member's offers, and the runs that are on their way.
type fetching struct {
	offers    []offer
	blob      wire.Blob
	asked     int // the chunks of it up to this one
	flying    int
	nextFetch host.Alarm

	served wire.Blob // the last that the member has fetched from
	page   blob.Run  // and its page, which takes a while to read and hash
}

// noteOffer gives the sender its place back once many offers wait, or files that are put off would keep out all later ones.
func (s *session) noteOffer(n *wire.ClaimNotice) {
	o := offer{letter.ClaimID(n.Sender, n.Message, n.Blob), n.Blob}
	if len(s.offers) >= mostOffers || slices.Contains(s.offers, o) {
		return
	}
	s.offers = append(s.offers, o)
	if len(s.offers) > claimsAtOnce/2 && len(s.offers) <= mostOffers-claimsAtOnce {
		s.member.Send(&wire.Postpone{From: s.name, Refs: []wire.Ref{{ID: o.claim}}})
	}
}

func (s *session) fetchSoon(wait time.Duration) {
	if len(s.offers) > 0 && !s.member.Closed() {
		s.nextFetch.NoLater(s.env.Host, s.env.Now()+wait, s.fetch)
	}
}

// fetch goes on with the wanted blob that has the least left, so that a photo does not wait behind a film.
func (s *session) fetch() {
	if s.env.Store.Unsynced() > mostUnsynced || s.env.Store.Failing() != nil {
		s.fetchSoon(timers.HoldLook)
		return
	}
	s.fetchSoon(timers.RoomLook) // its user may ask for one that was put off, or make room for it
	var next wire.Blob
	have, least := 0, math.MaxInt
	for _, o := range s.offers {
		if s.member.Relayed() && s.Inbox.Files().Downloads().Feeding(o.blob) {
			s.fetchSoon(timers.HoldLook)
		} else if from, wanted := s.Inbox.Files().Downloads().Lacks(o.blob); wanted && o.blob.Chunks()-from < least {
			next, have, least = o.blob, from, o.blob.Chunks()-from
		}
	}
	if s.flying == 0 {
		s.blob, s.asked = next, have
	}
	for run, atOnce := s.member.Runs(); next == s.blob && s.flying < atOnce && s.asked < next.Chunks(); {
		until := min((s.asked/run+1)*run, next.Chunks())
		s.member.Send(&wire.Fetch{Blob: &next, From: s.asked, Until: until})
		s.asked, s.flying = until, s.flying+1
	}
}

func (s *session) takeChunks(f *wire.Chunks) {
	if s.flying == 0 {
		s.member.Close()
		return
	}
	s.flying--
	downloads := s.Inbox.Files().Downloads()
	if _, wanted := downloads.Lacks(s.blob); !wanted || downloads.Supply(s.blob, f) {
		s.fetchSoon(0)
		return
	}
	// The member cannot supply it now, so its other files go first.
	s.asked = s.blob.Chunks()
	var failed []offer
	s.offers = slices.DeleteFunc(s.offers, func(o offer) bool {
		if o.blob == s.blob {
			failed = append(failed, o)
		}
		return o.blob == s.blob
	})
	s.env.Host.After(timers.MemberAnswer, func() {
		s.offers = append(s.offers, failed[:min(len(failed), mostOffers-len(s.offers))]...)
		s.fetchSoon(0)
	})
}

// serve answers a Fetch with no chunks if the blob was not offered to this member, may not leave, or is damaged.
func (s *session) serve(f *wire.Fetch) {
	if f.Blob == nil || f.From >= f.Until || f.Until > f.From+runChunks || s.member.Backlog() > mostBacklog {
		s.member.Close()
		return
	}
	if *f.Blob != s.served || f.From < s.page.First || f.From >= s.page.End() {
		s.served, s.page = *f.Blob, blob.Run{}
		offered := slices.Contains(slices.Collect(maps.Values(s.claims)), s.served) && f.From < s.served.Chunks()
		if offered && s.ration.pages.Take(s.env.Now(), pageEvery, pageBurst) {
			s.page, _ = s.Shelf.Run(s.served, f.From/blob.PageChunks)
		}
	}
	if f.Until > s.page.End() || !s.maySend() {
		s.member.Send(&wire.Chunks{})
		return
	}
	s.member.Send(s.page.Frame(0, f.From, f.Until))
	if f.Until == s.page.End() {
		s.page = blob.Run{}
	}
}
