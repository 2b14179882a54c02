package team

import (
	"bytes"
	"compress/flate"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// maxSize bounds a list, compressed or not.
const maxSize = MaxMembers*(roster.MaxName+MaxDisplayName+3) + card.MaxSize + 1024

// Why a list is not good.
var (
	ErrMalformed = errors.New("the team's list is malformed")
	ErrForged    = errors.New("the team's manager did not sign the list")
)

// A Member is a device's name, and what people call its user.
type Member struct {
	Name        string
	DisplayName string // may be empty
}

// A List is a team's members at one time. The manager belongs to the team, listed or not.
type List struct {
	Ref
	// Farewell marks a list of those who have been removed. They are not shown who remains.
	Farewell bool
	Members  []Member // in order of name

	Signature wire.Signature
	Card      *card.Card // of the key that signed; any card of that key will do, if its serial is high enough
}

// Tidy puts members as people give them into a list's form, or says what is wrong with them.
func Tidy(given []Member) ([]Member, error) {
	members := slices.Clone(given)
	for i, m := range members {
		if err := roster.CheckName(m.Name); err != nil {
			return nil, err
		}
		members[i].DisplayName = DisplayName(m.DisplayName)
		if len(members[i].DisplayName) > MaxDisplayName {
			return nil, fmt.Errorf("the display name of %s is longer than %d bytes: shorten it", m.Name, MaxDisplayName)
		}
	}
	slices.SortStableFunc(members, func(a, b Member) int { return strings.Compare(a.Name, b.Name) })
	members = slices.CompactFunc(members, func(a, b Member) bool { return a.Name == b.Name })
	if len(members) > MaxMembers {
		return nil, fmt.Errorf("a team may have %d members, and this has %d: split it", MaxMembers, len(members))
	}
	return members, nil
}

// Find returns a listed member.
func (l *List) Find(name string) (Member, bool) {
	at, found := slices.BinarySearchFunc(l.Members, name, func(m Member, name string) int { return strings.Compare(m.Name, name) })
	if !found {
		return Member{}, false
	}
	return l.Members[at], true
}

// Has reports whether a name is a member's or the manager's.
func (l *List) Has(name string) bool {
	_, listed := l.Find(name)
	return listed || name == l.Manager
}

// Others lists the members and the manager, but for one.
func (l *List) Others(but string) []string {
	names := make([]string, 0, len(l.Members)+1)
	if l.Manager != but {
		names = append(names, l.Manager)
	}
	for _, m := range l.Members {
		if m.Name != but && m.Name != l.Manager {
			names = append(names, m.Name)
		}
	}
	return names
}

// statement is the part of a list that is signed.
type statement List

func (s *statement) Code(c *wire.Coder) {
	s.Ref.Code(c)
	c.Flags(&s.Farewell)
	previous := ""
	wire.List(c, &s.Members, MaxMembers, func(m *Member, c *wire.Coder) {
		c.Name(&m.Name)
		c.String(&m.DisplayName, MaxDisplayName)
		c.Require(m.Name > previous && roster.CheckName(m.Name) == nil && printable(m.DisplayName))
		previous = m.Name
	})
}

func (l *List) signed(network string) []byte {
	return wire.Marshal([]byte("driftwood team 1\x00"+network+"\x00"), (*statement)(l))
}

// Sign signs the list as the manager, whose card must have the stamp's serial.
func (l *List) Sign(network string, manager *card.Identity, own *card.Card) {
	l.Signature, l.Card = curve.Sign(manager.Key, l.signed(network)), own
}

// Verify checks that a device which has held the manager's name signed the list. Whether it still
// holds the name is for the caller to find out.
func (l *List) Verify(r *roster.Roster) error {
	if err := l.Card.Verify(r); err != nil {
		return err
	}
	return l.VerifySignature(r.Network)
}

// VerifySignature is Verify for a caller that has other proof that the card's key is the manager's.
func (l *List) VerifySignature(network string) error {
	c := l.Card
	if c.Name != l.Manager || c.Revoked || l.Stamp.Serial == 0 || l.Stamp.Serial > c.Serial {
		return ErrForged
	}
	if !curve.Verify(c.Key, l.signed(network), l.Signature[:]) {
		return ErrForged
	}
	return nil
}

type encoding struct {
	list *List
	card []byte
}

func (e *encoding) Code(c *wire.Coder) {
	(*statement)(e.list).Code(c)
	c.Fixed(e.list.Signature[:])
	c.Bytes(&e.card)
}

// Bytes encodes the list. It is compressed, which more than halves what each member downloads.
func (l *List) Bytes() []byte {
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.BestCompression)
	w.Write(wire.Marshal(nil, &encoding{l, l.Card.Bytes()}))
	w.Close()
	return packed.Bytes()
}

// Parse reads a list without checking its signature.
func Parse(packed []byte) (*List, error) {
	data, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(packed)), maxSize))
	e := encoding{list: new(List)}
	if err != nil || wire.Unmarshal(data, &e) != nil {
		return nil, ErrMalformed
	}
	if e.list.Card, err = card.Parse(e.card); err != nil {
		return nil, ErrMalformed
	}
	return e.list, nil
}
