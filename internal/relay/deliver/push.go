package deliver

import (
	"math"
	"slices"

	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailstore"
)

type flight struct {
	pace.Flight
	segment *mailstore.Segment
	seq     int
}

const (
	largestText = pace.SmallSealed + mailstore.LetterOverhead
	// partsForAWant keeps bulk to one way (rule 18). If a standby's part is the first to come, the
	// device makes it the lead, and it pushes the rest. If not, the lead was only slow.
	partsForAWant = 1
)

func (f *Feed) enqueue(st *mailstore.Stream) {
	if st.Letters() > 0 && st.Note() != f && !st.Void() {
		st.SetNote(f)
		f.turns.Add(st)
	}
}

// pump pushes one letter from each stream in turn, while the window has room.
func (f *Feed) pump() {
	for len(f.flights) > 0 && !f.flights[0].segment.Held().Has(f.flights[0].seq) {
		f.window.Land(f.flights[0].Flight, f.host.Now())
		f.flights = pace.Shift(f.flights)
	}
	if f.hasBacklog() {
		f.all.backlogs.await(f)
	} else {
		f.pushSome(math.MaxInt)
	}
}

// pushSome returns how many letters it pushed.
func (f *Feed) pushSome(most int) int {
	var seg *mailstore.Segment
	var seq int
	return f.turns.ServeSome(most, &f.window, func(st *mailstore.Stream) (has, small bool) {
		seg, seq = f.nextLetter(st)
		if seg == nil {
			st.SetNote(nil)
			return false, false
		}
		return true, seg.LetterSize() <= pace.Small && (f.progress(seg).pushed&seg.Held()).Len() < pace.SmallAtOnce
	}, func(*mailstore.Stream) { f.push(seg, seq) })
}

// nextLetter is the first of a stream that the device can use, as far as this relay knows.
func (f *Feed) nextLetter(st *mailstore.Stream) (*mailstore.Segment, int) {
	for _, seg := range st.Segments() {
		if seg.Held() == 0 {
			continue
		}
		p := f.progress(seg)
		unpushed := seg.Held() &^ p.pushed
		switch {
		case unpushed == 0 || p.stalled:
		case unpushed&p.asked != 0 && !f.leads() && f.granted == 0 && seg.LetterSize() > largestText:
			return nil, 0
		case unpushed&p.asked != 0:
			return seg, (unpushed & p.asked).First()
		case f.leads() && !f.shelved(seg) && f.inOrder(seg, unpushed.First()):
			return seg, unpushed.First()
		}
	}
	return nil, 0
}

// inOrder reports whether the device has, or is about to have, the letter before this one.
func (f *Feed) inOrder(seg *mailstore.Segment, seq int) bool {
	if seq > 1 {
		return f.reached(seg).Has(seq - 1)
	}
	prev, last := seg.Previous()
	return prev == nil || f.reached(prev).Has(last)
}

func (f *Feed) reached(seg *mailstore.Segment) wire.Numbers {
	letters := wire.UpTo(seg.Acked())
	if p := f.noteOn(seg); p != nil {
		letters |= p.pushed
	}
	return letters
}

func (f *Feed) push(seg *mailstore.Segment, seq int) {
	var l wire.OldLetter
	seg.ReadLetter(seq, &l)
	frame := wire.DeliveryOf(seg.ID(), &l)
	if seq == 1 {
		frame.Opening, frame.Behind = seg.ReadOpening(), seg.Behind()
	}
	f.link.Send(frame)
	if len(l.Body) > pace.SmallSealed {
		f.granted = max(f.granted-1, 0)
	}
	f.progress(seg).pushed |= wire.Only(seq)
	f.flights = append(f.flights, flight{f.window.Launch(len(l.Body)+mailstore.LetterOverhead, f.host.Now()), seg, seq})
	f.backlog -= int64(len(l.Body) + mailstore.LetterOverhead)
	f.all.node.Counters.Pushed++
}

// recall forgets that a segment's letters were pushed.
func (f *Feed) recall(seg *mailstore.Segment, letters wire.Numbers) {
	f.progress(seg).pushed &^= letters
	f.flights = slices.DeleteFunc(f.flights, func(fl flight) bool {
		recalled := fl.segment == seg && letters.Has(fl.seq)
		if recalled {
			f.window.Abandon(fl.Flight)
		}
		return recalled
	})
}

// Wants pushes the letters that the device asks for.
func (f *Feed) Wants(want *wire.OldWant) {
	if seg := f.Segment(want.Segment); seg != nil && seg.Held() != 0 {
		f.granted = partsForAWant
		f.recall(seg, want.Letters)
		f.pushAsked(seg, want.Letters)
	}
}

func (f *Feed) pushAsked(seg *mailstore.Segment, letters wire.Numbers) {
	p := f.progress(seg)
	p.asked, p.stalled = letters&seg.Held(), false
	if letters.Has(1) {
		f.askForEarlier(seg)
	}
	f.enqueue(seg.Stream())
	f.pump()
}

// askForEarlier makes the stream's earlier mail go before a segment's header, and reports whether
// any has yet to go. A header can make the device skip that mail, and a phone's thief may have
// made the header.
func (f *Feed) askForEarlier(seg *mailstore.Segment) (unpushed bool) {
	segments := seg.Stream().Segments()
	for _, earlier := range segments[:slices.Index(segments, seg)] {
		if earlier.Held() == 0 || f.shelved(earlier) {
			continue
		}
		if p := f.progress(earlier); earlier.Held()&^p.pushed != 0 && !p.stalled {
			p.asked, unpushed = earlier.Held(), true
			f.enqueue(seg.Stream())
		}
	}
	return unpushed
}

// Stuck hears that the device dropped the letters in Held or, with none, that it waits for this
// segment. A device that was restored from a backup is shown its own later ack.
func (f *Feed) Stuck(have *wire.Have) {
	seg := f.Segment(have.Segment)
	if seg == nil {
		return
	}
	f.granted = partsForAWant
	if seg.Acked() > have.Acked {
		// If earlier mail has to wait for room on the link, the next notice leads here again.
		if f.askForEarlier(seg) {
			f.pump()
		}
		if !f.askForEarlier(seg) {
			f.link.Send(&wire.Have{Holding: seg.Holding(), Opening: seg.ReadOpening()})
		}
	}
	if have.Held&seg.Held() != 0 {
		f.recall(seg, seg.Held())
		f.progress(seg).stalled, f.stalls = true, true
		seg.Reject(have.Held, f.host.Now(), f.all.node.Keeper.PeerVersion(f.link))
		f.pump()
	}
}
