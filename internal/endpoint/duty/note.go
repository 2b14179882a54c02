package duty

import (
	"cmp"
	"encoding/hex"
	"slices"
	"unicode/utf8"

	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/nameplate"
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
// Notes may come twice, and in any order, so each says where it belongs.
type note struct {
	isWord bool
	version
	story // the text of a word, or all that she has said in a call whose body lacks it; her place has a field of its own

	desks     []string // the pair that its reader's address belongs to
	beside    string   // for release 5.0.0, a second address if the pair has none
	isDetour  bool     // it is only for that release
	others    []string // the call's further addresses
	earlier   []id     // the versions that she gave before this one
	at        moment   // of this version; zero from release 5.0.0
	over      moment   // of the last version that her device knows to be of a trouble which is over
	taker     string   // the seat whose take stands at its sender
	overdue   bool     // it rings everywhere at once; in a word, it is over a day old
	withheld  bool     // its reader's address is given neither her words nor her place
	delivered bool     // a seat has this version
	calledMs  int64    // when she gave this version, by her own clock
	spokeMs   int64    // the same by the relays' time, or zero if her device lacked that
	ageMs     int64    // how long the call had been open when this was written

	caller string // a device
	closed bool
	rank   int64 // above that of every word on the call that its seat had
}

func (n *note) Code(c *wire.Coder) {
	hasBeside := n.beside != ""
	c.Flags(&n.isWord, &n.overdue, &n.closed, &n.withheld, &n.delivered, &hasBeside, &n.isDetour)
	n.version.Code(c)
	c.String(&n.text, MaxText)
	if n.isWord {
		if c.Name(&n.caller); c.More() {
			wire.Int(c, &n.rank, highestRank)
		}
		return
	}
	if n.codePair(c, hasBeside); c.More() {
		c.Count(&n.calledMs)
	}
	if c.More() {
		c.Count(&n.spokeMs)
	}
	if c.More() {
		wire.Int(c, &n.ageMs, oldestMs)
		codeNames(c, &n.others, mostAddresses)
		wire.List(c, &n.earlier, mostEarlier, (*id).Code)
		n.at.Code(c)
		n.over.Code(c)
		n.codeMoments(c)
		c.Name(&n.taker)
	}
}

func (n *note) codePair(c *wire.Coder, hasBeside bool) {
	if !hasBeside {
		codeNames(c, &n.desks, nameplate.MostDuty)
		return
	}
	both := append(slices.Clone(n.desks), n.beside)
	codeNames(c, &both, nameplate.MostDuty)
	if c.Require(len(both) == 2); len(both) == 2 {
		n.desks, n.beside = both[:1:1], both[1]
	}
}

// These keep sums with a stranger's numbers in range.
const (
	highestRank = 1 << 40
	oldestMs    = 1 << 40
)

func codeNames(c *wire.Coder, names *[]string, most int) {
	wire.List(c, names, most, func(name *string, c *wire.Coder) { c.Name(name) })
}

func (n *note) moment() moment { return cmp.Or(n.at, moment(n.spokeMs), moment(n.calledMs), 1) }

// withhold takes her words out.
func (n *note) withhold() { n.story, n.withheld = story{}, true }

func (n *note) addresses() []string { return slices.Concat(n.desks, n.others) }

func (n *note) field() label.Field { return label.Field{Kind: label.Duty, Value: wire.Marshal(nil, n)} }

func noteOf(fields label.Fields) (n *note, found bool) {
	value, found := fields.Get(label.Duty)
	if !found {
		return nil, false
	}
	if n = new(note); wire.Unmarshal(value, n) != nil {
		return nil, false
	}
	return n, n.isSound()
}

func (n *note) isSound() bool {
	names := n.addresses()
	if n.isWord {
		names = []string{n.caller}
	}
	isBad := func(name string) bool { return roster.CheckName(name) != nil }
	return n.press != id{} && n.last != id{} && utf8.ValidString(n.text) && (n.isWord || len(n.desks) > 0) && !slices.ContainsFunc(names, isBad)
}
