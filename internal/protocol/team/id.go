// Package team defines a team: its id, the changes that its managers sign (change.go, plan.go), and the
// rule by which any set of changes gives one list (list.go). It does no I/O, and relays know nothing of
// it: changes and posts are sealed mail.
package team

import (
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
	MaxManagers    = 16
	MaxName        = 64
	MaxDisplayName = 128
)

// An ID names a team. It has the name of the first manager in it, from whom every other has her authority.
type ID struct{ Name, Founder string }

// String is "north@amina". No device's name has an @ in it.
func (id ID) String() string { return id.Name + "@" + id.Founder }

// ParseID reads what String wrote. It does not check the two parts.
func ParseID(text string) (id ID, ok bool) {
	id.Name, id.Founder, ok = strings.Cut(text, "@")
	return id, ok
}

// Code fails to read an id that is not valid.
func (id *ID) Code(c *wire.Coder) {
	c.String(&id.Name, MaxName)
	c.Name(&id.Founder)
	c.Require(CheckName(id.Name) == nil && roster.CheckName(id.Founder) == nil)
}

// A Ref says which list of which team a message's sender holds.
type Ref struct {
	ID
	Serial  uint64 // zero, except from release 2, whose versions cannot be compared with today's
	Version uint64 // zero for no list
}

// Code lists the reference's fields.
func (r *Ref) Code(c *wire.Coder) { r.ID.Code(c); c.Uint(&r.Serial); c.Uint(&r.Version) }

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
