package wire

import "sync"

// A Shorthand writes and reads the frames of one link, with one byte in place of what the link has lately
// carried in a letter: its route and box or, in a frame about that very letter, its date and id too. Every frame of the
// link must pass through it, in order. One goroutine may write while another reads. The zero value is ready, and
// holds nothing until a letter passes.
//
// Each end numbers the letters that it sends, and both keep the latest in a ring.
// An end may refer to any in its own ring, and to the newer half of its peer's. Such a reference
// can cross new entries on the way, so an end adds none that is more than half a ring ahead of
// what its peer is known to have read. A reference is therefore never stale.
//
// A backlog outruns the ring. So a letter may also refer to the one just before it, if it names that as its After.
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
	noPrefix      prefix = 0
	adds          prefix = 0x80 // the frame is in full, and its letter joins the writer's ring
	addsOnRoute   prefix = 0x90 // so does this one, which has the route and box of a letter in that ring
	writersRoute  prefix = 0xa0 // the frame leaves out the route and box of a letter in the writer's ring
	readersRoute  prefix = 0xb0 // or in the reader's
	writersLetter prefix = 0xc0 // the frame leaves out the date and id too, of a letter in the writer's ring
	readersLetter prefix = 0xd0 // or in the reader's
	hasRead       prefix = 0xe0 // the frame is in full; the writer has read the reader's ring this far
	addsNext      prefix = 0xf0 // its letter joins the ring, and comes next after the writer's last, on the same route and in the same box
	next          prefix = 0xf1 // the same, for a letter that does not join the ring
	placeBits     prefix = ringSize - 1
	firstPrefix          = adds
)

// An omission is how much of a frame its prefix stands for.
type omission uint8

const (
	omitsNothing omission = iota
	omitsRoute
	omitsLetter
	omitsAfter // the route and box, and the date and id of the letter before
)

func (p prefix) omits() omission {
	if p == addsNext || p == next {
		return omitsAfter
	}
	switch p &^ placeBits {
	case addsOnRoute, writersRoute, readersRoute:
		return omitsRoute
	case writersLetter, readersLetter:
		return omitsLetter
	}
	return omitsNothing
}

// A subject is what a ring keeps of a letter.
type subject struct {
	route Route
	box   [32]byte
	date  Date
	id    ID
}

// letterIn returns the letter that a frame carries, or nil.
func letterIn(f Frame) *Letter {
	switch f := f.(type) {
	case *Upload:
		return &f.Letter
	case *Deliver:
		return &f.Letter
	}
	return nil
}

func subjectOf(l *Letter) subject { return subject{l.Route, l.Box, l.Date, l.ID} }

// precedes reports whether a letter comes next after the subject, on its route and in its box.
func (s *subject) precedes(l *Letter) bool {
	return s != nil && !l.After.IsZero() && *s == subject{l.Route, l.Box, l.After.Date, l.After.ID}
}

// shortens reports whether a prefix can ever stand for a part of the frame.
func shortens(f Frame) bool {
	switch f.(type) {
	case *Upload, *Deliver, *Receipts, *Rejected, *Acknowledge, *Delivered:
		return true
	}
	return false
}

// spares is how much of a frame the subject can stand for.
func (s *subject) spares(f Frame) omission {
	switch f := f.(type) {
	case *Upload, *Deliver:
		if l := letterIn(f); l.Box == s.box && l.Route == s.route {
			return omitsRoute
		}
	case *Receipts:
		return s.sparesOfRef(f.Ref)
	case *Rejected:
		return s.sparesOfRef(f.Ref)
	case *Acknowledge:
		return s.sparesOfAnswer(&f.Answer, f.Date)
	case *Delivered:
		return s.sparesOfAnswer(&f.Answer, s.date)
	}
	return omitsNothing
}

func (s *subject) sparesOfRef(ref Ref) omission {
	if ref.ID == s.id && ref.Date == s.date {
		return omitsLetter
	}
	return omitsNothing
}

func (s *subject) sparesOfAnswer(a *Answer, date Date) omission {
	switch {
	case a.ToKey != s.route.ToKey || a.From != s.route.From || a.To != s.route.To:
		return omitsNothing
	case a.Kind != Refused && a.Ref.ID == s.id && date == s.date:
		return omitsLetter
	}
	return omitsRoute
}

// A ring keeps the latest subjects. They are numbered from 1.
type ring struct {
	places []subject
	count  uint64
	last   *subject // whether or not it was added
}

