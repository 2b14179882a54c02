package duty

import (
	"encoding/hex"
	"slices"
	"unicode/utf8"

	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// An id is random, so that a restored device cannot make one that has been answered.
type id [8]byte

func (i id) String() string { return hex.EncodeToString(i[:]) }

func (i *id) Code(c *wire.Coder) { c.Fixed(i[:]) }

// A version says how far a call had come.
type version struct {
	press id // of the button, which a dispatcher takes
	last  id // that or any details that followed it, which a dispatcher closes
}

func (v *version) Code(c *wire.Coder) { v.press.Code(c); v.last.Code(c) }

// A note is the field of kind Duty. It is a call, a seat's word on one, or a word on its end between her own devices (siblings.go).
type note struct {
	isWord bool
	version
	text string // of a word, or of a call whose body lacks it

	desks    []string
	overdue  bool  // it rings everywhere at once; in a word, it is over a day old
	calledMs int64 // when she gave this version, by her own clock
	spokeMs  int64 // the same by the relays' time, or zero if her device lacked that

	caller string // a device
	closed bool
}

func (n *note) Code(c *wire.Coder) {
	c.Flags(&n.isWord, &n.overdue, &n.closed)
	n.version.Code(c)
	c.String(&n.text, MaxText)
	if n.isWord {
		c.Name(&n.caller)
	} else {
		codeDesks(c, &n.desks)
	}
	if !n.isWord && c.More() {
		c.Count(&n.calledMs)
	}
	if !n.isWord && c.More() {
		c.Count(&n.spokeMs)
	}
}

func codeDesks(c *wire.Coder, desks *[]string) {
	wire.List(c, desks, 2, func(name *string, c *wire.Coder) { c.Name(name) })
}

func (n *note) field() label.Field { return label.Field{Kind: label.Duty, Value: wire.Marshal(nil, n)} }

func noteOf(fields label.Fields) (n *note, found bool) {
	value, found := fields.Get(label.Duty)
	if !found {
		return nil, false
	}
	if n = new(note); wire.Unmarshal(value, n) != nil {
		return nil, false
	}
	names := n.desks
	if n.isWord {
		names = []string{n.caller}
	}
	isBad := func(name string) bool { return roster.CheckName(name) != nil }
	return n, n.press != id{} && n.last != id{} && utf8.ValidString(n.text) && len(names) > 0 && !slices.ContainsFunc(names, isBad)
}
