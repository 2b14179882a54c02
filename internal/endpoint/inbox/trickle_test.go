package inbox

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/envtest"
	"tideline.example/driftwood/internal/testkit/known"
)

// A bodyHolder is an owner's end of the transfer of one large body.
type bodyHolder struct {
	*relay
	body        blob.Run
	read        int // of the grants that it has been sent
	handle      uint64
	next, until int // the chunks that are granted and not yet sent
	announced   int
}

// serve answers the device as an owner that has so many chunks.
func (h *bodyHolder) serve(have int) {
	mustAnswer := h.read > 0 && have > h.announced
	for _, grant := range envtest.Sent[*wire.Fetch](h.link)[h.read:] {
		h.read++
		h.handle, h.until = grant.Handle, grant.Until
		if grant.Blob != nil || grant.From < h.next {
			h.next, mustAnswer = grant.From, true
		}
	}
	answer := &wire.Chunks{Handle: h.handle}
	if end := min(have, h.until); h.next < end {
		answer = h.body.Frame(h.handle, h.next, end)
		h.next, mustAnswer = end, true
	}
	if mustAnswer {
		answer.Have, h.announced = have, have
		h.rig.do(func() { h.rig.in.Files().Downloads().TakeChunks(h.path, answer) })
	}
}

// waitBehindAnUnsavedBody has a restored sender's letter follow one that every owner lists, and whose body only the
// first owner received. That owner lets out so many chunks every two seconds, for five times the longest wait.
func waitBehindAnUnsavedBody(t *testing.T, chunksAtOnce int) {
	r := start(t)
	bilal, sealer, data := r.writer("bilal"), blob.NewSealer(blob.Key{1}), make([]byte, blob.PageSize)
	sealer.Seal(data)
	large := bilal.seals(label.Label{Fields: label.Fields{label.BodyIn(sealer.Finish().Secret)}})
	r.a.says(large, bilal.writes("new", broken))
	liar := &bodyHolder{relay: r.a, body: blob.Run{Data: data, After: blob.Links(data, wire.ChunkLink{})[1:]}}
	honest := []*bodyHolder{{relay: r.b}, {relay: r.c}}
	for began := r.Now(); r.Now() < began+5*timers.LongestHold; r.wait(100 * milli) {
		for _, o := range r.owners() {
			o.replies(wire.Reply{Earlier: []wire.Ref{refOf(large)}})
		}
		liar.serve(1 + chunksAtOnce*int((r.Now()-began)/(2*second)))
		for _, h := range honest {
			h.serve(0)
		}
	}
	t.Logf("the liar has sent %d of %d chunks", liar.next, blob.PageChunks)
	r.has("new")
}

func TestAnUnsavedBodyThatStandsStillIsPassedOver(t *testing.T) {
	waitBehindAnUnsavedBody(t, 0)
}

func TestKnownABodyThatOneOwnerTricklesDoesNotProlongTheWait(t *testing.T) {
	known.Bug(t, "One lying relay can hold up a restored or replaced sender's mail", `the inbox has \[\], and should have \[new\]`)
	waitBehindAnUnsavedBody(t, 1)
}
