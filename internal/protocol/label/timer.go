package label

import (
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// A Setting is a conversation's timer. Of two, the one with the higher version stands.
type Setting struct {
	Life    time.Duration // zero if it is off
	Version uint64        // zero if nobody has set it
}

// Code lists its fields.
func (s *Setting) Code(c *wire.Coder) {
	CodeLife(c, &s.Life)
	c.Uint(&s.Version)
}

// CodeLife codes a life, or none, in whole seconds.
func CodeLife(c *wire.Coder, life *time.Duration) {
	seconds := (*life + time.Second - 1) / time.Second
	wire.Int(c, &seconds, LongestLife/time.Second)
	*life = seconds * time.Second
}

// Replaces reports whether this setting stands against another. Of two that were made at once, the shorter does.
func (s Setting) Replaces(other Setting) bool {
	return s.Version > other.Version || s.Version == other.Version && Shorter(s.Life, other.Life) != other.Life
}

// Shorter is the shorter of two lives, where zero is for ever.
func Shorter(a, b time.Duration) time.Duration {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

// A TimerNote is what a message says of its conversation's timer.
type TimerNote struct {
	Setting
	Asked time.Duration // the life that the message would have had without it
	Team  string        // the id of a team, in a notice that is about that one's timer
}

// Code lists its fields.
func (n *TimerNote) Code(c *wire.Coder) {
	n.Setting.Code(c)
	CodeLife(c, &n.Asked)
	c.String(&n.Team, MaxFieldBytes)
}

// Field returns the field of kind Timer.
func (n TimerNote) Field() Field { return Field{Timer, wire.Marshal(nil, &n)} }

// Timer reads that field.
func (f Fields) Timer() (note TimerNote, found bool) {
	if !f.read(Timer, &note) {
		return TimerNote{}, false
	}
	return note, true
}

// AskedLife is the life that a message's sender has asked for. Unlike Life, it is the same in a repeat under another timer.
func (f Fields) AskedLife() time.Duration {
	if note, found := f.Timer(); found {
		return note.Asked
	}
	return f.Life()
}
