package rollcall

import (
	"crypto/sha256"
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/wire"
)

// mostKeys is how many keys of answers or reminders a call remembers.
const mostKeys = 64

// A use is a key, and what was done under it.
type use struct{ key, content [8]byte }

func (u *use) Code(c *wire.Coder) {
	c.Fixed(u.key[:])
	c.Fixed(u.content[:])
}

func keySum(key string) [16]byte {
	sum := sha256.Sum256([]byte(key))
	return [16]byte(sum[:])
}

// Once makes a change to a call, unless one with the same content has been made under the key. An empty key is never the same.
func (s *Set) Once(typed, key, content string, change func() error) error {
	c, err := s.find(typed)
	if err != nil {
		return err
	}
	if key == "" {
		return change()
	}
	ofKey, ofContent := keySum(key), keySum(key+content)
	u := use{[8]byte(ofKey[:]), [8]byte(ofContent[:])}
	if slices.Contains(c.uses, u) {
		return nil
	}
	if slices.ContainsFunc(c.uses, func(earlier use) bool { return earlier.key == u.key }) {
		return report.ErrKeyReused
	}
	s.tagging = tag(s.derive("tag", c.id.String(), key, content))
	defer func() { s.tagging = tag{} }()
	if err := change(); err != nil {
		return err
	}
	c.uses = append(c.uses[max(len(c.uses)+1-mostKeys, 0):], u)
	s.save(c)
	return nil
}
