// Package team defines a team's id and its signed list of members. It does no I/O, and relays know
// nothing of it: lists and posts are sealed mail.
package team

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Limits on a list. Sizes are in bytes.
const (
	MaxMembers     = 1000
	MaxName        = 64
	MaxDisplayName = 128
)

// An ID names a team. It has the manager's name in it, so nobody else can sign that team's list, and
// the manager's next phone can.
type ID struct{ Name, Manager string }

// String is "north@amina". No device's name has an @ in it.
func (id ID) String() string { return id.Name + "@" + id.Manager }

// ParseID reads what String wrote. It does not check the two parts.
func ParseID(text string) (id ID, ok bool) {
	id.Name, id.Manager, ok = strings.Cut(text, "@")
	return id, ok
}

// Code fails to read an id that is not valid.
func (id *ID) Code(c *wire.Coder) {
	c.String(&id.Name, MaxName)
	c.Name(&id.Manager)
	c.Require(CheckName(id.Name) == nil && roster.CheckName(id.Manager) == nil)
}

// A Stamp orders a team's lists. The serial comes first, so that the manager's next phone overrules
// anything that a thief of the last one has signed.
type Stamp struct {
	Serial  uint64 // of the manager's card
	Version uint64
}

// After reports whether s is the newer.
func (s Stamp) After(other Stamp) bool {
	return cmp.Or(cmp.Compare(s.Serial, other.Serial), cmp.Compare(s.Version, other.Version)) > 0
}

// Code lists the stamp's fields.
func (s *Stamp) Code(c *wire.Coder) { c.Uint(&s.Serial); c.Uint(&s.Version) }

// A Ref says which list of which team a message's sender holds. Its stamp is zero for none.
type Ref struct {
	ID
	Stamp Stamp
}

// Code lists the reference's fields.
func (r *Ref) Code(c *wire.Coder) { r.ID.Code(c); r.Stamp.Code(c) }

// Name returns the team's name that a person meant, whatever its case and spacing. A small letter may
// have a composed form that its capital lacks.
func Name(typed string) string { return norm.NFC.String(strings.ToLower(DisplayName(typed))) }

// DisplayName tidies a person's name: it has single spaces, and nothing that could reorder or hide
// the text around it.
func DisplayName(typed string) string {
	visible := strings.Map(func(r rune) rune {
		if hidden(r) && !unicode.IsSpace(r) {
			return -1
		}
		return r
	}, typed)
	return norm.NFC.String(strings.Join(strings.Fields(visible), " "))
}

// hidden spares the two joiners, which Persian and the scripts of India need.
func hidden(r rune) bool {
	const nonJoiner, joiner = '\u200c', '\u200d'
	return unicode.In(r, unicode.Cc, unicode.Cf, unicode.Zl, unicode.Zp) && r != nonJoiner && r != joiner
}

func printable(text string) bool {
	return utf8.ValidString(text) && !strings.ContainsFunc(text, hidden)
}

// CheckName says why a team cannot have a name.
func CheckName(name string) error {
	switch {
	case strings.Trim(name, ". ") == "":
		return errors.New("the team's name is empty")
	case len(name) > MaxName:
		return fmt.Errorf("the team's name %.20q... is longer than %d bytes", name, MaxName)
	case !printable(name) || strings.ContainsAny(name, "@/"):
		return fmt.Errorf("%q cannot be a team's name, which is text without @ or /", name)
	}
	return nil
}
