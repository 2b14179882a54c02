package rollcall

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
)

// A restored device does not know which keys its lost store had used. So all copies of a device derive the same call from one
// start, and the same tag from one reminder or answer. The other end then knows a repeat, and does not show it again.

// A tag names a reminder or an answer that was given under a key. It is zero for any other.
type tag [6]byte

func (t *tag) Code(c *wire.Coder) {
	present := *t != tag{}
	if c.Flags(&present); present {
		c.Fixed(t[:])
	}
}

// derive returns a secret that only the copies of this device can work out.
func (s *Set) derive(purpose string, parts ...string) []byte {
	mac := hmac.New(sha256.New, s.Env.Identity.Key.Seed())
	fmt.Fprintf(mac, "driftwood/3 roll call %s\x00%x", purpose, parts)
	return mac.Sum(nil)
}

// stemSize is how much of a salt says nothing of the question.
const stemSize = 4

// saltFor is for a header that has its topic and team.
func (s *Set) saltFor(h header, q Question) [16]byte {
	s.Env.Host.Random(h.salt[:])
	if q.Key != "" {
		copy(h.salt[:], s.derive("stem", q.Key))
		copy(h.salt[stemSize:], s.derive("salt", q.Key, q.Text, fmt.Sprint(q.ValidFor.Milliseconds())))
	}
	return h.boundSalt()
}

// traceID is where the trace of a deleted call is kept. A guess at the question could be tested against the call's own id.
func traceID(caller string, salt [16]byte) id {
	clear(salt[stemSize:])
	return idOf(caller, salt)
}

// callWith returns the call that has a salt, or else its trace, or nil.
func (s *Set) callWith(caller string, salt [16]byte) *call {
	if c := s.byID[idOf(caller, salt)]; c != nil {
		return c
	}
	if trace := s.byID[traceID(caller, salt)]; trace != nil && trace.deleted {
		return trace
	}
	return nil
}

// hasShown reports whether a caller's note only repeats one that this device has taken.
func (c *call) hasShown(n *note, text string) bool {
	switch {
	case c == nil || c.deleted:
		return false
	case n.kind == closeNote:
		return c.closedMs != 0 && c.closingText == text
	}
	return (n.opens && c.question == text) || slices.Contains(c.reminders, n.tag)
}

func (c *call) noteReminder(t tag) {
	if t != (tag{}) && !slices.Contains(c.reminders, t) {
		c.reminders = append(c.reminders[max(len(c.reminders)+1-mostKeys, 0):], t)
	}
}

// repeats reports whether two answers were given under one key, and say the same.
func (a answer) repeats(other answer) bool { return a.tag != tag{} && a.tag == other.tag }
