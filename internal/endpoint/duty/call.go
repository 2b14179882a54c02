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
	key     wire.KeyID
	desks   []string
	text    string
	place   label.Fields
	sinceMs int64
	ringMs  int64
	alerts  int64
	words   []word

	calledMs int64 // when she gave the text, by the clock of the device that has called
	spokeMs  int64 // when she last added to it, by the relays' time; if her device lacked that, zero there, and elsewhere when it came

	// At the device that has called:
	sent       []uint64 // positions in the outbox, of the last version
	delivered  bool     // a seat has that
	repeatedMs int64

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
	wire.List(c, &v.earlier, mostEarlier, (*id).Code)
	c.Fixed(v.key[:])
	codeDesks(c, &v.desks)
	c.String(&v.text, MaxText)
	v.place.Code(c)
	c.Count(&v.sinceMs)
	c.Count(&v.ringMs)
	c.Count(&v.alerts)
	wire.List(c, &v.words, mostWords, (*word).Code)
	wire.List(c, &v.sent, 2, func(pos *uint64, c *wire.Coder) { c.Uint(pos) })
	c.Flags(&v.delivered)
	c.Count(&v.calledMs)
	c.Count(&v.repeatedMs)
	if c.More() {
		c.Count(&v.spokeMs)
	}
}

func (v *call) has(i id) bool { return i == v.last || slices.Contains(v.earlier, i) }

// standing returns the word that has closed the call, or else the latest that has taken it, or nil. A closing word
// that came before some details does not close it, since nobody has read those. It still ends the takes that went before,
// since those dispatchers have been told that the call is over.
func (s *Set) standing(c *call) (found *word) {
	counts := func(w *word) bool {
		return w.press == c.press && slices.Contains(c.desks, s.cards.AddressOf(w.seat))
	}
	var sinceClose []id // the versions after the latest close; nil if there has been none
	for i := range c.words {
		switch w := &c.words[i]; {
		case !counts(w) || !w.closed:
		case w.last == c.last:
			return w
		case sinceClose == nil || len(c.after(w.last)) < len(sinceClose):
			sinceClose = c.after(w.last)
		}
	}
	for i := range c.words {
		if w := &c.words[i]; counts(w) && !w.closed && (sinceClose == nil || slices.Contains(sinceClose, w.last)) {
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

// advance moves a call on to a new version. One that is open keeps its text, and its place unless there is a new one.
func (s *Set) advance(c *call, n *note, place *label.Location) {
	if !s.isOpen(c) {
		c.sinceMs, c.text, c.place = s.nowMs(), "", nil
	}
	if c.earlier = slices.DeleteFunc(c.earlier, func(i id) bool { return i == n.last }); c.last != (id{}) {
		c.earlier = append(c.earlier[max(len(c.earlier)-mostEarlier+1, 0):], c.last)
	}
	if n.press != c.press { // a caller that is restored may go back to that press, and nobody attends to it then
		c.words = slices.DeleteFunc(c.words, func(w word) bool { return w.press == c.press })
	}
	c.version, c.desks, c.alerts = n.version, n.desks, c.alerts+1
	if place != nil {
		c.place = placeField(place)
	}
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
	from := s.cards.AddressOf(c.device)
	shown := report.HelpCall{
		ID: c.last.String(), From: from, Device: c.device, DeskName: s.cards.Nameplate(from).Text, Mine: !s.IsSeat(), To: slices.Clone(c.desks),
		Text: c.text, Location: c.place.Location(), Since: time.UnixMilli(c.sinceMs), Alerts: int(c.alerts),
		Revoked: s.cards.View(c.device).Excludes(c.key),
	}
	switch w := s.standing(c); {
	case w != nil && (c.device != s.self() || c.delivered || w.last == c.last): // a word says nothing of an addition that no seat has
		shown.State, shown.By, shown.ByName, shown.Reply, shown.At = report.HelpTaken, w.seat, s.cards.Nameplate(w.seat).Text, w.text, time.UnixMilli(w.atMs)
		if w.closed {
			shown.State = report.HelpClosed
		}
	case s.IsSeat():
		if shown.State, shown.Ringing = report.HelpDelivered, s.ringsIn(c) == 0; shown.Ringing {
			shown.Alerts++
		}
	case c.device == s.self():
		shown.State = s.progress(c)
	default:
		shown.State = report.HelpSaved // its copy has come here, so it has left her other device
	}
	return shown
}
