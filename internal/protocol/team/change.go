package team

import (
	"bytes"
	"compress/flate"
	"crypto/sha256"
	"errors"
	"io"
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// ErrMalformed reports changes that cannot be read.
var ErrMalformed = errors.New("the team's list is malformed")

// A Member is a device's name, and what a manager calls its user.
type Member struct {
	Name        string
	DisplayName string // may be empty
}

// A Verb takes a right away, or gives it.
type Verb uint8

// The first three take.
const (
	Remove   Verb = iota // from the members, and so from the managers
	Demote               // from the managers
	Restrict             // only managers post; it has no name
	Add
	Appoint
	Open // all members post; it has no name
)

// An Edit is one thing that a change does.
type Edit struct {
	Verb Verb
	Member
}

// A Hash names a change.
type Hash [16]byte

// A Change is what one manager did to a team at one time.
type Change struct {
	Team    ID
	Serial  uint64 // of the signer's card
	Made    uint64 // in Unix milliseconds, by the signer's clock
	Parents []Hash // the latest changes that the signer had seen
	// Gapped says that the signer lacked some change that those follow. She then answers only for the parents themselves.
	Gapped bool
	// Cutoff is for a manager who may have forgotten what she did before a restore, or on another phone.
	// It cancels the members that she added before this time, in changes that this one does not follow.
	Cutoff uint64
	Edits  []Edit

	Signature wire.Signature
	Card      *card.Card // of the key that signed

	legacy bool // it is a whole list of release 2, or its farewell
	hash   Hash
	size   int
}

// Signer is the name of the manager who made the change.
func (c *Change) Signer() string { return c.Card.Name }

// Hash is for a change that will not be altered again.
func (c *Change) Hash() Hash {
	if c.size == 0 {
		text := slices.Concat(c.signed(""), c.Card.Key[:], []byte(c.Signer()))
		sum := sha256.Sum256(text)
		c.hash, c.size = Hash(sum[:]), len(text)+len(c.Signature)+len(c.Card.Bytes())
	}
	return c.hash
}

// Gives reports whether the change gives any right.
func (c *Change) Gives() bool {
	return slices.ContainsFunc(c.Edits, func(e Edit) bool { return e.Verb >= Add })
}

// Takes reports whether the change may take any right away.
func (c *Change) Takes() bool {
	return c.Cutoff > 0 || slices.ContainsFunc(c.Edits, func(e Edit) bool { return e.Verb < Add })
}

// Removes reports whether the change takes a name off the list.
func (c *Change) Removes(name string) bool {
	return slices.ContainsFunc(c.Edits, func(e Edit) bool { return e.Verb == Remove && e.Name == name })
}

// IsLegacyFarewell reports whether release 2 told a member by this that she was removed. No later change follows
// it, so it is acted on and never kept.
func (c *Change) IsLegacyFarewell() bool {
	return c.legacy && len(c.Edits) > 0 && c.Edits[0].Verb == Remove
}

// isByNextPhone reports whether c's signer made it on a later phone than another change.
func (c *Change) isByNextPhone(other *Change) bool {
	return c.Signer() == other.Signer() && c.Card.Key != other.Card.Key && c.Serial > other.Serial
}

// overrules reports whether c's cutoff covers another change. A manager's next phone overrules the last one
// whatever the clock said, since a thief may have set that.
func (c *Change) overrules(other *Change) bool {
	switch {
	case c.Signer() != other.Signer():
		return false
	case c.Card.Key != other.Card.Key && c.Serial != other.Serial:
		return c.Serial > other.Serial
	case other.legacy && !c.legacy: // it has all the members, and has cancelled the list that the manager remembers
		return false
	}
	return c.Cutoff > other.Made
}

// statement is the part of a change that is signed.
type statement Change

func (s *statement) Code(c *wire.Coder) {
	s.Team.Code(c)
	c.Uint(&s.Serial)
	c.Uint(&s.Made)
	if s.legacy {
		s.codeLegacy(c)
		return
	}
	c.Uint(&s.Cutoff)
	c.Flags(&s.Gapped)
	wire.List(c, &s.Parents, maxChanges, func(h *Hash, c *wire.Coder) { c.Fixed(h[:]) })
	CodeEdits(c, &s.Edits)
}

// CodeEdits codes as many as one change can have.
func CodeEdits(c *wire.Coder, edits *[]Edit) {
	wire.List(c, edits, MaxManagers*MaxMembers, (*Edit).Code)
}

// Code lists the fields.
func (e *Edit) Code(c *wire.Coder) {
	wire.Int(c, &e.Verb, Open)
	if e.Verb != Restrict && e.Verb != Open {
		e.code(c)
	}
}

// codeLegacy reads a whole list as a change that adds its members, and cancels those of its manager's earlier lists.
func (s *statement) codeLegacy(c *wire.Coder) {
	farewell := (*Change)(s).IsLegacyFarewell()
	c.Flags(&farewell)
	s.Cutoff = s.Made
	wire.List(c, &s.Edits, MaxMembers, func(e *Edit, c *wire.Coder) {
		if !farewell {
			e.Verb = Add
		}
		e.code(c)
	})
}

func (m *Member) code(c *wire.Coder) {
	c.Name(&m.Name)
	c.String(&m.DisplayName, MaxDisplayName)
	c.Require(roster.CheckName(m.Name) == nil && printable(m.DisplayName))
}

func (c *Change) signed(network string) []byte {
	domain := "driftwood team 2\x00"
	if c.legacy {
		domain = "driftwood team 1\x00"
	}
	return wire.Marshal([]byte(domain+network+"\x00"), (*statement)(c))
}

// Sign signs the change with the key of its card.
func (c *Change) Sign(network string, manager *card.Identity) {
	c.Signature = curve.Sign(manager.Key, c.signed(network))
}

// Signed reports whether the key of the change's card signed it. Whether the card is good is for the caller to find out.
func (c *Change) Signed(network string) bool {
	return !c.Card.Revoked && c.Serial > 0 && c.Serial <= c.Card.Serial && curve.Verify(c.Card.Key, c.signed(network), c.Signature[:])
}

// A Batch is some changes to one team, as they travel and are stored.
type Batch struct {
	Changes []*Change
	Partial bool // they are only the newest, for a device that has their parents
}

// Code lists the fields.
func (b *Batch) Code(c *wire.Coder) {
	var mark uint64 // a list of release 2 starts with the length of a name, which is never zero
	c.Uint(&mark)
	c.Flags(&b.Partial)
	edits := 0
	wire.List(c, &b.Changes, maxChanges, func(change **Change, c *wire.Coder) {
		if *change == nil {
			*change = new(Change)
		}
		c.Flags(&(*change).legacy)
		(*encoding)(*change).Code(c)
		edits += len((*change).Edits)
		c.Require(edits <= maxEdits)
	})
}

type encoding Change

func (e *encoding) Code(c *wire.Coder) {
	(*statement)(e).Code(c)
	c.Fixed(e.Signature[:])
	var signer []byte
	if e.Card != nil {
		signer = e.Card.Bytes()
	}
	c.Bytes(&signer)
	if e.Card == nil {
		e.Card, _ = card.Parse(signer)
		c.Require(e.Card != nil)
	}
}

// Bytes encodes the batch. It is compressed, which more than halves what each member downloads.
func (b Batch) Bytes() []byte {
	if len(b.Changes) == 0 {
		return nil
	}
	var packed bytes.Buffer
	data, level := wire.Marshal(nil, &b), flate.BestCompression
	if len(data) > 64<<10 { // the best takes seconds for a megabyte that was chosen to slow it
		level = 4
	}
	w, _ := flate.NewWriter(&packed, level)
	w.Write(data)
	w.Close()
	return packed.Bytes()
}

// Parse reads changes to a team without checking their signatures.
func Parse(id ID, packed []byte) (Batch, error) {
	data, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(packed)), maxSize))
	if err != nil || len(data) == 0 {
		return Batch{}, ErrMalformed
	}
	var b Batch
	var layout wire.Layout = &b
	if data[0] != 0 {
		b.Changes = []*Change{{legacy: true}}
		layout = (*encoding)(b.Changes[0])
	}
	if wire.Unmarshal(data, layout) != nil || len(b.Changes) == 0 || slices.ContainsFunc(b.Changes, func(c *Change) bool { return c.Team != id }) {
		return Batch{}, ErrMalformed
	}
	return b, nil
}
