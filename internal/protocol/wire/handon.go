package wire

import "slices"

// These frames hand letters and answers from one relay to another. The link proves who speaks. That relay may lie,
// so whatever is stored comes with its signature, and with the card by which to check it.

// codeOptional lists a flag, and then the value if there is one.
func codeOptional[T any, P interface {
	*T
	Layout
}](c *Coder, v *P) {
	present := *v != nil
	c.Flags(&present)
	optional(c, v, present)
}

func codeCards(c *Coder, cards *[][]byte) {
	List(c, cards, MaxBatch, func(data *[]byte, c *Coder) { c.Bytes(data) })
}

// Manifest offers an owner up to MaxBatch letters. An empty one is answered too, once all that the link sent before is on disk.
type Manifest struct{ Lists []LetterList }

// A LetterList names letters from one name to one device, by date.
type LetterList struct {
	From, To string
	ToKey    KeyID
	Refs     []Ref
}

func (f *Manifest) Code(c *Coder) {
	room := MaxBatch
	List(c, &f.Lists, MaxBatch, func(list *LetterList, c *Coder) {
		c.Name(&list.From)
		c.Name(&list.To)
		c.Fixed(list.ToKey[:])
		List(c, &list.Refs, room, (*Ref).Code)
		room -= len(list.Refs)
	})
}

// Parcel hands on the letters that an owner lacks, each after the one that it follows.
type Parcel struct {
	Letters []HandedLetter
	Cards   [][]byte // of the keys that signed the letters and the answers
}

// A HandedLetter is one item of a Parcel.
type HandedLetter struct {
	Letter Letter
	Before *KeptAnswer // to the letter's After, if that no longer waits
	Orphan bool        // its After neither waits nor has an answer at the relay that hands it on
}

func (f *Parcel) Code(c *Coder) {
	List(c, &f.Letters, MaxBatch, func(item *HandedLetter, c *Coder) {
		item.Letter.Code(c)
		codeOptional(c, &item.Before)
	})
	codeCards(c, &f.Cards)
	if c.More() && (c.reading || slices.ContainsFunc(f.Letters, func(item HandedLetter) bool { return item.Orphan })) {
		for i := range f.Letters {
			c.Flags(&f.Letters[i].Orphan)
		}
	}
}

// Holdings answers a Manifest or a Parcel letter for letter, once what it describes is on disk. It is the
// receipt that relays give each other.
type Holdings struct {
	Version   uint64
	LostStore bool // the sender's store replaces a lost one, whose disk may return and hide it
	Items     []LetterHolding
}

// A LetterHolding says that a letter waits, or shows the answer that has ended it. The zero value says that the owner lacks it.
type LetterHolding struct {
	Held   bool
	Purged bool // its recipient is gone, and the owner has deleted that phone's mail
	Answer *KeptAnswer
}

func (f *Holdings) Code(c *Coder) {
	c.Uint(&f.Version)
	c.Flags(&f.LostStore)
	List(c, &f.Items, MaxBatch, func(item *LetterHolding, c *Coder) {
		answered := item.Answer != nil
		c.Flags(&item.Held, &answered, &item.Purged)
		optional(c, &item.Answer, answered)
	})
}

// A Shard is one day's answers for one of Fanout groups of names.
type Shard struct {
	Day   Day
	Group int
}

func (s *Shard) Code(c *Coder) { s.Day.Code(c); Int(c, &s.Group, Fanout-1) }

// A ShardDigest is a hash of a shard's answers, in order, and of whether each counts.
type ShardDigest struct {
	Shard  Shard
	Digest Digest
}

// Caps on the frames by which answers are copied.
const (
	MaxShards      = 1 << 14
	MaxPageAnswers = 1024
	maxCursor      = 128
)

// AnswerDigests tells an owner which answers this relay keeps for the names of that owner's cell, the newest
// day first. The owner asks on the same link for those that differ, and then says AnswersCopied.
type AnswerDigests struct {
	Version uint64
	Shards  []ShardDigest
}

func (f *AnswerDigests) Code(c *Coder) {
	c.Uint(&f.Version)
	List(c, &f.Shards, MaxShards, func(s *ShardDigest, c *Coder) { s.Shard.Code(c); c.Fixed(s.Digest[:]) })
}

// AnswersRequest asks whether a relay's answers in a range of one day have a digest, and for them if they do not.
// Only a relay that holds the same roster replies.
type AnswersRequest struct {
	Number      uint64
	Version     uint64
	Day         Day
	From, Until []byte // places in the order in which every relay keeps a day's answers; Until is past the range
	Digest      Digest
	OnlyCompare bool // send no answers
}

func (f *AnswersRequest) Code(c *Coder) {
	c.Uint(&f.Number)
	c.Uint(&f.Version)
	f.Day.Code(c)
	codeCursor(c, &f.From)
	codeCursor(c, &f.Until)
	c.Fixed(f.Digest[:])
	c.Flags(&f.OnlyCompare)
}

func codeCursor(c *Coder, cursor *[]byte) { c.Bytes(cursor); c.Require(len(*cursor) <= maxCursor) }

// AnswersPage replies to an AnswersRequest.
type AnswersPage struct {
	Number  uint64
	Same    bool
	Until   []byte // as far as Answers go, which may be short of what was asked for
	Answers []KeptAnswer
	Cards   [][]byte // of the keys that signed them
}

func (f *AnswersPage) Code(c *Coder) {
	c.Uint(&f.Number)
	c.Flags(&f.Same)
	codeCursor(c, &f.Until)
	List(c, &f.Answers, MaxPageAnswers, (*KeptAnswer).Code)
	codeCards(c, &f.Cards)
}

// AnswersCopied says that an owner has on disk what it lacked of the last AnswerDigests.
type AnswersCopied struct{ Version uint64 }

func (f *AnswersCopied) Code(c *Coder) { c.Uint(&f.Version) }
