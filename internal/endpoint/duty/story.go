package duty

import (
	"cmp"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Any device may have missed some of what she has said, and a restored caller has forgotten what she said last. So each text and
// each place keeps the moment at which she gave it. Stories can then be put together in any order, with the same result.

// A moment orders the versions that one device gives. It is about the time in milliseconds, and only a restore turns it back.
type moment int64

func (m *moment) Code(c *wire.Coder) { c.Count((*int64)(m)) }

// next cannot overflow, whatever a stranger has sent.
func (m moment) next() moment { return max(m, m+1) }

// A story is what she has said.
type story struct {
	text    string // line after line
	spans   []span // of its parts
	place   label.Fields
	placed  moment
	sinceMs int64
}

// A span covers one text, or several that have been joined to save room.
type span struct {
	first, last moment
	bytes       int
}

type part struct {
	span
	text string
}

// Her own device joins parts long before any other has to, since another might join them around one that it has missed.
const mostOwnParts, mostParts = 12, 32

// cutMark stands for what a long text has lost from its middle. Her conversation has all of it.
const cutMark = "\n…\n"

func (s *span) Code(c *wire.Coder) {
	length := s.last - s.first
	s.first.Code(c)
	length.Code(c)
	wire.Int(c, &s.bytes, MaxText)
	s.last = s.first + length
	c.Require(s.last >= s.first)
}

func (s span) overlaps(other span) bool { return s.first <= other.last && other.first <= s.last }

// codeMoments is for what release 5.0.0 lacks.
func (t *story) codeMoments(c *wire.Coder) {
	wire.List(c, &t.spans, mostParts, (*span).Code)
	t.placed.Code(c)
}

func (t *story) Code(c *wire.Coder) {
	c.String(&t.text, MaxText)
	t.place.Code(c)
	c.Count(&t.sinceMs)
	t.codeMoments(c)
}

func (t *story) isEmpty() bool { return t.text == "" && t.place == nil }

// saidAt makes a story of one text and one place, either of which may be missing.
func saidAt(at moment, text string, place label.Fields) story {
	t := story{text: text, place: place}
	t.date(at)
	return t
}

// date gives a moment to whatever has come without a sound one.
func (t *story) date(at moment) {
	if t.text == "" {
		t.spans = nil
	} else if t.parts() == nil {
		t.spans = []span{{at, at, len(t.text)}}
	}
	if t.place != nil {
		t.placed = cmp.Or(t.placed, at)
	}
}

// parts is nil if the spans do not fit the text.
func (t *story) parts() (all []part) {
	rest := t.text + "\n"
	for _, s := range t.spans {
		if s.bytes == 0 || s.bytes >= len(rest) || rest[s.bytes] != '\n' {
			return nil
		}
		all, rest = append(all, part{s, rest[:s.bytes]}), rest[s.bytes+1:]
	}
	if rest != "" {
		return nil
	}
	return all
}

// setParts joins the oldest if there are too many, and all of them if they are too long.
func (t *story) setParts(all []part, most int) {
	bytes := -1
	for _, p := range all {
		bytes += len(p.text) + 1
	}
	for len(all) > most || bytes > MaxText && len(all) > 1 {
		all[1].first, all[1].text = all[0].first, joined(all[0].text, all[1].text)
		all = all[1:]
	}
	texts, spans := make([]string, len(all)), make([]span, len(all))
	for i, p := range all {
		texts[i], spans[i] = p.text, span{p.first, p.last, len(p.text)}
	}
	t.text, t.spans = strings.Join(texts, "\n"), spans
}

// merge takes in another story. Of parts that overlap it keeps the one that covers most.
func (t *story) merge(other story, most int) {
	all := append(t.parts(), other.parts()...)
	slices.SortFunc(all, func(a, b part) int {
		return cmp.Or(cmp.Compare(b.last-b.first, a.last-a.first), b.bytes-a.bytes, cmp.Compare(a.first, b.first), cmp.Compare(a.text, b.text))
	})
	var kept []part
	for _, p := range all {
		if !slices.ContainsFunc(kept, func(k part) bool { return k.overlaps(p.span) }) {
			kept = append(kept, p)
		}
	}
	slices.SortFunc(kept, func(a, b part) int { return cmp.Compare(a.first, b.first) })
	t.setParts(kept, most)
	if other.place != nil && (t.place == nil || other.placed >= t.placed) {
		t.place, t.placed = other.place, other.placed
	}
}

// giveWayTo drops the parts that her own device has given anew.
func (t *story) giveWayTo(hers story) {
	t.setParts(slices.DeleteFunc(t.parts(), func(p part) bool { return slices.ContainsFunc(hers.spans, p.overlaps) }), mostParts)
}

// dropUpTo forgets what she had said by some moment.
func (t *story) dropUpTo(over moment) {
	t.setParts(slices.DeleteFunc(t.parts(), func(p part) bool { return p.first <= over }), mostParts)
	if t.placed <= over {
		t.place, t.placed = nil, 0
	}
}

// shown leaves out a text that only repeats the one before it.
func (t *story) shown() (text string) {
	for _, p := range t.parts() {
		text = joined(text, p.text)
	}
	return text
}

// joined adds what she has said next.
func joined(text, next string) string {
	switch {
	case next == "" || strings.HasSuffix("\n"+text, "\n"+next):
		return text
	case text == "":
		return next
	}
	const keptStart = MaxText / 4
	if text += "\n" + next; len(text) > MaxText {
		text = strings.ToValidUTF8(text[:keptStart]+cutMark+text[len(text)-(MaxText-keptStart-len(cutMark)):], "")
	}
	return text
}
