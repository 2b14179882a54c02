package device

import (
	"context"
	"encoding/hex"
	"fmt"
	"iter"
	"strings"
	"unicode"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/platform/text"
)

// Contact is a name that this device has written to, heard from or looked up, or is in an accepted
// team with: its Name, its DisplayName, which is also in DeskName if the desk signed it, the ids of its Teams, the id of
// its device's Key, and whether that has changed (KeyChanged) since the user last confirmed it.
type Contact = report.Contact

// ErrOtherKey is the error of ConfirmKey for a key that does not hold the name.
var ErrOtherKey = report.ErrOtherKey

// ErrNotAKey is ErrOtherKey for what cannot be any device's key, and so is a slip in typing.
var ErrNotAKey = fmt.Errorf("a key has 16 digits and letters from a to f, so %w", ErrOtherKey)

// Contacts is the people whom a device knows.
type Contacts struct{ d *Device }

// Contacts returns the calls about contacts.
func (d *Device) Contacts() Contacts { return Contacts{d} }

// List yields them in order, from the first whose name comes after after. An error is the last
// thing that it yields.
func (c Contacts) List(after string) iter.Seq2[Contact, error] { return c.Find("", after) }

// Find is List for those with all of the words in their names, whatever their case and accents.
func (c Contacts) Find(words, after string) iter.Seq2[Contact, error] {
	const pageSize = 256
	query := text.NewQuery(words)
	return func(yield func(Contact, error) bool) {
		for name := after; ; {
			page, err := read(c.d, func() (page []Contact) {
				page, name = c.d.core.MatchContacts(query, name, pageSize)
				return page
			})
			if err != nil {
				yield(Contact{}, err)
				return
			}
			for _, contact := range page {
				if !yield(contact, nil) {
					return
				}
			}
			if name == "" {
				return
			}
		}
	}
}

// KeyChanged reports whether a name has passed to another device, whose key the user has not confirmed.
func (c Contacts) KeyChanged(name string) (bool, error) {
	return read(c.d, func() bool {
		contact, _ := c.d.core.Contact(name)
		return contact.KeyChanged
	})
}

// ConfirmKey clears a contact's KeyChanged. The key is what that person's own Status shows, and
// should come by another way than this network.
func (c Contacts) ConfirmKey(ctx context.Context, name, key string) error {
	const shownKeySize = 8
	groups := strings.FieldsFunc(text.PlainDigits(text.Name(key)), func(r rune) bool { return unicode.IsSpace(r) || unicode.IsPunct(r) })
	key = strings.Join(groups, "")
	if id, err := hex.DecodeString(key); err != nil || len(id) != shownKeySize {
		return ErrNotAKey
	}
	return c.d.awaitDisk(ctx, func(done func(error)) { c.d.core.ConfirmKey(name, key, done) })
}
