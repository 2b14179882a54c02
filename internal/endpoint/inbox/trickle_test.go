package inbox

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/envtest"
)

// A bodyHolder is an owner's end of the transfer of one large body.
type bodyHolder struct {
	*relay
	body        blob.Run
	read        int // of the grants that it has been sent
	handle      uint64
	next, until int // the chunks that are granted and not yet sent
	announced   int
	mending     bool
	chunkTime   time.Duration // if it is set, the link carries one chunk in that time
	freeAt      time.Duration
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
	answer := &wire.Chunks{Handle: h.handle, Mending: h.mending}
	end := min(have, h.until)
	if h.chunkTime > 0 {
		end = min(end, h.next+1)
	}
	if h.next < end && h.rig.Now() >= h.freeAt {
		h.freeAt = h.rig.Now() + h.chunkTime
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

func TestABodyThatOneOwnerTricklesDoesNotProlongTheWait(t *testing.T) {
	waitBehindAnUnsavedBody(t, 1)
}

// bodyBeforeABreak has every owner list a letter with a large body, and returns their ends of its transfer.
func bodyBeforeABreak(r *rig) (list wire.Reply, holders []*bodyHolder) {
	bilal, sealer, data := r.writer("bilal"), blob.NewSealer(blob.Key{1}), make([]byte, blob.PageSize)
	sealer.Seal(data)
	large := bilal.seals(label.Label{Fields: label.Fields{label.BodyIn(sealer.Finish().Secret)}})
	r.a.says(large, bilal.writes("new", broken))
	for _, o := range r.owners() {
		holders = append(holders, &bodyHolder{relay: o, body: blob.Run{Data: data, After: blob.Links(data, wire.ChunkLink{})[1:]}})
	}
	return wire.Reply{Earlier: []wire.Ref{refOf(large)}}, holders
}

// placeOfNew is -1 while the letter after the break waits.
func (r *rig) placeOfNew() int {
	return slices.IndexFunc(r.in.List(0, 1<<20), func(m report.Incoming) bool { return string(m.Body) == "new" })
}

func TestABodyThatIsTrickledThroughEveryOwnerDoesNotProlongTheWait(t *testing.T) {
	r := start(t)
	list, holders := bodyBeforeABreak(r)
	for began := r.Now(); r.Now() < began+2*timers.LongestHold; r.wait(100 * milli) {
		for _, h := range holders {
			h.replies(list)
			h.serve(1 + int((r.Now()-began)/(2*second)))
		}
	}
	r.has("new")
}

func TestASavedBodyIsWaitedForOnTheThinnestLink(t *testing.T) {
	for name, mendedAfter := range map[string]time.Duration{"the third owner gets it late": 30 * second, "the third owner is down": 0} {
		t.Run(name, func(t *testing.T) {
			r := start(t)
			list, holders := bodyBeforeABreak(r)
			source, liar, third := holders[0], holders[1], holders[2]
			source.chunkTime, third.chunkTime = 5*second, 5*second
			for began := r.Now(); r.placeOfNew() < 0 && r.Now() < began+time.Hour; r.wait(100 * milli) {
				source.replies(list)
				source.serve(blob.PageChunks)
				liar.replies(list)
				if mendedAfter == 0 {
					liar.freeAt = time.Hour // it admits that it has the body, and sends none of it
					liar.serve(blob.PageChunks)
				} else {
					liar.serve(0)
					third.replies(list)
					third.serve(blob.PageChunks * min(int((r.Now()-began)/mendedAfter), 1))
				}
			}
			r.Expect(r.placeOfNew() == 1, "the later letter is at %d", r.placeOfNew())
		})
	}
}

// denyASavedBody has one owner bring a body on the thinnest link, while a liar denies it and the third is down.
func denyASavedBody(r *rig, until func() bool) {
	list, holders := bodyBeforeABreak(r)
	source, liar := holders[0], holders[1]
	source.chunkTime = 5 * second
	for began := r.Now(); !until() && r.Now() < began+time.Hour; r.wait(100 * milli) {
		source.replies(list)
		source.serve(blob.PageChunks)
		liar.replies(list)
		liar.serve(0)
	}
}

func TestASavedBodyThatALiarDeniesBesideASilentOwnerStillComes(t *testing.T) {
	r := start(t)
	denyASavedBody(r, func() bool { return len(r.in.List(0, 2)) == 2 })
	got := r.in.List(0, 2)
	if len(got) != 2 {
		t.Fatalf("%d messages have come", len(got))
	}
	isMarked := got[0].OrderUnknown && got[1].Late && len(r.in.Gaps()) == 1
	r.Expect(r.placeOfNew() == 1 || isMarked, "the text was overtaken, and that is not marked and reported")
}

// handOut has one owner list earlier letters and bring one after each pause. The second lists none, and the third is down.
func handOut(r *rig, count int, pause time.Duration) {
	bilal := r.writer("bilal")
	var letters []*wire.Deliver
	var refs []wire.Ref
	for i := range count {
		f := bilal.writes(fmt.Sprint(i))
		letters, refs = append(letters, f), append(refs, refOf(f))
	}
	r.a.says(bilal.writes("last", after(letters[count-1])), bilal.writes("new", broken))
	for i := 0; i <= count && r.placeOfNew() < 0; i++ {
		for end := r.Now() + pause; r.Now() < end; r.wait(100*milli, r.b) {
			r.a.replies(wire.Reply{Earlier: refs[i:min(i+wire.MaxEarlier, count)]})
		}
		if i < count {
			r.a.says(letters[i])
		}
	}
}

func (r *rig) expectTheWaitEnded() {
	r.t.Helper()
	r.Expect(r.placeOfNew() >= 0 && r.Now() < timers.LongestLag+2*timers.LongestHold, "after %v, the later letter is at %d", r.Now(), r.placeOfNew())
}

func TestATrickleDoesNotProlongTheWaitWhileASecondOwnerIsDown(t *testing.T) {
	r := start(t)
	handOut(r, 40, timers.LongestHold/2)
	r.expectTheWaitEnded()
}

func TestOneOwnersBacklogIsWaitedForOnTheThinnestLink(t *testing.T) {
	const count = 400
	r := start(t)
	handOut(r, count, 3*second/2)
	r.Expect(r.placeOfNew() == count+1 && r.Now() > 2*timers.LongestLag, "after %v, the later letter is at %d", r.Now(), r.placeOfNew())
}

func TestAStolenKeysNewSealingsDoNotProlongTheWait(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	var forged []*wire.Deliver
	for i := range 40 {
		forged = append(forged, bilal.writes(fmt.Sprint(i)))
	}
	spoilt := bilal.spoils(bilal.writes("refused"))
	r.b.says(spoilt, bilal.writes("new", after(spoilt)))
	for i := 0; i < len(forged) && r.placeOfNew() < 0; i++ {
		r.a.says(bilal.spoils(forged[i]))
		r.a.says(forged[i])
		r.wait(timers.LongestHold/2, r.owners()...)
	}
	r.expectTheWaitEnded()
}

// Each forged letter is behind a break of its own, and comes while the one before it still waits.
func TestAStolenKeysOwnWaitsDoNotProlongTheWait(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	var forged [][]wire.Frame
	for i := range 300 {
		stuck := bilal.writes(fmt.Sprint("stuck", i), after(bilal.writes(fmt.Sprint("kept", i))))
		forged = append(forged, []wire.Frame{stuck, bilal.writes(fmt.Sprint(i), broken)})
	}
	r.b.says(append(forged[0], bilal.writes("new", broken))...)
	for i := 1; i < len(forged) && r.placeOfNew() < 0; i++ {
		r.a.says(forged[i]...)
		r.wait(2*second, r.owners()...)
	}
	r.expectTheWaitEnded()
}

func TestALiarBesideASilentOwnerCannotHoldMailWithABody(t *testing.T) {
	r := start(t)
	list, holders := bodyBeforeABreak(r)
	liar, honest := holders[0], holders[1]
	liar.chunkTime = 6 * second
	for end := r.Now() + timers.LongestLag + 2*timers.LongestHold; r.Now() < end; r.wait(100 * milli) {
		liar.replies(list)
		liar.serve(blob.PageChunks)
		honest.replies(list)
		honest.serve(0)
	}
	r.Expect(r.placeOfNew() >= 0, "the later letter still waits")
	r.hasUnplaced("new")
	r.Expect(len(r.in.Gaps()) == 1, "the gaps are %v", r.in.Gaps())
}

func TestAnOwnerThatCannotReadABodyIsWaitedForOnlySoLong(t *testing.T) {
	r := start(t)
	list, holders := bodyBeforeABreak(r)
	holders[0].mending = true
	began := r.Now()
	for ; r.placeOfNew() < 0 && r.Now() < time.Hour; r.wait(100 * milli) {
		for _, h := range holders {
			h.replies(list)
			h.serve(0)
		}
	}
	waited := r.Now() - began
	r.Expect(waited > 5*time.Minute && waited < 5*time.Minute+15*second, "the later letter comes after %v", waited)
	r.hasUnplaced("new")
	r.Expect(len(r.in.Gaps()) == 1, "the gaps are %v", r.in.Gaps())
}

func TestASavedBodyThatALiarDeniesBesideADeadOwnerStillComes(t *testing.T) {
	r := start(t)
	list, holders := bodyBeforeABreak(r)
	source, liar := holders[0], holders[1]
	source.chunkTime = 5 * second
	for ; len(r.in.List(0, 2)) < 2 && r.Now() < time.Hour; r.wait(100 * milli) {
		source.replies(list)
		source.serve(blob.PageChunks)
		liar.replies(list)
		liar.serve(0)
	}
	got := r.in.List(0, 2)
	r.Expect(len(got) == 2 && (r.placeOfNew() == 1 || (got[0].OrderUnknown && got[1].Late)), "the text is missing, or out of order with no marks")
}

// A thief has two names' keys. He trickles the earlier mail of one, and keeps the other's coming, so that the first seems only to await its turn.
func TestAnotherNamesTrickleDoesNotProlongTheWait(t *testing.T) {
	r := start(t)
	bilal, carmen := r.writer("bilal"), r.writer("carmen")
	stuck := carmen.writes("never sent")
	var earlier []*wire.Deliver
	var refs []wire.Ref
	for i := range 20 {
		earlier = append(earlier, bilal.writes(fmt.Sprint(i)))
		refs = append(refs, refOf(earlier[i]))
	}
	r.a.says(bilal.writes("new", broken))
	for i := 0; i < len(earlier) && r.placeOfNew() < 0; i++ {
		for end := r.Now() + time.Minute; r.Now() < end && r.placeOfNew() < 0; r.wait(100 * milli) {
			stuck = carmen.writes(fmt.Sprint(r.Now()), after(stuck))
			r.a.says(stuck)
			for _, o := range r.owners() {
				o.replies(wire.Reply{Earlier: refs[i:min(i+wire.MaxEarlier, len(refs))]})
			}
		}
		r.a.says(earlier[i])
	}
	r.expectTheWaitEnded()
}

func TestWaitsOfSeveralKindsShareOneBound(t *testing.T) {
	r := start(t)
	list, holders := bodyBeforeABreak(r)
	holders[0].mending = true
	bilal := r.writer("bilal")
	for i := 0; r.placeOfNew() < 0 && r.Now() < time.Hour; i++ {
		next := bilal.writes(fmt.Sprint(i), shifted(-2*time.Hour))
		r.do(r.in.queues["bilal"].listAfresh)
		for end := r.Now() + timers.LongestHold/2; r.Now() < end && r.placeOfNew() < 0; r.wait(100 * milli) {
			for _, h := range holders {
				h.replies(wire.Reply{Earlier: []wire.Ref{{Date: 1, ID: wire.ID{1}}, refOf(next), list.Earlier[0]}})
				h.serve(0)
			}
		}
		r.a.says(next)
	}
	r.Expect(r.Now() < 6*time.Minute, "the later letter comes after %v", r.Now())
}
