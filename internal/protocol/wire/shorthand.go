package wire

import "sync"

// A Shorthand writes and reads the frames of one link, with one byte in place of a segment
// that the link has lately carried a letter of. Every frame of the link must pass through it, in
// order. One goroutine may write while another reads. The zero value is ready, and holds nothing
// until a letter passes.
//
// Each end numbers the segments that it names in full, and both keep the latest in a ring.
// An end may refer to any in its own ring, and to the newer half of its peer's. Such a reference
// can cross new entries on the way, so an end adds none that is more than half a ring ahead of
// what its peer is known to have read. A reference is therefore never stale.
type Shorthand struct {
	mu          sync.Mutex
	own, theirs ring
	heard       uint64 // how many of own the peer is known to have read
	told        uint64 // and the same, as the peer knows it of this end
}

const ringSize, halfRing = 16, 8

// A prefix stands between a frame's length and its type. Its low bits are a place in a ring.
type prefix byte

const (
	noPrefix    prefix = 0
	adds        prefix = 0x80 // the frame names its subject in full, and it joins the writer's ring
	inWriters   prefix = 0x90 // the subject is in the writer's ring
	inReaders   prefix = 0xa0 // the subject is in the reader's
	hasRead     prefix = 0xb0 // the subject is in full; the writer has read the reader's ring this far
	placeBits   prefix = ringSize - 1
	firstPrefix        = adds
)

// A subject is what a reference stands for. Only an Upload's has a recipient.
type subject struct {
	segment SegmentID
	to      string
}

// subjectOf reports whether a frame is about one segment, and whether it carries a letter.
func subjectOf(f Frame) (about subject, has, letter bool) {
	switch f := f.(type) {
	case *OldUpload:
		return subject{f.Segment, f.To}, true, true
	case *OldDeliver:
		return subject{segment: f.Segment}, true, true
	case *OldReceipts:
		about.segment = f.Segment
	case *OldAcknowledge:
		about.segment = f.Segment
	case *OldDelivered:
		about.segment = f.Segment
	case *Taken:
		about.segment = f.Segment
	case *OldOffer:
		about.segment = f.Segment
	case *Have:
		about.segment = f.Segment
	case *OldWant:
		about.segment = f.Segment
	case *Refusal:
		about.segment = f.Segment
	default:
		return about, false, false
	}
	return about, true, false
}

// A ring keeps the latest subjects. They are numbered from 1.
type ring struct {
	places []subject
	count  uint64
}

func placeOf(number uint64) prefix { return prefix((number - 1) % ringSize) }

func (r *ring) add(s subject) {
	r.count++
	if len(r.places) < ringSize {
		r.places = append(r.places, s)
	} else {
		r.places[placeOf(r.count)] = s
	}
}

// find returns the number of a subject that is among the latest, or 0.
func (r *ring) find(s subject, needsName bool, latest uint64) uint64 {
	for number := r.count; number > 0 && number+latest > r.count; number-- {
		if kept := &r.places[placeOf(number)]; kept.segment == s.segment && (!needsName || kept.to == s.to) {
			return number
		}
	}
	return 0
}

// numberAt returns the number of what is in a place, or 0.
func (r *ring) numberAt(place prefix) uint64 {
	if int(place) >= len(r.places) {
		return 0
	}
	return r.count - uint64((placeOf(r.count)-place)&placeBits)
}

// Append appends a frame, its length first.
func (s *Shorthand) Append(dst []byte, f Frame) []byte {
	about, has, letter := subjectOf(f)
	if !has {
		return Append(dst, f)
	}
	_, needsName := f.(*OldUpload)
	p, short := s.choose(about, letter, needsName)
	return appendFrame(dst, p, f, short)
}

func (s *Shorthand) choose(about subject, letter, needsName bool) (p prefix, short bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if number := s.own.find(about, needsName, ringSize); number > 0 {
		return inWriters | placeOf(number), true
	}
	if number := s.theirs.find(about, needsName, halfRing); number > 0 {
		s.told = max(s.told, number)
		return inReaders | placeOf(number), true
	}
	if letter && s.own.count < s.heard+halfRing {
		s.own.add(about)
		return adds, false
	}
	if s.told < s.theirs.count {
		s.told = s.theirs.count
		return hasRead | placeOf(s.told), false
	}
	return noPrefix, false
}

// Decode is like the function of that name, for what the other end's Shorthand wrote.
func (s *Shorthand) Decode(data []byte) (Frame, error) {
	if len(data) == 0 || prefix(data[0]) < firstPrefix {
		return Decode(data)
	}
	p, rest := prefix(data[0]), data[1:]
	if p == adds {
		f, err := Decode(rest)
		about, _, letter := subjectOf(f)
		if err != nil || !letter {
			return nil, ErrMalformed
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.theirs.add(about)
		return f, nil
	}
	about, ok := s.look(p)
	if !ok {
		return nil, ErrMalformed
	}
	return decode(rest, p&^placeBits != hasRead, about)
}

func (s *Shorthand) look(p prefix) (about subject, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	kind, place := p&^placeBits, p&placeBits
	switch {
	case kind == inWriters && s.theirs.numberAt(place) > 0:
		return s.theirs.places[place], true
	case (kind == inReaders || kind == hasRead) && s.own.numberAt(place) > 0:
		s.heard = max(s.heard, s.own.numberAt(place))
		return s.own.places[place], true
	}
	return about, false
}

// segment codes the id of the segment that a frame is about, and reports whether it is given
// in full.
func (c *Coder) segment(id *SegmentID) (full bool) {
	if !c.short {
		c.Fixed(id[:])
		return true
	}
	c.short = false
	if c.reading {
		*id = c.about.segment
	}
	return false
}
