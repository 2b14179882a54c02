package wire

import (
	"cmp"
	"strings"
)

// Leftovers is a device's request to an owner for the letters that wait for a former phone of its name. It can open
// those with that phone's backup. The owner answers with the same frame, and gives the next few after After, in order.
type Leftovers struct {
	Key     KeyID // the former phone's
	After   Bookmark
	Letters []Deliver // each with its sender's card
	Through Bookmark  // as far as the owner has looked
	Last    bool      // it has none after that
	NotYet  bool      // it may still be handed some, and so gives none
	Unsure  bool      // it has ceased to expect more, but relays that it has not heard from may have some
}

// MaxLeftovers is the most letters in one Leftovers.
const MaxLeftovers = 32

func (f *Leftovers) Code(c *Coder) {
	c.Fixed(f.Key[:])
	f.After.Code(c)
	List(c, &f.Letters, MaxLeftovers, (*Deliver).Code)
	f.Through.Code(c)
	c.Flags(&f.Last, &f.NotYet, &f.Unsure)
}

// A Bookmark is a place in a mailbox, whose letters go by their senders' names and then by their refs. Zero is its start.
type Bookmark struct {
	From string
	Ref  Ref
}

func (b *Bookmark) Code(c *Coder) { c.Name(&b.From); b.Ref.Code(c) }

// Compare orders bookmarks.
func (b Bookmark) Compare(other Bookmark) int {
	return cmp.Or(strings.Compare(b.From, other.From), b.Ref.Compare(other.Ref))
}
