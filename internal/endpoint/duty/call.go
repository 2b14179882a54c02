package duty

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A call is the row of one device's latest call for help. Its times are by this device's clock.
type call struct {
	version // zero while only words have come, or only the times are kept
	earlier []id
	at      moment // of that version
	over    moment // of the last that her device knows to be of a trouble which is over
	from    string // her address
	key     wire.KeyID
	story
	addedMs int64 // when she gave this version
	ringMs  int64
	alerts  int64
	words   []word
	putAway bool // it is closed, and this device's user has read that

	desks    []string // her first addresses; at a later one, only that
	others   []string // the rest of those at which it rings
	withheld []string // those that are given neither her words nor her place, as far as this device knows

	calledMs  int64 // when she gave the text, by the clock of the device that has called
	spokeMs   int64 // when she last added to it, by the relays' time; if her device lacked that, zero there, and elsewhere when it came
	delivered bool  // a seat has this version

	repeatedMs int64

	// At the device that has called:
	sent    []uint64 // positions in the outbox, of the last version
	owed    []string // the addresses that have yet to be sent that
	overdue bool     // she has called again, so it rings everywhere at once
	ended   bool     // her other devices have been told that it is over
	prior   prior

	// Elsewhere:
	heardMs  int64   // when that device last spoke of it
	unshared bool    // no seat is known to have handed this version to the others
	written  writing // of its latest note

	device string
}

// A word is a seat's last on a call.
type word struct {
	seat string
	key  wire.KeyID
	version
	closed bool
	text   string
	atMs   int64

	of     string // the seat's address
	rank   int64
	sentMs int64 // by the seat's clock
}

const (
	mostEarlier = 16
	mostWords   = 4 * address.Slots
)

func (w *word) Code(c *wire.Coder) {
	c.Name(&w.seat)
	c.Fixed(w.key[:])
	w.version.Code(c)
	c.Flags(&w.closed)
	c.String(&w.text, MaxText)
	c.Count(&w.atMs)
}

func (v *call) Code(c *wire.Coder) {
	v.version.Code(c)
	wire.List(c, &v.earlier, 2*mostEarlier, (*id).Code)
	c.Fixed(v.key[:])
	codeNames(c, &v.desks, mostAddresses)
	c.String(&v.text, MaxText)
	v.place.Code(c)
	c.Count(&v.sinceMs)
	c.Count(&v.ringMs)
	c.Count(&v.alerts)
	wire.List(c, &v.words, mostWords, (*word).Code)
	wire.List(c, &v.sent, 2*mostAddresses, func(pos *uint64, c *wire.Coder) { c.Uint(pos) })
	c.Flags(&v.delivered, &v.putAway, &v.overdue, &v.ended, &v.unshared)
	c.Count(&v.calledMs)
	c.Count(&v.repeatedMs)
	if c.More() {
		c.Count(&v.spokeMs)
	}
	if !c.More() {
		return
	}
	v.at.Code(c)
	v.over.Code(c)
	v.codeMoments(c)
	v.written.Code(c)
	v.prior.Code(c)
	c.Name(&v.from)
	for _, names := range []*[]string{&v.others, &v.withheld, &v.owed} {
		codeNames(c, names, 2*mostAddresses)
	}
	for _, ms := range []*int64{&v.addedMs, &v.heardMs} {
		c.Count(ms)
	}
	for i := range v.words {
		w := &v.words[i]
		c.Name(&w.of)
		c.Count(&w.rank)
		c.Count(&w.sentMs)
	}
}

func (v *call) has(i id) bool { return i == v.last || slices.Contains(v.earlier, i) }

// outranks orders words by what they carry, so that all devices agree. A word outranks all that its seat had heard.
// Of two that have crossed, the one from the first name does. Release 5.0.0 gives no rank, so of two such words the later does.
func (w *word) outranks(other *word) bool {
	if other != nil && w.rank == 0 && other.rank == 0 && w.sentMs != other.sentMs {
		return w.sentMs > other.sentMs
	}
	return other == nil || cmp.Or(cmp.Compare(w.rank, other.rank), cmp.Compare(other.seat, w.seat)) > 0
}

// standing returns the word that has closed the call, or else the one that has taken it, or nil. A closing word
// that came before some details does not close it, since nobody has read those. It still ends the takes that went before,
// since those dispatchers have been told that the call is over.
func (s *Set) standing(c *call) (found *word) {
	counts := func(w *word) bool {
		return w.press == c.press && (slices.Contains(c.desks, w.of) || slices.Contains(c.others, w.of))
	}
	var sinceClose []id // the versions after the latest close; nil if there has been none
	for i := range c.words {
		switch w := &c.words[i]; {
		case !counts(w) || !w.closed:
		case w.last == c.last && w.outranks(found):
			found = w
		case sinceClose == nil || len(c.after(w.last)) < len(sinceClose):
			sinceClose = c.after(w.last)
		}
	}
	if found != nil {
		return found
	}
	for i := range c.words {
		if w := &c.words[i]; counts(w) && !w.closed && (sinceClose == nil || slices.Contains(sinceClose, w.last)) && w.outranks(found) {
			found = w
		}
	}
	return found
}

// after lists the versions that are known to have followed an earlier one.
func (v *call) after(i id) []id {
	if at := slices.Index(v.earlier, i); at >= 0 {
		return append(slices.Clone(v.earlier[at+1:]), v.last)
	}
	return []id{v.last}
}

func (s *Set) isOpen(c *call) bool {
	w := s.standing(c)
	return c.press != id{} && (w == nil || !w.closed)
}