func (r *ring) setLast(l *Letter) {
	if r.last == nil {
		r.last = new(subject)
	}
	*r.last = subjectOf(l)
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

// find returns the number of the subject, among so many of the latest, that spares most of a frame.
func (r *ring) find(f Frame, latest uint64) (found uint64, most omission) {
	for number := r.count; number > 0 && number+latest > r.count && most < omitsLetter; number-- {
		if spared := r.places[placeOf(number)].spares(f); spared > most {
			found, most = number, spared
		}
	}
	return found, most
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
	if !shortens(f) {
		return Append(dst, f)
	}
	return appendFrame(dst, s.choose(f), f)
}

func (s *Shorthand) choose(f Frame) prefix {
	s.mu.Lock()
	defer s.mu.Unlock()
	own, ownSpares := s.own.find(f, ringSize)
	if l := letterIn(f); l != nil {
		isNext, joins := s.own.last.precedes(l), s.own.count < s.heard+halfRing
		s.own.setLast(l)
		if joins {
			s.own.add(subjectOf(l))
		}
		switch {
		case isNext && joins:
			return addsNext
		case isNext:
			return next
		case joins && ownSpares == omitsRoute:
			return addsOnRoute | placeOf(own)
		case joins:
			return adds
		}
	}
	theirs, theirsSpares := s.theirs.find(f, halfRing)
	switch {
	case theirsSpares > omitsNothing && theirsSpares >= ownSpares:
		s.told = max(s.told, theirs)
		return [...]prefix{omitsRoute: readersRoute, omitsLetter: readersLetter}[theirsSpares] | placeOf(theirs)
	case ownSpares > omitsNothing:
		return [...]prefix{omitsRoute: writersRoute, omitsLetter: writersLetter}[ownSpares] | placeOf(own)
	case s.told < s.theirs.count:
		s.told = s.theirs.count
		return hasRead | placeOf(s.told)
	}
	return noPrefix
}

// Decode is like the function of that name, for what the other end's Shorthand wrote.
func (s *Shorthand) Decode(data []byte) (Frame, error) {
	p, about, ok := noPrefix, subject{}, true
	if len(data) > 0 && prefix(data[0]) >= firstPrefix {
		p, data = prefix(data[0]), data[1:]
		about, ok = s.look(p)
	}
	if !ok {
		return nil, ErrMalformed
	}
	f, err := decode(data, p.omits(), about)
	l, joins := letterIn(f), p == adds || p == addsNext || p&^placeBits == addsOnRoute
	switch {
	case err != nil, p != noPrefix && f != nil && !shortens(f), l == nil && (joins || p == next):
		return nil, ErrMalformed
	case l == nil:
		return f, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.theirs.setLast(l)
	if joins {
		s.theirs.add(subjectOf(l))
	}
	return f, nil
}

func (s *Shorthand) look(p prefix) (about subject, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch place := p & placeBits; p &^ placeBits {
	case adds:
		return about, place == 0
	case addsNext:
		if p.omits() == omitsAfter && s.theirs.last != nil {
			return *s.theirs.last, true
		}
	case addsOnRoute, writersRoute, writersLetter:
		if s.theirs.numberAt(place) > 0 {
			return s.theirs.places[place], true
		}
	case readersRoute, readersLetter, hasRead:
		if number := s.own.numberAt(place); number > 0 {
			s.heard = max(s.heard, number)
			return s.own.places[place], true
		}
	}
	return about, false
}

// omitted says how much the frame's prefix stands for. Only the first letter, answer or ref of a frame is shortened.
func (c *Coder) omitted() omission {
	omits := c.omits
	c.omits = omitsNothing
	return omits
}

// routeAndBox codes those two fields of a letter.
func (c *Coder) routeAndBox(l *Letter) {
	switch {
	case c.omitted() == omitsNothing:
		l.Route.Code(c)
		c.Fixed(l.Box[:])
	case c.reading:
		l.Route, l.Box = c.about.route, c.about.box
	}
}

// subjectRef codes the ref of the letter that a frame is about.
func (c *Coder) subjectRef(r *Ref) { c.ref(r, c.omitted() == omitsLetter) }

// ref codes only the digest of a ref that has the subject's date and id.
func (c *Coder) ref(r *Ref, ofSubject bool) {
	if !ofSubject {
		r.Code(c)
		return
	}
	if c.reading {
		r.Date, r.ID = c.about.date, c.about.id
	}
	c.Fixed(r.Digest[:])
}