// advance moves a call on to a new version. It keeps what she has said, unless that was about a trouble which is over.
func (v *call) advance(next version, isAfresh bool, beganMs int64) {
	if isAfresh {
		v.story, v.prior, v.desks, v.others, v.withheld, v.owed = story{sinceMs: beganMs}, prior{}, nil, nil, nil, nil
	}
	if v.earlier = slices.DeleteFunc(v.earlier, func(i id) bool { return i == next.last }); v.last != (id{}) {
		v.remember(v.last)
	}
	if next.press != v.press { // a caller that is restored may go back to that press, and nobody attends to it then
		v.words = slices.DeleteFunc(v.words, func(w word) bool { return w.press == v.press || w.version == nobodys })
	}
	v.version, v.alerts, v.delivered, v.putAway, v.ended = next, v.alerts+1, false, false, false
}

func (v *call) remember(earlier id) {
	v.earlier = append(v.earlier[max(len(v.earlier)-2*mostEarlier+1, 0):], earlier)
}

// followOrder puts the earlier versions in the order that her device gives. Those that it does not name come last, so that a word
// on one of them means here what it means there.
func (v *call) followOrder(hers []id) {
	unnamed := slices.DeleteFunc(v.earlier, func(i id) bool { return slices.Contains(hers, i) })
	v.earlier = slices.Concat(hers, unnamed[max(len(unnamed)-mostEarlier, 0):])
}

func placeField(place *label.Location) label.Fields {
	if place == nil {
		return nil
	}
	return label.Fields{place.Field()}
}

// putWord makes room by the oldest.
func (v *call) putWord(w word) {
	v.words = slices.DeleteFunc(v.words, func(other word) bool { return other.seat == w.seat })
	v.words = append(v.words[max(len(v.words)-mostWords+1, 0):], w)
}

// dropTakesBefore forgets the takes that a close has ended. Their dispatchers have been told that the call is over, so they
// must not stand again if the close proves to be a thief's.
func (v *call) dropTakesBefore(closing word) {
	if !closing.closed || closing.press != v.press || !slices.Contains(v.addresses(), closing.of) {
		return
	}
	later := v.after(closing.last)
	v.words = slices.DeleteFunc(v.words, func(w word) bool {
		return !w.closed && w.press == v.press && (closing.last == v.last || v.has(w.last) && !slices.Contains(later, w.last))
	})
}

// wordOf is nil if a seat has had none on this call.
func (v *call) wordOf(seat string) *word {
	if at := slices.IndexFunc(v.words, func(w word) bool { return w.seat == seat }); at >= 0 {
		return &v.words[at]
	}
	return nil
}

// ringsIn is how long it is until a call that nobody has taken rings at this seat.
func (s *Set) ringsIn(c *call) time.Duration {
	if wait := time.Duration(c.ringMs-s.nowMs()) * time.Millisecond; wait <= secondRings {
		return max(wait, 0)
	}
	return 0 // the clock has been put back
}

// List describes the calls: those that ring, then the other open ones, and among equals the oldest first.
func (s *Set) List() (calls []report.HelpCall) {
	for _, c := range s.all() {
		if c.press != (id{}) {
			calls = append(calls, s.describe(c))
		}
	}
	rank := func(c report.HelpCall) int {
		if c.Ringing {
			return 0
		}
		return max(int(c.State), int(report.HelpDelivered))
	}
	slices.SortStableFunc(calls, func(a, b report.HelpCall) int { return cmp.Or(rank(a)-rank(b), a.Since.Compare(b.Since)) })
	return calls
}

func (s *Set) describe(c *call) report.HelpCall {
	shown := report.HelpCall{
		ID: c.last.String(), From: c.from, Device: c.device, Mine: !s.IsSeat(), To: c.addresses(), Withheld: slices.Clone(c.withheld),
		DeskName: cmp.Or(s.cards.Nameplate(c.from).Text, s.cards.Nameplate(c.device).Text),
		Text:     c.shown(), Location: c.place.Location(), Since: time.UnixMilli(c.sinceMs), Updated: time.UnixMilli(max(c.addedMs, c.sinceMs)),
		Alerts: int(c.alerts), Revoked: s.cards.View(c.device).Excludes(c.key), PutAway: c.putAway && !s.isOpen(c),
	}
	if c.device == s.self() && s.isOpen(c) {
		shown.Hindrance = s.hindrance(c)
	}
	switch w := s.standing(c); {
	case w != nil && (s.IsSeat() || c.delivered || w.last == c.last): // a word says nothing of an addition that no seat has
		shown.State, shown.By, shown.ByName, shown.Reply, shown.At = report.HelpTaken, w.seat, s.cards.Nameplate(w.seat).Text, w.text, time.UnixMilli(w.atMs)
		if w.closed {
			shown.State = report.HelpClosed
		}
	case s.IsSeat():
		if shown.State, shown.Ringing = report.HelpDelivered, s.ringsIn(c) == 0; shown.Ringing {
			shown.Alerts++
		}
	case c.delivered:
		shown.State = report.HelpDelivered
	case c.device == s.self():
		shown.State = s.progress(c)
	default:
		shown.State = report.HelpSaved // its copy has come here, so it has left her other device
	}
	return shown
}

// PutAway notes that the user has read of a call's close.
func (s *Set) PutAway(typed string) (report.HelpCall, error) {
	c, err := s.find(typed, true)
	if err != nil {
		return report.HelpCall{}, err
	}
	if !s.isOpen(c) {
		c.putAway = true
		s.save(c)
	}
	return s.describe(c), nil
}
